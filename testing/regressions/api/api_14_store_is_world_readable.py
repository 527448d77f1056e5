# test: other_users_cannot_read_a_private_ledgers_blocks
#   bug: api-14
"""Under `up` and the usual umask, every user of a host may read a private ledger's blocks, although
a backup of the same store is only its owner's.

The script looks only at modes. `--control` runs `init` and `up` with the umask 077.
"""

from common import CONTROL, Net, os, verdict

os.umask(0o077 if CONTROL else 0o022)
with Net() as net:
    net.private(2)
    net.pay("london/1", "frankfurt/7", "12.50", "--reference", "SECRET-INVOICE")
    holders = [
        it
        for it in net.host.glob("data/**/*")
        if it.is_file() and b"SECRET-INVOICE" in it.read_bytes()
    ]
    assert holders

    def is_open(file):
        return file.stat().st_mode & 4 and all(
            it.stat().st_mode & 1 for it in file.parents if it.is_relative_to(net.dir)
        )

    leaked = [str(it.relative_to(net.host)) for it in holders if is_open(it)]
    verdict(
        not leaked,
        f"{len(leaked)} files with the payment in clear are readable by all users, such as "
        f"{leaked[:1]}",
    )
