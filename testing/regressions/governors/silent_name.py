# test: as_root::a_name_that_gets_no_answer_stops_no_lane
#   bug: governors-15
"""A host that is lost together with its name in the DNS stops no lane.

The network has the shape of packaging/topology.toml: four named hosts, "any one of which may be lost". The script moves into a
network namespace of its own, where it is the name server. West is stopped, and questions about its name get no answer, as when
its operator's name servers are lost with it. The other names are answered at once.
Twenty seconds later a validator on east restarts. --control: west is stopped, and its name is answered."""

import os
import re
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

if not os.environ.get("IN_OWN_NAMESPACE"):
    unshare = ["unshare", "--net", *["--map-root-user"] * (os.getuid() != 0)]
    if subprocess.run([*unshare, "true"]).returncode:
        sys.exit(2)
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "IN_OWN_NAMESPACE": "1"})

from ops import CONTROL, main, need, say, stop, until  # noqa: E402

HOSTS = ["north", "east", "south", "west"]
LEDGERS = 6
silent = set()


def serve_names(server):
    while True:
        query, caller = server.recvfrom(512)
        end = query.index(0, 12) + 5
        if query[13 : 13 + query[12]].decode() not in silent:
            is_a = query[end - 4 : end - 2] == b"\0\1"
            answer = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4\x7f\0\0\1" * is_a
            server.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([is_a]) + b"\0\0\0\0" + query[12:end] + answer, caller)


def play(net):
    os.environ["RES_OPTIONS"] = "timeout:5 attempts:2"  # glibc's defaults
    subprocess.run("ip link set lo up".split(), check=True)
    for address in set(re.findall(r"(?m)^nameserver\s+([\d.]+)\s*$", Path("/etc/resolv.conf").read_text()) or ["127.0.0.1"]):
        subprocess.run(f"ip address replace {address}/32 dev lo".split(), check=True)
        server = socket.socket(type=socket.SOCK_DGRAM)
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        server.bind((address, 53))
        threading.Thread(target=serve_names, args=[server], daemon=True).start()
    topology = f"accounts = {100 * LEDGERS}\n[parameters]\ncheckpoint_ms = 100\n"
    for index, name in enumerate(HOSTS):
        nodes = [f"ledger/0..{LEDGERS - 1}/{index}", f"validator/{index}", *["relayer/0"] * (index == 0)]
        topology += f"[[host]]\nname = '{name}'\naddress = '{name}.example.net'\nfirst_port = {2000 + 100 * index}\nnodes = {nodes}\n"
    (net.root / "topology.toml").write_text(topology)
    net.run("init", "topology.toml")
    # The payer dials by number, so that only the nodes depend on names.
    public = net.dir / "network.toml"
    public.write_text(re.sub(r"\w+\.example\.net", "127.0.0.1", public.read_text()))
    ups = {it: net.spawn("up", "--host", it, "--dir", net.dir / "hosts" / it, "--http", "127.0.0.1:0", name=it) for it in HOSTS}
    need(until(lambda: net.pays("london", "frankfurt"), 60), "no payment arrives with every host up")
    need(until(lambda: net.json("health", check=False).get("margin") == 1, 30), "not every validator votes")
    if not CONTROL:
        silent.add("west")
    stop(ups["west"])
    time.sleep(20)
    need(net.pays("london", "frankfurt"), "no payment arrives without west")
    relayer = next(it["pid"] for it in net.json("nodes", "--host", "north")["nodes"] if it["role"] == "relayer")
    say("the relayer has", len(os.listdir(f"/proc/{relayer}/task")), "threads")
    for verb in ("stop", "start"):
        net.run("nodes", verb, "validator/1", "--host", "east")
    need(until(lambda: net.json("health", check=False).get("margin") == 0, 20), "validator/1 did not come back")
    began, is_paid = time.time(), net.pays("london", "frankfurt", int(os.environ.get("PATIENCE", 25)))
    say("paid" if is_paid else "not paid", f"after {time.time() - began:.1f} s")
    net.show("health")
    return ["one host's name gets no answer from the DNS, so the relayer cannot dial a restarted validator on another host, and no payment arrives"] * (not is_paid)


main(play)
