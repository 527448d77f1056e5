# soak: upgrade::after_a_backlog
"""A network that 3dea7f5b ($TIDEWATER_OLD_BIN) made is stopped in good order and upgraded.

`pause`: before that, under load, governors pause a lane for 11 s and resume it.
`recovery`: before that, the committee changes while a recovery to the sitting committee is pending.
`postgres` makes the second ledger a database. CONTROL=1 leaves out the pause or the recovery. OLD=1 resumes with the old release."""
import common
from common import *

new, old, is_control = common.BIN, os.environ["TIDEWATER_OLD_BIN"], os.environ.get("CONTROL")
with Net() as net:
    pay = lambda: net.run("send", "transfer", "--amount", "1", "--asset", "EUR", "--to", "frankfurt/1", "--wait", check=False).returncode == 0
    common.BIN = old
    kinds = ["--kinds", "reference,postgres"] if "postgres" in sys.argv else []
    load = ["--load", "2000"] if "pause" in sys.argv else []
    net.up("--ledgers", "2", "--validators", 4 if load else 5, *SMALL[4:], *kinds, *load) and pay() or sys.exit(2)
    if "pause" in sys.argv:
        is_control or net.run("limits", "pause", "london/frankfurt", *net.governors(1))
        time.sleep(11)
        is_control or net.run("limits", "resume", "london/frankfurt", *net.governors(1))
    else:
        if not is_control:
            net.run("recovery", "propose", "plan.toml")
            for n in (0, 1):
                net.run("recovery", "order", "plan.toml", "--key", net.dir / f"faucet/governor-0-{n}.key")
        net.change("--remove", "validator/4")
        net.settled() or sys.exit(2)
    pay() or sys.exit(2)
    time.sleep(2)
    net.down()
    if not os.environ.get("OLD"):
        common.BIN = new
        done = net.run("upgrade", check=False)
        print(done.stdout + done.stderr, flush=True)
        # A refusal must leave the network to the old release. `governors/upgrade_by_the_changelog.py` goes on from there.
        common.BIN = new if done.returncode == 0 else old
    verdict(net.up(wait_s=70) and (common.BIN == old or net.leave_rules_1()) and pay(), "after the upgrade, neither release runs the network")
