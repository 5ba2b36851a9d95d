"""What an app's operator runs beside the relay: a push service and a credit backend."""

import http.server
import shlex
import threading

from .cluster import Cluster
from .processes import SORREL, run_command

TOKEN_BYTES = 256


class PushService:
    """A Web Push service that answers every request with `status_code`, and records its path."""

    def __init__(self) -> None:
        self.status_code = 201
        self.paths: list[str] = []
        service = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *_: object) -> None:
                """A request after the end of a test must not follow its summary."""

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                self.send_response(service.status_code)
                service.paths.append(self.path)
                self.send_header("Content-Length", "0")
                self.end_headers()

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.origin = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()


class CreditBackend:
    """Issues `token_count` tokens in all. Create it before the gateways of `cluster` start."""

    def __init__(self, cluster: Cluster, token_count: int) -> None:
        self._directory, self._token_count = cluster.root / "issuer", token_count
        credits_file = run_command(SORREL, "issuer", "create", "--dir", self._directory).stdout
        cluster.set_option(cluster.gateways, "credits_file", credits_file)
        (self._directory / "issued").touch()

    def build_option(self, delay_s: float = 0) -> str:
        """Returns `--credit-command` for a backend whose response arrives after `delay_s`."""
        allowance = f"$(({self._token_count} - $(wc -c <issued) / {TOKEN_BYTES}))"
        signing = f"{shlex.quote(str(SORREL))} issuer sign --dir . --max-tokens {allowance}"
        script = f"{signing} | tee -a issued | (sleep {delay_s}; cat)"
        directory = shlex.quote(str(self._directory))
        return f"--credit-command=cd {directory} && flock issued sh -c {shlex.quote(script)}"
