# test: heavy::a_restarted_relayer_finds_keys_that_were_revised_after_many_changes
#   bug: tcore-10
"""tcore-10: a restarted relayer must deliver, however many changes come before a revision of keys.

The founding validators are replaced. Then each ledger has a recovery, and new keys.
--control: no key is revised.
"""

import tomllib

from lib import CONTROL, NAMES, main, need, until
from runbooks import Runbooks


def play(net):
    books = Runbooks(net, "rr")

    def revise(ledger):
        if CONTROL:
            return
        file, changes = f"revision-{next(books.count)}.toml", []
        configs = [(net.host / f"ledger-{ledger}-{it}.toml").read_text() for it in range(4)]
        keys = [net.host / f"{tomllib.loads(it)['key']}.next" for it in configs]
        for it, key in enumerate(keys):
            changes += ["--replica", f"{it}={net.json('keys', 'new', key)['public_key']}"]
        books.do("keys", "propose", file, "--ledger", NAMES[ledger], *changes)
        books.do("keys", "sign", file, *net.governors(ledger))
        books.change("--revision", file)
        books.settle()
        need(until(lambda: not any(it.exists() for it in keys)), "the keys were not taken up")

    def awaits_adoption():
        return any(it["unadopted_era"] for it in net.json("health", check=False).get("lanes", []))

    def recover(ledger):
        plan, peer = f"plan-{ledger}.toml", 1 - ledger
        books.do("recovery", "propose", plan)
        for it in 0, 1:
            books.do("recovery", "order", plan, "--key", net.key(ledger, it))
        need(until(awaits_adoption), "the new era did not begin")
        for it in 0, 1:
            books.do("recovery", "adopt", plan, "--from", NAMES[ledger], "--key", net.key(peer, it))
        books.deliver(ledger, peer)

    revise(0)
    for _ in range(4):
        books.replace_a_validator()
    for step in recover, revise:
        step(0)
        step(1)
    books.deliver(0, 1)
    net.run("nodes", "stop", "relayer/0")
    net.run("nodes", "start", "relayer/0")
    sent = [books.send(0, 1), books.send(1, 0)]
    if not until(lambda: all(books.stage(it) == "applied" for it in sent), 60):
        yield "the restarted relayer does not deliver"


main(lambda net: list(play(net)))
