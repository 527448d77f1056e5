# test: endless_headers_hold_no_python_request
#   bug: clients-33
"""A gateway that sends interim answers for ever cannot hold Python past its patience. Needs no network."""

import socket
import sys
import threading
import time

from tidewater.gateway import Gateway

server = socket.create_server(("127.0.0.1", 0))


def serve():
    while True:
        peer, _ = server.accept()
        peer.recv(65536)
        while "--control" not in sys.argv:
            peer.sendall(b"HTTP/1.1 102 Processing\r\n\r\n")
            time.sleep(1)


def ask():
    try:
        Gateway(f"http://127.0.0.1:{server.getsockname()[1]}", patience_s=2).ask("/v1/network")
    except TimeoutError as error:
        print(error)


threading.Thread(target=serve, daemon=True).start()
call = threading.Thread(target=ask, daemon=True)
call.start()
call.join(20)
print("BUG: with patience_s=2, a request has not ended after 20 s" if call.is_alive() else "ok")
sys.exit(call.is_alive())
