"""The web listener against RFC 6455, with the requests of a browser."""

import json
import socket
import subprocess

import pytest
from harness.processes import SETUP_TIMEOUT_S, SORREL, require, require_condition

TEXT_OPCODE, CLOSE_OPCODE = 1, 8


def start_relay(root):
    """Returns the address of the web listener and the access token."""
    manifest_path = root / "relay" / "cluster.json"
    with open(root / "relay.log", "ab") as log:
        subprocess.Popen([SORREL, "cluster", "up", "--dir", root / "relay"], stdout=log, stderr=log)
    require_condition(manifest_path.exists, "the relay is not ready")
    address, _, _, token, *_ = json.loads(manifest_path.read_text())["web_url"].split("/")[2:]
    host, port = address.split(":")
    return (host, int(port)), token


def open_websocket(address, *headers):
    """Returns the stream after the response's head, or `None` if there is no response."""
    lines = [
        "GET /v3 HTTP/1.1",
        "Host: relay.example",
        "Upgrade: websocket",
        "Connection: Upgrade",
        "Sec-WebSocket-Version: 13",
        "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==",
        *headers,
    ]
    stream = socket.create_connection(address, SETUP_TIMEOUT_S).makefile("rwb")
    try:
        stream.write("".join(f"{line}\r\n" for line in [*lines, ""]).encode())
        stream.flush()
        while (line := stream.readline()).strip():
            pass
    except ConnectionError:
        return None
    return stream if line else None


def read_frame(stream):
    first_byte, payload_bytes = stream.read(2)
    if payload_bytes == 126:
        payload_bytes = int.from_bytes(stream.read(2))
    return first_byte & 15, stream.read(payload_bytes)


def test_page_with_two_full_cookies_is_admitted(root, has_trigger):
    """A browser sends the cookies of every parent domain, of up to 4,096 bytes each."""
    address, token = start_relay(root)
    cookies = "; ".join(f"session{index}={'x' * 4000}" for index in range(1 + has_trigger))

    stream = open_websocket(
        address, f"Sec-WebSocket-Protocol: sorrel, sorrel.token.{token}", f"Cookie: {cookies}"
    )

    assert stream and read_frame(stream)[0] == TEXT_OPCODE


def test_oversize_request_is_answered_with_its_status(root):
    address, _ = start_relay(root)
    connection = socket.create_connection(address, SETUP_TIMEOUT_S)

    connection.sendall(f"GET /v3 HTTP/1.1\r\nCookie: {'x' * 70_000}\r\n\r\n".encode())

    assert connection.makefile("rb").readline().startswith(b"HTTP/1.1 431 ")


def test_subprotocols_may_be_in_separate_headers(root, has_trigger):
    """RFC 6455, section 11.3.4."""
    address, token = start_relay(root)
    names = ["sorrel", f"sorrel.token.{token}"]
    values = names if has_trigger else [", ".join(names)]

    stream = open_websocket(address, *(f"Sec-WebSocket-Protocol: {value}" for value in values))

    assert read_frame(stream)[0] == TEXT_OPCODE


@pytest.mark.parametrize(
    "payload", [b"\x03", b"\x03\xed", b"\x03\xe8\xff"], ids=["one_byte", "code_1005", "not_utf8"]
)
def test_malformed_close_frame_is_answered_with_an_error(root, has_trigger, payload):
    """RFC 6455, sections 5.5.1 and 7.4.1. The control is a frame with a reserved opcode."""
    address, token = start_relay(root)
    stream = open_websocket(address, f"Sec-WebSocket-Protocol: sorrel, sorrel.token.{token}")
    require(stream and read_frame(stream)[0] == TEXT_OPCODE, "the page is not admitted")

    stream.write(bytes([0x88 if has_trigger else 0x8B, 0x80 | len(payload), 0, 0, 0, 0]) + payload)
    stream.flush()
    while (frame := read_frame(stream))[0] != CLOSE_OPCODE:
        pass

    assert int.from_bytes(frame[1][:2]) in (1002, 1007)
