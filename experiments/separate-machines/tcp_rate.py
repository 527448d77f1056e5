"""Measures what one plain TCP connection carries in 15 s.

    python3 tcp_rate.py PORT          receives, and prints Mbit/s
    python3 tcp_rate.py PORT HOST     sends
"""

import socket
import sys
import time

WARM_UP_S, MEASURED_S = 5, 15

port = int(sys.argv[1])
if len(sys.argv) > 2:
    with socket.create_connection((sys.argv[2], port)) as connection:
        try:
            while True:
                connection.sendall(bytes(65536))
        except ConnectionError:
            pass
else:
    with socket.create_server(("", port)) as server, server.accept()[0] as connection:
        start, received = time.monotonic() + WARM_UP_S, 0
        while time.monotonic() < start + MEASURED_S:
            size = len(connection.recv(1 << 20))
            received += size if time.monotonic() >= start else 0
    print(f"{received * 8 / MEASURED_S / 1e6:.1f} Mbit/s")
