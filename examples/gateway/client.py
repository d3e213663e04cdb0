#!/usr/bin/env python3
"""Commit standard input through a gateway, exactly once, with the standard library alone.

Usage: client.py SOCKET|URL OBJECT [ID]

For a URL, GATEWAY_CERT_FILE and GATEWAY_TOKEN_FILE name the files that the gateway has printed at its start.
It prints the verdict, and exits 0 only if the change committed.
"""

import http.client
import json
import os
import socket
import ssl
import sys
import time
import urllib.parse
from pathlib import Path
from typing import Any

VERDICTS = ("committed", "closed", "reused")


class Connection(http.client.HTTPConnection):
    """HTTP over a Unix socket."""

    def __init__(self, path: str) -> None:
        super().__init__("localhost", timeout=120)
        self.path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self.path)


def connect(gateway: str) -> tuple[http.client.HTTPConnection, dict[str, str]]:
    """Return a connection, and the headers that it needs. The files are read each time, since a new start may change them."""
    if not gateway.startswith("https://"):
        return Connection(gateway), {}
    # Only the gateway's own certificate is trusted, so whoever takes its port gets no request.
    pinned = ssl.create_default_context(cafile=os.environ["GATEWAY_CERT_FILE"])
    token = Path(os.environ["GATEWAY_TOKEN_FILE"]).read_text(encoding="utf-8-sig").strip()
    address = urllib.parse.urlsplit(gateway).netloc
    return http.client.HTTPSConnection(address, timeout=120, context=pinned), {"Authorization": f"Bearer {token}"}


def call(gateway: str, method: str, path: str, body: bytes, headers: dict[str, str]) -> dict[str, Any]:
    """Send one request until the gateway answers with anything but 503, which means "no proof yet"."""
    deadline = time.monotonic() + 300
    while True:
        connection, credentials = connect(gateway)
        try:
            connection.request(method, path, body, headers | credentials)
            response = connection.getresponse()
            answer: dict[str, Any] = json.load(response)
            if response.status not in (401, 503):  # After 401, the gateway may just have made a new token.
                return answer
            trouble = answer["error"]
        except (OSError, http.client.HTTPException) as error:  # The gateway is down, or died before it answered.
            trouble = repr(error)
        finally:
            connection.close()
        if time.monotonic() > deadline:
            return {"outcome": "unknown", "error": trouble}
        print("trying again:", trouble, file=sys.stderr, flush=True)
        time.sleep(0.5)


def main(gateway: str, name: str, change: str = "") -> int:
    contents = sys.stdin.buffer.read()
    # A program that must survive its own crash stores the ID first, with the change that it stands for.
    change = change or call(gateway, "POST", "/v1/ids", b"", {})["id"]
    path = "/v1/objects/" + urllib.parse.quote(name, safe="")
    verdict = call(gateway, "PUT", path, contents, {"Idempotency-Key": change})
    print(json.dumps(verdict))
    if verdict.get("outcome") not in VERDICTS:
        print("It may have committed. Run this again with the ID", change, file=sys.stderr)
    return 0 if verdict.get("outcome") == "committed" else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if 3 <= len(sys.argv) <= 4 else __doc__)
