# test: a_restored_ledger_shows_a_stranger_no_used_nonces
"""Once a private ledger has been restored, a stranger learns how many transactions each account
had made.

The stranger has network.toml alone. Through a keyless gateway it posts transactions that name
the account and are signed with a key of its own. They can never take effect. `--control` leaves
out the restore.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, Net, http, verdict
from tidewater import Account, Key, Notice, Order, encode, reported_genesis
from tidewater.transaction import Send

with Net() as net:
    net.private(2)
    truth = {3: 5, 4: 0, 5: 2}
    for account, count in truth.items():
        for _ in range(count):
            net.pay(f"london/{account}", "frankfurt/1")
    net.run("backup", "backup", "--dir", net.host)
    net.pay("london/1", "frankfurt/1")
    if not CONTROL:
        net.restore("backup")
    (home := net.root / "stranger").mkdir()
    shutil.copy(net.dir / "network.toml", home)
    url, key = net.explorer("--dir", home), Key.generate()
    assert http(f"{url}/v1/ledgers/0/accounts/3")[0] == 403
    network = reported_genesis(url).network

    def probe(account, nonce):
        signed = Account(0, account, key).sign(
            network, nonce, Send((Order(1, b"1", None, Notice(b"")),))
        )
        return http(f"{url}/v1/transactions", {"transaction": encode(signed).hex()})[0]

    learnt = {}
    for account in truth:
        answers = list(ThreadPoolExecutor(8).map(probe, [account] * 8, range(8)))
        print(
            f"london/{account} has made {truth[account]} transactions. Nonces 0 to 7 get", answers
        )
        learnt[account] = answers.count(422)
    verdict(learnt != truth, f"a caller without a key learns each account's used nonces: {learnt}")
