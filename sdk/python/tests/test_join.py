"""A client that holds only the original genesis, and a ledger that joined."""

import time
from collections.abc import Callable, Iterator

import pytest
from conftest import Network, start_network

from tidewater import Account, Client, Key, Notice, reported_genesis


@pytest.fixture
def own_network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    yield from start_network(tmp_path_factory.mktemp("join"))


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 180
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def test_a_client_discovers_a_newcomer_and_verifies_its_receipts(own_network: Network) -> None:
    run, genesis = own_network.command, reported_genesis(own_network.url)
    run("ledger candidate madrid --accounts 10")
    run("committee propose join.toml --add-ledger madrid.ledger")
    keys = " ".join(f"hosts/local/keys/validator-{number}.vote.key" for number in range(4))
    run(f"committee approve join.toml --key {keys}")
    wait_until(lambda: [it["epoch"] for it in run("committee show")["ledgers"]] == [1, 1, 1])
    run("limits resume london/madrid --key faucet/governor-2-0.key --key faucet/governor-2-1.key")
    run("keys export 0/1 alice.key")
    alice = Account(0, 1, Key.load(own_network.folder / "alice.key"))

    with Client(own_network.url, genesis) as client:

        def knows_madrid() -> bool:
            client.discover()
            return len(client.genesis.ledgers) == 3

        wait_until(knows_madrid)
        message = client.send(alice, "madrid", 2, Notice(b"welcome"))
        assert client.wait(message).refused is None
    with Client(own_network.url, genesis) as client:
        assert client.proof(message)
