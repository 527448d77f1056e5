"""A network on loopback whose processes are ours to kill, pause, cut off and wipe. None outlives the checker."""

import asyncio
import ctypes
import json
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tomllib
from pathlib import Path
from urllib.request import urlopen

from . import genesis
from .api import ROOT
from .formats import flip
from .record import Recorder

PR_SET_PDEATHSIG = 1
PORTS = 1000


def die_with_parent(prctl=ctypes.CDLL(None).prctl):
    prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


def free_ports():
    """A run of ports below those that the kernel hands out."""
    while True:
        first = random.randrange(2000, 31000)
        try:
            for port in range(first, first + PORTS):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            continue


def stem(name):
    return name.replace("/", "-")


def begin_under_first_rules(folder):
    """Makes a new network look like an upgraded one that has made no payment, since `init` refuses rules 1."""
    for description in folder.glob("**/network.toml"):
        description.write_text(description.read_text().replace("rules = 2\n", "", 1))
        description.with_suffix(".id").unlink(missing_ok=True)


class Network:
    def __init__(self, binary, folder, size):
        self.binary, self.folder, self.size = binary, folder, size
        self.host, self.processes = folder / "net/hosts/local", {}
        for part in ("record", "logs"):
            (folder / part).mkdir(parents=True)
        self.record = Recorder(folder, "operator")
        self.replicas = [f"ledger/{ledger}/{index}" for ledger in range(size.ledgers) for index in range(4)]
        self.validators = [f"validator/{seat}" for seat in range(size.validators)]
        self.relayers = [f"relayer/{index}" for index in range(3)]

    async def create(self, rules=None):
        first, nodes = free_ports(), self.replicas + self.validators + self.relayers
        self.ports = iter(range(first + 2 * len(nodes), first + PORTS, 2))
        host = f'name = "local"\naddress = "127.0.0.1"\nfirst_port = {first}\nnodes = {nodes}'
        settings = f"single_copy = true\nopen = true\naccounts = {self.size.accounts}\n[parameters]\nrecovery_delay_ms = 0"
        settings += "\n[parameters.limits]\nbytes_per_s = 4_194_304\nfuel_per_s = 8_000_000"  # What the plays exceed.
        (self.folder / "topology.toml").write_text(f"{settings}\n[[host]]\n{host}\n")
        await self.command("init", self.folder / "topology.toml")
        if rules == 1:
            begin_under_first_rules(self.folder / "net")
        await self.list_clients("customers", "watchers")
        shutil.copy(self.folder / "net/network.toml", self.folder / "record/network.toml")
        self.genesis = genesis.load(self.folder / "record/network.toml")

    async def list_clients(self, *names):
        """Makes keys, and lists them in the nodes' copy of the description, as docs/operating says."""
        description = self.host / "network.toml"
        for name in names:
            _, out, _ = await self.attempt("keys", "new", self.folder / f"{name}.key", "--json")
            entry = f'clients = ["{json.loads(out)["public_key"]}", '
            description.write_text(description.read_text().replace("clients = [", entry))

    def close_to_the_public(self, *names):
        self.record("closed", names)
        for name in names:
            config = self.config(name)
            config.write_text(config.read_text() + 'public = "closed"\n')

    def config(self, name):
        return next(self.folder.glob(f"net/**/{stem(name)}.toml"))

    async def metric(self, name, metric):
        """A node's gauge, or None if the node does not answer."""
        address = tomllib.loads(self.config(name).read_text())["metrics"]
        try:
            text = await asyncio.to_thread(lambda: urlopen(f"http://{address}/metrics", timeout=5).read().decode())
        except OSError:
            return None
        found = re.search(rf"(?m)^\w*{metric} (\S+)", text)
        return found and float(found[1])

    def spawn(self, name, *command):
        with open(self.folder / f"logs/{stem(name)}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                [*map(str, command)], cwd=ROOT, stdout=log, stderr=log, preexec_fn=die_with_parent
            )

    def start_gateway(self, name):
        with socket.create_server(("127.0.0.1", 0)) as probe:  # Ours may have been taken since the play began.
            port = probe.getsockname()[1]
        self.spawn(name, self.binary, "explorer", "--http-open", "--http", f"127.0.0.1:{port}", "--dir", self.folder / "net")
        return port

    def actor(self, name, module, *arguments):
        self.spawn(name, sys.executable, "-m", f"checker.actors.{module}", *arguments)

    async def attempt(self, *arguments):
        """Runs `tidewater`, and gives its exit code, its output and its log."""
        pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, preexec_fn=die_with_parent)
        process = await asyncio.create_subprocess_exec(self.binary, *arguments, **pipes)
        out, log = await process.communicate()
        return process.returncode, out, log

    async def command(self, *arguments):
        """Any failure is a violation. The command is repeated only so that the play can go on to show more."""
        line = [*map(str, arguments), "--json", "--dir", str(self.folder / "net")]
        for _ in range(5):
            code, out, log = await self.attempt(*line)
            self.record("command", line, code, out, log)
            if not code:
                return out
            await asyncio.sleep(1)
        raise RuntimeError(f"`tidewater {' '.join(line[:2])}` kept failing")

    def lay_cable(self, name):
        """Routes all of a node's traffic, in and out, through a process that can be paused."""
        config, routes = self.host / f"{stem(name)}.toml", []
        settings, description = config.read_text(), (self.host / "network.toml").read_text()
        for peer in self.genesis.peers.values():
            public, private = peer.address.split(":")[1], next(self.ports)
            if peer.name == name:
                settings = settings.replace(f':{public}"', f':{private}"')
                routes.append(f"{public}={private}")
            else:
                description = description.replace(f':{public}"', f':{private}"')
                routes.append(f"{private}={public}")
        config.write_text(re.sub('network = ".*"', f'network = "cabled-{config.name}"', settings))
        (self.host / f"cabled-{config.name}").write_text(description)
        self.actor(f"cable/{name}", "tcp_proxy", *routes)

    def start(self, *names):
        for name in names:
            self.record("fault", "start", (name,))
            role = name.split("/")[0].replace("ledger", "replica")
            self.spawn(name, self.binary, role, "--config", self.config(name))

    def signal(self, number, names):
        self.record("fault", number.name, names)
        for name in names:
            self.processes[name].send_signal(number)

    def kill(self, *names):
        self.note_deaths()
        self.signal(signal.SIGKILL, names)
        for name in names:
            self.processes.pop(name).wait()

    def pause(self, *names):
        self.signal(signal.SIGSTOP, names)

    def resume(self, *names):
        self.signal(signal.SIGCONT, names)

    def wipe(self, *names):
        self.kill(*(name for name in names if name in self.processes))
        self.record("fault", "wipe", names)
        for name in names:
            shutil.rmtree(self.host / "data" / stem(name))

    def back_up(self, *names):
        self.kill(*names)
        for name in names:
            shutil.copytree(self.host / "data" / stem(name), self.host / f"data/{stem(name)}.backup")

    def restore(self, *names):
        self.wipe(*names)
        for name in names:
            (self.host / f"data/{stem(name)}.backup").rename(self.host / "data" / stem(name))

    def damage(self, *names):
        """Flips a bit in each data file, in the middle of what its first megabyte holds."""
        self.kill(*names)
        for name in names:
            for path in filter(Path.is_file, (self.host / "data" / stem(name)).rglob("*")):
                with open(path, "r+b") as file:
                    if written := file.read(1 << 20).rstrip(b"\0"):
                        file.seek(0)
                        file.write(flip(written, len(written) // 2))
                        self.record("damaged", name, path.name)

    def note_deaths(self):
        for name, process in self.processes.items():
            if process.poll() is not None:
                self.record("died", name, process.returncode)

    async def enlist(self, count):
        """Makes and starts new validators, and returns the files that propose them."""
        names = [f"validator/{len(self.validators) + n}" for n in range(count)]
        self.validators += names
        files = [self.folder / f"{stem(name)}.member" for name in names]
        await asyncio.gather(
            *(
                self.command("committee", "candidate", name, "--address", f"127.0.0.1:{next(self.ports)}", "-o", file)
                for name, file in zip(names, files)
            )
        )
        for name, file in zip(names, files):
            self.record("candidate", name, bytes.fromhex(tomllib.loads(file.read_text())["key"]))
        self.start(*names)
        return files
