"""A small network of real processes, shared by the tests that ask for it."""

import json
import os
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from tidewater import Account, Client, Key, reported_genesis

BINARY = os.environ.get("TIDEWATER_BIN", "tidewater")
SIZE = "--ledgers 2 --validators 5 --relayers 1 --accounts 20"


@dataclass(frozen=True)
class Network:
    folder: Path
    url: str

    def command(self, words: str) -> Any:
        command = [BINARY, *words.split(), "--json"]
        environment = os.environ | {"TIDEWATER_DIR": str(self.folder)}
        said = subprocess.check_output(command, cwd=self.folder, env=environment, timeout=120)
        return json.loads(said)


def start_network(folder: Path) -> Iterator[Network]:
    command = [BINARY, "up", *SIZE.split(), "--http", "127.0.0.1:0", "--json", "--dir", str(folder)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as up:
        try:
            assert up.stdout
            yield Network(folder, json.loads(up.stdout.readline())["http"])
        finally:
            up.terminate()


@pytest.fixture(scope="session")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    yield from start_network(tmp_path_factory.mktemp("network"))


@pytest.fixture(scope="session")
def client(network: Network) -> Iterator[Client]:
    with Client(network.url, reported_genesis(network.url)) as client:
        yield client


@pytest.fixture(scope="session")
def alice(network: Network) -> Account:
    network.command("keys export 0/1 alice.key")
    return Account(0, 1, Key.load(network.folder / "alice.key"))
