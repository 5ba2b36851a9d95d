"""A push that waits after an APNs server error is replaced by the next request."""

import subprocess
import time

from harness.cluster import PORT, Cluster
from harness.devices import create_group, sync_devices
from harness.isolation import ROUTER_ADDRESS
from harness.processes import require, require_condition, run_command, wait_until

APNS_PORT = 8443

# It prints the status of each push. `first_status` answers only the first one.
APNS_SCRIPT = """
let status = Number(process.argv[1]);
require("http2").createServer((request, response) => {
  request.resume();
  response.writeHead(status);
  response.end(status == 200 ? "" : '{"reason": "ServiceUnavailable"}');
  console.log(status);
  status = 200;
}).listen(Number(process.argv[2]), "127.0.0.1");
"""


def test_blob_after_an_apns_server_error_does_not_wait_for_the_retry(root, has_trigger, timeout_s):
    cluster = Cluster(root)
    cluster.run_command("add-notifier", f"{ROUTER_ADDRESS}:{PORT}")
    directory = cluster.directory / "notifier"
    curve = "ec_paramgen_curve:P-256"
    run_command(
        "openssl", "genpkey", "-algorithm", "EC", "-pkeyopt", curve, "-out", directory / "key.p8"
    )
    with open(directory / "config.toml", "a") as config:
        config.write(
            '[apns]\nkey_file = "key.p8"\nkey_id = "ABC123DEFG"\nteam_id = "DEF123GHIJ"\n'
            f'topic = "org.example.notes"\norigin = "http://127.0.0.1:{APNS_PORT}"\n'
        )
    push_log = root / "apns.log"
    first_status = 503 if has_trigger else 200
    with open(push_log, "wb") as log:
        subprocess.Popen(["node", "-e", APNS_SCRIPT, str(first_status), str(APNS_PORT)], stdout=log)
    cluster.start_processes("notifier")
    cluster.start_all()
    laptop, phone = create_group(cluster, "laptop phone")
    phone.run_command("set-push", "--apns", "ab" * 32, "--timeout=120s")
    sync_devices([laptop])
    laptop.send_blobs([b"first"])
    require_condition(push_log.read_text, "no first push")
    require(push_log.read_text().split() == [str(first_status)], "more than one push")
    time.sleep(10)

    laptop.send_blobs([b"second"])

    is_pushed = wait_until(lambda: len(push_log.read_text().split()) > 1, timeout_s)
    assert is_pushed, push_log.read_text()
