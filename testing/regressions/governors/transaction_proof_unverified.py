# test: a_transactions_proof_is_verified_before_it_is_written
#   bug: governors-62
"""`proof` of a transaction writes no file that does not verify, in a folder that has only the newest trust anchor.

--control: the folder has both anchors."""
from ops import CONTROL, http, main, need, until


def play(net):
    net.start("--recovery-delay", 1)
    net.run("committee", "candidate", "validator/4")
    net.run("recovery", "propose", "plan.toml", "--remove", "validator/3", "--add", "validator-4.member")
    net.run("recovery", "trust", "plan.toml", "--key", *map(net.vote_key, (0, 1, 2, 4)))
    for ledger in (0, 1):
        net.order("plan.toml", ledger)
    for ledger, source in ((0, "frankfurt"), (1, "london")):
        need(until(lambda: "has adopted" in net.adopt("plan.toml", ledger, source, run=net.show).stdout), "the adoption")
    need(net.settled(), "the recovery did not settle")
    net.run("ledger", "candidate", "madrid", "--accounts", 100)
    net.change("--add-ledger", "madrid.ledger")
    need(until(lambda: any(it["name"] == "madrid" and it["live"] for it in net.json("lanes", check=False).get("ledgers", []))), "the join")
    notice = net.json("send", "notice", "--from", "madrid/1", "--to", "frankfurt/1", "--text", "x")
    sent = notice["transaction"]
    outcome = net.json("proof", sent, "--out", "one.proof")["outcome"]
    verify = ("verify", "one.proof", "--accept", outcome, "--transaction", sent)
    need(net.show(*verify).returncode == 0, "the first proof")
    net.run("committee", "candidate", "validator/5")
    net.run("recovery", "propose", "second.toml", "--remove", "validator/2", "--add", "validator-5.member")
    net.run("recovery", "trust", "second.toml")
    (folder := net.root / "customer").mkdir()
    (folder / "network.toml").write_bytes((net.dir / "network.toml").read_bytes())
    for plan in ["plan.toml"] * CONTROL + ["second.toml"]:
        net.run("recovery", "trust", plan, "--dir", folder)
    written = net.show("proof", sent, "--out", "one.proof", "--dir", folder)
    is_valid = net.show(*verify).returncode == 0
    gateway = net.explorer("--dir", folder)[1]
    route = f"{gateway}/v1/messages/{notice['message']}/proof"
    status, answer = until(lambda: (it := http(route))[0] != 404 and it, 30)
    need(status == 200 or not CONTROL, f"the gateway's proof: {answer}")
    if status == 200:
        (net.root / "served.proof").write_bytes(bytes.fromhex(answer["proof"]))
        if net.show("verify", "served.proof", "--accept", "sent").returncode:
            return ["a gateway served a proof that nobody can verify"]
    return ["`proof` of a transaction exited with 0, and replaced a valid proof with a file that nobody can verify"] * (written.returncode == 0 and not is_valid)


main(play)
