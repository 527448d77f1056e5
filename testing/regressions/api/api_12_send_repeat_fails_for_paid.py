# test: a_repeated_send_from_a_lost_account_cannot_tell
#   bug: api-12
"""The repeat of an undecided `send` exits with 1, like a payment that was never made, although it
was delivered.

The payer's account was opened after the backup from which its ledger is restored. `--control` opens
it before the backup.
"""

from common import CONTROL, Net, until, verdict
from tidewater import Key

with Net() as net:
    net.open(2)
    (key := Key.generate()).save(net.root / "my.key")
    CONTROL or net.run("backup", "backup")
    net.run("keys", "open", key.public.hex(), "--from", "london/0")
    net.pay("frankfurt/0", "london/21", "500")
    CONTROL and net.run("backup", "backup")

    def balance():
        return float(net.json("balance", "frankfurt/7")["balances"]["EUR"])

    opening = balance()
    command = [
        "send",
        "transfer",
        "--from",
        "london/21",
        "--key",
        "my.key",
        "--to",
        "frankfurt/7",
        "--amount",
        100,
        "--nonce",
        0,
        "--wait",
        "--timeout",
        5,
    ]
    net.run("nodes", "stop", "relayer/0")
    assert net.run(*command, check=False).returncode == 3
    net.run("nodes", "start", "relayer/0")
    assert until(lambda: balance() == opening + 100, 30)
    net.restore("backup")
    repeat = net.run(*command, check=False)
    assert balance() == opening + 100
    verdict(
        repeat.returncode != 1,
        f"the payee has the 100 EUR, and the repeat exits with {repeat.returncode}: "
        f"{repeat.stderr.strip()[-200:]}",
    )
