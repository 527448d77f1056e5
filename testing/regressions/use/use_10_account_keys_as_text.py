# test: init_makes_no_ownerless_accounts_from_keys_as_text
#   bug: use-10
"""A topology's `account_keys` names the list of 32 public keys in hexadecimal, and not its binary
form.

`init` must refuse the file, or make those 32 accounts. --control converts the list first.
"""

import json
import tomllib

from common import BIN, CONTROL, Bug, main, run

TOPOLOGY = """
accounts = 20
single_copy = true
[[host]]
name = "one"
address = "127.0.0.1"
nodes = ["ledger/0..1/0..3", "validator/0..3", "relayer/0"]
[ledger.0]
account_keys = "london.keys"
"""


def check(folder):
    def new(it):
        return json.loads(run([BIN, "keys", "new", folder / f"{it}.key", "--json"]).stdout)[
            "public_key"
        ]

    keys = [new(it) for it in range(32)]
    text = "".join(f"{it}\n" for it in keys)
    (folder / "london.keys").write_bytes(bytes.fromhex(text) if CONTROL else text.encode())
    (folder / "topology.toml").write_text(TOPOLOGY)
    made = run([BIN, "init", folder / "topology.toml", "--dir", folder / "net"], check=CONTROL)
    if made.returncode:
        assert "key" in made.stderr
        return
    accounts = tomllib.loads((folder / "net" / "network.toml").read_text())["ledgers"][0][
        "accounts"
    ]
    if accounts != len(keys):
        raise Bug(
            f"{len(keys)} keys made a genesis with {accounts} funded accounts, for which nobody "
            "has a key"
        )


main(check)
