# soak: a_reference_ledger_keeps_what_its_clients_were_told_through_lost_disks
"""Follows backups.md and damage.md under load, and checks the clients' record after each.

usage: restores.py [domain] [vouch] [mirrors]
"""

import sys

from fixture import expect, folder, main, say, within
from stage import Stage
from verdicts import play

REPLICAS = [f"ledger/0/{it}" for it in range(4)]


def domain(stage):
    """A power cut, after which the machine of two replicas does not come back."""
    net = stage.net
    net.stop(*REPLICAS)
    stage.wipe(*REPLICAS[:2])
    net.start(*REPLICAS)
    is_back = within(180, lambda: all(map(net.is_ready, REPLICAS)))
    expect(is_back, f"P355: {net.run('health', check=False).text}")


def vouch(stage):
    """First with a backup of the running ledger, and then with one of the stopped one."""
    net = stage.net

    def restore(folder):
        net.stop(*REPLICAS)
        say(net.run("restore", folder, "--ledger", "london", check=False).text.splitlines()[0])
        net.start(*REPLICAS)

    net.run("backup", "old", "--ledger", "london")
    stage.advance()
    net.stop(*REPLICAS)
    net.run("backup", "cold", "--ledger", "london")
    stage.wipe(*REPLICAS)
    restore("old")
    expect(stage.health_says("restored from an old backup"), "P356: the loss is not named")
    done = net.run("vouch", "--ledger", "london", check=False)
    expect(done.code, f"P356: a word overrides a later header: {done.text}")
    restore("cold")
    is_asked = stage.health_says("too few replicas have their own data")
    expect(is_asked, f"P357: {net.run('health', check=False).text}")
    expect(not any(map(net.is_ready, REPLICAS)), "P357: a copy passes for current")
    done = net.run("vouch", "--ledger", "london", check=False)
    expect(done.code == 0, f"P357: a true word is refused: {done.text}")
    net.await_ready(*REPLICAS)


def mirrors(stage):
    """Two replicas get mirrors, and then all four lose their data folders."""
    net = stage.net
    for node in REPLICAS[:2]:
        config = net.config(node)
        config.write_text(f'mirror = "{folder()}"\n{config.read_text()}')
        net.stop(node)
        net.start(node)
        net.await_ready(node)
    stage.advance()
    net.stop(*REPLICAS)
    stage.wipe(*REPLICAS)
    net.start(*REPLICAS)
    is_back = within(180, lambda: all(map(net.is_ready, REPLICAS)))
    expect(is_back, f"P358: {net.run('health', check=False).text}")


def check():
    stage = Stage("reference,postgres,reference")
    stage.listen()
    stage.fill_lanes()
    play(stage, [domain, vouch, mirrors], sys.argv[1:])


main(check)
