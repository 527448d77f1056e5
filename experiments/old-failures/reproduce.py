"""Plays the steps of some fault tests against any build, and prints what that build answers.

Usage: python3 reproduce.py BINARY [CASE...]. The results for `aace26a` are in journal/bugs/bugs.md.
`new-rules.patch` adds tests to `aace26a` for the rules that need no processes.
"""

import json
import os
import resource
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path

OPENING = 10**12
PAY = "send transfer --from 0/1 --to 1/2 --wait --timeout 20 --amount"
FAST_CLOCK = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 3600;
    return result;
}"""

HUNGRY = """(module (memory (export "memory") 0) (func (export "handle")
    (if (i32.lt_s (memory.grow (i32.const 32)) (i32.const 0)) (then unreachable))))"""
LOAD = """network = { ledgers = 2, validators = 4, relayers = 1 }
traffic.accounts = 200
phase = [{ name = "beyond a snapshot", seconds = 25, rate = 10000 }]"""
SHORT_RETENTION = """accounts = 200
single_copy = true
retention_s = 1
parameters.snapshot_ms = 500
[[host]]
name = "local"
address = "127.0.0.1"
first_port = 9700
nodes = ["ledger/0..1/0..3", "validator/0..3", "relayer/0"]"""


class Network:
    def __init__(self, binary, folder, topology):
        self.binary, self.folder, self.host = binary, Path(folder), Path(folder, ".tidewater/hosts/local")
        line = "up --json --ledgers 2 --validators 4 --relayers 1 --accounts 200"
        if topology:
            (self.folder / "topology.toml").write_text(topology)
            self.run("init topology.toml --dir .tidewater")
            line = "up --json"
        # The allocator would otherwise reserve a gigabyte before any memory limit is set.
        self.up = self.spawn(line, stdout=subprocess.PIPE, env=os.environ | {"MIMALLOC_DISALLOW_ARENA_ALLOC": "1"})
        self.ready = json.loads(self.up.stdout.readline())

    def spawn(self, line, **options):
        return subprocess.Popen([self.binary, *line.split()], cwd=self.folder, stderr=subprocess.DEVNULL, **options)

    def run(self, line):
        process = self.spawn(f"{line} --json", stdout=subprocess.PIPE)
        return json.loads(process.communicate()[0]) | {"exit": process.returncode}

    def show(self, line):
        print(f"  {line}\n    {json.dumps(self.run(line))[:300]}")

    def gain(self, account):
        reply = self.run(f"balance {account}")
        return reply["balances"][0] - OPENING if "balances" in reply else "(no answer)"


def status(url):
    try:
        return urllib.request.urlopen(url, timeout=20).status
    except urllib.error.HTTPError as error:
        return error.code


def restored_source(net):
    def while_stopped(action):
        net.run("nodes stop ledger/0/0..3")
        for replica in range(4):
            action(net.host / f"data/ledger-0-{replica}")
        net.run("nodes start ledger/0/0..3")

    net.run(f"{PAY} 1")
    while_stopped(lambda data: shutil.copytree(data, f"{data}.backup"))
    net.run(f"{PAY} 10")
    while_stopped(lambda data: (shutil.rmtree(data), os.rename(f"{data}.backup", data)))
    net.show(f"{PAY} 100")
    time.sleep(3)
    print("  payer", net.gain("0/1"), "payee", net.gain("1/2"))


def refunded_proof(net):
    net.show("send transfer --from 0/1 --to 1/999 --amount 5 --wait")
    net.run("proof 0/1/0 --out it.proof")
    net.show("verify it.proof")


def repeated_command(net):
    for _ in range(2):
        net.show(f"{PAY} 250 --expires-in 600 --nonce 0")
    print("  payer", net.gain("0/1"))


def damaged_log(net):
    journal, log = net.host / "data/validator-0/journal", net.host / "logs/validator-0.log"
    net.run("nodes stop validator/1")
    net.run(f"{PAY} 1")
    for make in (bytes, os.urandom):
        net.run("nodes stop validator/0")
        journal.write_bytes(make(journal.stat().st_size))
        net.run("nodes start validator/0")
        net.show(f"{PAY} 1")
    print(log.read_text())


def flipped_bits(net):
    for _ in range(3):
        net.run(f"{PAY} 1")
    for replica, name in enumerate(["history-1-1", "blocks-0-1-0", "identity-0"]):
        with open(net.host / f"data/ledger-0-{replica}/store/{name}", "r+b") as file:
            byte = os.pread(file.fileno(), 1, 30)
            os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), 30)
    reports = lambda: [(net.host / f"logs/ledger-0-{it}.log").read_text().count("is corrupt") for it in range(3)]
    time.sleep(30)
    print("  reports after 30 s", reports())
    net.run("nodes stop ledger/0/0..2")
    net.run("nodes start ledger/0/0..2")
    net.show(f"{PAY} 1")
    print("  reports after a restart", reports())


def cut_off_replica(net):
    listener, sockets = socket.create_server(("127.0.0.1", 0)), []

    def copy(source, sink):
        with suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            try:
                caller, head = listener.accept()[0], b""
            except OSError:
                return
            with suppress(OSError, IndexError), caller.makefile("rb", 0) as reader:
                head = b"".join(iter(reader.readline, b"\r\n"))
                host, port = head.split()[1].decode().split(":")
                callee = socket.create_connection((host, int(port)))
                caller.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                sockets.extend([caller, callee])
                for pair in ((caller, callee), (callee, caller)):
                    threading.Thread(target=copy, args=pair, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    net.run("nodes stop ledger/1/0..3")
    for replica in range(4):
        with open(net.host / f"ledger-1-{replica}.toml", "a") as config:
            only = ["ledger/1/0"] if replica else []
            config.write(f'\n[proxy]\naddress = "127.0.0.1:{listener.getsockname()[1]}"\nonly = {only}\n')
    net.run("nodes start ledger/1/0..3")
    net.run(f"{PAY} 1")
    time.sleep(3)
    for each in [listener, *sockets]:
        with suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)
    net.show(f"{PAY} 2")
    print("  receipt", [status(f"{net.ready['http']}/v1/messages/0/1/1/receipt") for _ in range(12)])
    time.sleep(15)
    victim = next(node for node in net.run("nodes")["nodes"] if node["name"] == "ledger/1/0")
    print("  readyz after 15 s", status(f"http://{victim['metrics']}/readyz"), "health", net.run("health")["exit"])


def fast_clocks(net):
    (net.folder / "fast.c").write_text(FAST_CLOCK)
    subprocess.run("cc -shared -fPIC -o fast.so fast.c".split(), cwd=net.folder, check=True)
    net.run(f"{PAY} 1 --expires-in 170")
    net.run("nodes stop ledger/1/0..3")
    environment = os.environ | {"LD_PRELOAD": str(net.folder / "fast.so")}
    fast = [net.spawn(f"replica --config {net.host}/ledger-1-{it}.toml", env=environment) for it in range(4)]
    try:
        net.show(f"{PAY} 10 --expires-in 170")
        print("  health", net.run("health")["exit"])
    finally:
        for replica in fast:
            replica.kill()
            replica.wait()
    net.run("nodes start ledger/1/0..3")
    net.show(f"{PAY} 100 --expires-in 170")
    print("  payee", net.gain("1/2"))


def memory_limit(net):
    (net.folder / "hungry.wat").write_text(HUNGRY)
    contract = net.run("deploy hungry.wat --from 1/1")["contract"]
    call = f"send call --from 0/1 --to {contract} --hex 00 --fuel 1000000 --wait --timeout 30"
    net.show(call)
    for pid in (net.ready["pids"][f"ledger/1/{it}"] for it in range(2)):
        kib = int(Path(f"/proc/{pid}/status").read_text().split("VmData:")[1].split()[0])
        resource.prlimit(pid, resource.RLIMIT_CORE, (0, 0))
        resource.prlimit(pid, resource.RLIMIT_DATA, ((kib + 1536) << 10,) * 2)
    net.show(call)
    print("  reported", ["memory allocation" in (net.host / f"logs/ledger-1-{it}.log").read_text() for it in range(2)])


def pruned_payment(net):
    sent = net.run(f"{PAY} 5 --nonce 0")
    (net.folder / "load.toml").write_text(LOAD)
    net.show("load load.toml")
    print("  by its id", status(f"{net.ready['http']}/v1/transactions/{sent['transaction']}"))
    net.show(f"{PAY} 5 --nonce 0")


CASES = [restored_source, refunded_proof, repeated_command, damaged_log, flipped_bits, cut_off_replica, fast_clocks]
CASES += [memory_limit, pruned_payment]

for case in CASES:
    if case.__name__ in sys.argv[2:] or not sys.argv[2:]:
        print(case.__name__)
        with tempfile.TemporaryDirectory() as folder:
            network = Network(os.path.abspath(sys.argv[1]), folder, case is pruned_payment and SHORT_RETENTION)
            try:
                case(network)
            finally:
                network.up.terminate()
                network.up.wait()
