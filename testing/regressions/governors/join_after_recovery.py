# test: a_ledger_can_join_after_a_recovery_of_the_committee
#   bug: governors-21
"""After a recovery of the committee, a ledger that joins by the runbook starts, or is told what it lacks.

Its operator's folder holds only network.toml, as docs/operating says. --control: the recovery keeps the committee."""

from ops import CONTROL, main, need, shutil, until


def play(net):
    net.start("--recovery-delay", 1)
    net.run("committee", "candidate", "validator/4")
    net.run("recovery", "propose", "plan.toml", *([] if CONTROL else ["--remove", "validator/3", "--add", "validator-4.member"]))
    if not CONTROL:
        net.run("recovery", "trust", "plan.toml", "--key", *map(net.vote_key, (0, 1, 2, 4)))
    for ledger in (0, 1):
        net.order("plan.toml", ledger)
    for ledger, source in ((0, "frankfurt"), (1, "london")):
        need(until(lambda: "has adopted" in net.adopt("plan.toml", ledger, source, run=net.show).stdout), "the adoption")
    need(net.settled(), "the recovery did not settle")

    (folder := net.root / "madrid").mkdir()
    shutil.copy(net.dir / "network.toml", folder)
    keys = [net.json("keys", "new", f"{it}.key")["public_key"] for it in range(3)]
    (net.root / "accounts").write_bytes(bytes.fromhex(keys[2]))
    candidate = ("ledger", "candidate", "madrid", "--dir", folder, "--governors", *keys[:2], "--account-keys", "accounts")
    if "anchor" in (done := net.show(*candidate)).stdout + done.stderr:
        shutil.copy(next(net.dir.glob("*.anchor")), folder)
        done = net.run(*candidate) if done.returncode else done
    need(done.returncode == 0, "the candidate")
    for it in range(4):
        net.spawn("replica", "--config", folder / f"ledger-2-{it}.toml", name=f"madrid-{it}")
    net.change("--add-ledger", "madrid.ledger")
    ledgers = lambda: net.json("lanes", check=False).get("ledgers", [])
    need(until(lambda: len(ledgers()) == 3), "the committee did not admit madrid")
    is_live = until(lambda: any(it["name"] == "madrid" and it["live"] for it in ledgers()), 30)
    print((net.root / "madrid-0.err").read_text()[-300:])
    return ["madrid was admitted after a recovery of the committee, and its replicas still wait for their admission"] * (not is_live)


main(play)
