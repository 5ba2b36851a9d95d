"""Slow links and failing system calls."""

import contextlib
import os
import queue
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from .processes import require_condition

# Each chunk with the time at which it leaves the link.
Chunks = queue.SimpleQueue[tuple[float, bytes]]


class SlowLink:
    """An HTTP proxy for devices, with a rate and a round trip.

    It ends each connection once that has carried `max_bytes` in one direction. It answers only
    the first `max_connection_count` connections. It ends a connection instead of forwarding an
    upload for which `may_upload` returns false.
    """

    def __init__(
        self,
        bytes_per_s: float = float("inf"),
        round_trip_s: float = 0,
        max_bytes: float = float("inf"),
        max_connection_count: int = 2**32,
        may_upload: Callable[[], bool] = lambda: True,
    ) -> None:
        self._may_upload = may_upload
        self._max_bytes, self._max_connection_count = max_bytes, max_connection_count
        self._bytes_per_s, self._round_trip_s = bytes_per_s, round_trip_s
        self.uploaded_bytes = 0
        """The bytes that have reached a gateway."""
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self) -> None:
        for _ in range(self._max_connection_count):
            client, _ = self._listener.accept()
            with contextlib.suppress(OSError, IndexError):
                host, port = client.recv(4096).split()[1].decode().split(":")
                gateway = socket.create_connection((host, int(port)))
                client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                for source, target in ((client, gateway), (gateway, client)):
                    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    chunks = Chunks()
                    threading.Thread(target=self._read, args=(source, chunks), daemon=True).start()
                    arguments = (source, target, chunks, target is gateway)
                    threading.Thread(target=self._write, args=arguments, daemon=True).start()

    def _read(self, source: socket.socket, chunks: Chunks) -> None:
        """Queues what `source` sends, and an empty chunk last."""
        idle_time, byte_count = 0.0, 0
        with contextlib.suppress(OSError):
            while chunk := source.recv(int(min(1 << 16, max(256, self._bytes_per_s / 20)))):
                idle_time = max(idle_time, time.monotonic()) + len(chunk) / self._bytes_per_s
                chunks.put((idle_time + self._round_trip_s / 2, chunk))
                byte_count += len(chunk)
                if byte_count >= self._max_bytes:
                    break
        chunks.put((0, b""))

    def _write(
        self, source: socket.socket, target: socket.socket, chunks: Chunks, is_upload: bool
    ) -> None:
        """The end of one direction ends the other, with the bytes that are in transit."""
        with contextlib.suppress(OSError):
            for due_time, chunk in iter(chunks.get, (0, b"")):
                time.sleep(max(0, due_time - time.monotonic()))
                if is_upload and not self._may_upload():
                    break
                target.sendall(chunk)
                if is_upload:
                    self.uploaded_bytes += len(chunk)
        for stream in (source, target):
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)


def flip_bit(path: Path, offset: int) -> None:
    with open(path, "r+b") as file:
        (byte,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)


def inject_fault(process_id: int, system_calls: str, fault: str) -> subprocess.Popen[bytes]:
    """Applies strace's `fault` to `system_calls` until the returned process is terminated."""
    options = ["-f", "-qq", "-o", "/dev/null", f"-etrace={system_calls}"]
    tracer = subprocess.Popen(
        ["strace", *options, f"-einject={system_calls}:{fault}", f"-p{process_id}"]
    )

    def is_attached() -> bool:
        paths = Path(f"/proc/{process_id}/task").glob("*/status")
        with contextlib.suppress(OSError):
            return all(f"TracerPid:\t{tracer.pid}\n" in path.read_text() for path in paths)
        return False

    require_condition(is_attached, f"strace did not attach to process_id={process_id}")
    return tracer


def stall_fsync(process_id: int) -> subprocess.Popen[bytes]:
    return inject_fault(process_id, "fsync,fdatasync", "delay_enter=2000s")
