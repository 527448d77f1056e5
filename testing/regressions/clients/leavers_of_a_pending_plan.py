# test: leavers_erase_no_key_that_a_pending_plan_names
#   bug: stall-22
"""stall-22. Leavers erase keys that a pending recovery needs, if its plan differs from the sitting committee by one member.

London's governors order a recovery to validators 0 to 3, of five. During its delay the operators replace validators 0 and 1.
CONTROL=1 leaves out that change."""
from common import *

with Net() as net:
    pay = lambda: net.run("send", "transfer", "--amount", "1", "--asset", "EUR", "--to", "frankfurt/1", "--wait", check=False).returncode == 0
    def say(*args):
        done = net.run(*args, check=False)
        print(*args[:2], "->", done.returncode, (done.stdout + done.stderr).strip()[-130:], flush=True)
    net.up("--ledgers", "2", "--validators", "5", *SMALL[4:], "--recovery-delay", "20") and pay() or sys.exit(2)
    keys = lambda *numbers: [net.host / f"keys/validator-{n}.vote.key" for n in numbers]
    for n in (5, 6):
        net.run("committee", "candidate", f"validator/{n}")
    net.run("recovery", "propose", "plan.toml", "--remove", "validator/4")
    for n in (0, 1):
        say("recovery", "order", "plan.toml", "--key", net.dir / f"faucet/governor-0-{n}.key")
    due = time.time() + 23
    if not os.environ.get("CONTROL"):
        say("committee", "propose", "next.toml", "--remove", "validator/0..1", "--add", *net.root.glob("*.member"))
        say("committee", "approve", "next.toml", "--key", *keys(0, 1, 2, 3, 4))
    time.sleep(max(0, due - time.time() - 5))
    erased = len(list(net.host.glob("keys/*.retired")))
    print(erased, "keys were erased while the recovery was pending", flush=True)
    time.sleep(6)
    for key in keys(0, 1, 2, 3):
        say("recovery", "trust", "plan.toml", "--key", key)
    for n in (0, 1):
        say("recovery", "adopt", "plan.toml", "--from", "0", "--override", "--key", net.dir / f"faucet/governor-1-{n}.key")
    verdict(pay(), f"{erased} of the recovered ledger's four validators erased their keys, and its lane stands")
