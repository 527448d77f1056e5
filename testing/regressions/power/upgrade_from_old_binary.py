# soak: upgrade::of_the_first_releases_logs
"""power-12. A network that $TIDEWATER_OLD_BIN (3dea7f5b) made is stopped in good order, and this release upgrades and resumes it. CONTROL=1 resumes it with the old one."""

from lab import *

new, old = common.BIN, os.environ.get("TIDEWATER_OLD_BIN") or failed("set TIDEWATER_OLD_BIN")
with Lab() as net:
    common.BIN = old
    net.start(*SMALL), net.pay() or failed("a payment"), net.down()
    common.BIN = old if os.environ.get("CONTROL") else new
    os.environ.get("CONTROL") or net.run("upgrade")
    verdict([] if net.up() and (common.BIN == old or net.leave_rules_1()) and net.pay() else ["the upgraded network does not start: " + read(net.root / "up.out").partition("engine: ")[2][:110]])
