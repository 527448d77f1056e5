# soak: upgrade::of_a_network_that_was_stopped_under_load
"""Upgrades a network of 5a7d5a61 that was stopped under load, and restores that release's backup.

Each replica of london has a mirror. frankfurt and new-york are databases, and the lane between them
is paused with a full window."""

import shutil
import time

import psycopg
from fixture import Disks
from ops import main, need, until
from upgrade import NEW, OLD, use

NOTICES = 500


def frankfurt(net, login, query, *values):
    with psycopg.connect(
        net.info["ledgers"]["databases"]["frankfurt"][login], autocommit=True, connect_timeout=10
    ) as db:
        return db.execute(query, values).fetchall()


def prove_delivery(net, source, to):
    command = ["proof", f"{source}/{to}/0", "-o", f"{source}.proof"]
    need(
        until(lambda: net.json(*command, check=False).get("outcome") == "delivered", 60), "a proof"
    )


def play(net):
    def statuses():
        return dict(
            frankfurt(
                net,
                "owner",
                "select status, count(*) from tidewater.sends where key like 'large-%%' group by 1",
            )
        )

    def agrees():
        return all(it["agreed"] for it in net.json("positions")["positions"])

    use(OLD)
    shape = [
        "--ledgers",
        3,
        "--validators",
        4,
        "--relayers",
        1,
        "--accounts",
        300,
        "--checkpoint-ms",
        200,
    ]
    need(net.up("--kinds", "reference,postgres,postgres", *shape), "up")
    net.down()
    for index in range(4):
        (net.host / f"mirror-{index}").mkdir()
        config = net.host / f"ledger-0-{index}.toml"
        config.write_text(f'mirror = "mirror-{index}"\n' + config.read_text())
    need(net.up("--load", 300), "the start under load")
    prove_delivery(net, "london", "frankfurt"), prove_delivery(net, "new-york", "london")
    net.run("limits", "pause", "frankfurt/new-york", *net.governors(2))
    for number in range(NOTICES):
        frankfurt(
            net,
            "application",
            "select ledger.notify(%s, '0', 'new-york', '1', %s)",
            f"large-{number}",
            "x" * 60_000,
        )
    time.sleep(15)
    need(statuses().get("waiting"), "a full window")
    net.show("backup", "backup", "--ledger", "london")
    net.down(), use(NEW)

    if net.show("upgrade", "--check").returncode != 0 or net.show("upgrade").returncode != 0:
        return ["the upgrade is refused"]
    if not (net.up() and net.leave_rules_1()):
        return ["the upgraded network does not start: " + net.errors()]
    net.run("limits", "resume", "frankfurt/new-york", *net.governors(2))
    bugs = [
        f"{it.name} no longer verifies"
        for it in net.root.glob("*.proof")
        if net.show("verify", it).returncode != 0
    ]
    if not until(lambda: statuses() == {"delivered": NOTICES}, 180):
        bugs.append(f"the notices that waited are {statuses()}")
    if not until(lambda: net.run("health", check=False).returncode == 0, 90) or not until(
        agrees, 90
    ):
        bugs.append("the upgraded network is not healthy: " + net.show("health").stdout)

    net.run("nodes", "stop", "ledger/0/0..3")
    for index in range(4):
        (
            shutil.rmtree(net.host / f"data/ledger-0-{index}"),
            shutil.rmtree(net.host / f"mirror-{index}"),
        )
        (net.host / f"mirror-{index}").mkdir()
    if net.show("restore", "backup").returncode != 0:
        return [*bugs, "the earlier release's backup is refused"]
    net.run("nodes", "start", "ledger/0/0..3")
    Disks(net.root, 0).expect_refusal()
    return bugs


main(play)
