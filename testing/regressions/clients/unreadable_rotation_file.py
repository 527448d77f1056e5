# test: one_unreadable_rotation_file_stops_no_validator
#   bug: stall-21
"""stall-21. One validator of four is down, and another cannot read one of the two copies of KEY.rotation (EIO).

A link to /proc/self/mem stands in for the bad sector: it opens, and a read gives EIO. CONTROL=1 flips a bit instead."""
from common import *

with Net() as net:
    pay = lambda: net.run("send", "transfer", "--amount", "1", "--asset", "EUR", "--to", "frankfurt/1", "--wait", "--timeout", "25", check=False).returncode == 0
    net.up("--ledgers", "2", *SMALL[2:]) and pay() or sys.exit(2)
    net.run("nodes", "stop", "validator/0..1")
    record = net.host / "keys/validator-1.vote.key.rotation"
    if os.environ.get("CONTROL"):
        record.write_bytes(b"u" + record.read_bytes()[1:])
    else:
        record.unlink(), record.symlink_to("/proc/self/mem")
    net.run("nodes", "start", "validator/1", check=False)
    works = pay()
    print((net.host / "logs/validator-1.log").read_text().splitlines()[-1])
    verdict(works, "a validator with one intact copy of its record stays down, and the lanes stop")
