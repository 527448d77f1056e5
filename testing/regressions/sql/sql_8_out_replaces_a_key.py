# test: no_command_writes_its_output_over_a_key
#   bug: sql-8
"""`--out` names a key by mistake. The command must fail and keep it, and still replace its own."""

from common import Bank, ended, need, pay, until, verdict

with Bank() as net:
    pay(net.db[0], "rent", "frankfurt")
    need(ended(net.db[0]), "the send did not end")
    proof = ["proof", "london/frankfurt/0"]
    need(until(lambda: not net.run(*proof, "--out", "own", check=False).returncode), "a proof")
    net.run(*proof, "--out", "own")
    net.run("keys", "new", "my.key")
    key = (net.root / "my.key").read_bytes()
    for command in (proof, ["committee", "candidate", "validator/4"]):
        done = net.run(*command, "--out", "my.key", check=False)
        if (net.root / "my.key").read_bytes() != key:
            verdict(False, f"{command} replaced a key")
        need(done.returncode and "was kept" in done.stderr, done.stderr)
    verdict(True, "a command replaced a key")
