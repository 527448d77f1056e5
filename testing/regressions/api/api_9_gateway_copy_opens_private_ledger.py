# test: an_exposed_gateway_with_an_old_copy_shows_no_private_ledger
#   bug: api-9
"""An exposed gateway with neither a token nor --http-open shows a private ledger to anybody
(Q117).

The operators make an open network private exactly as docs/operating/privacy.md says: they add
the tables to their NODES' copies of network.toml, and list their gateway's key there.
`--control` also edits the gateway's copy, which no step asks for.
"""

from common import CONTROL, Net, http, shutil, stop, verdict
from tidewater import Key

with Net() as net:
    net.open(2)
    net.pay("london/1", "frankfurt/7", "12.50", "--reference", "INV-7")
    for name in ("gateway", "stranger"):
        (net.root / name).mkdir()
        shutil.copy(net.dir / "network.toml", net.root / name)
    (key := Key.generate()).save(net.root / "gateway/client.key")
    while_open = net.explorer("--dir", "gateway", "--http-name", "gateway.example")
    assert http(f"{while_open}/v1/ledgers/0/accounts/1")[0] == 200
    stop(net.process)
    for folder in [net.host, *[net.root / "gateway"] * CONTROL]:
        with open(folder / "network.toml", "a") as file:
            file.write(f'\n[access.london]\nreaders = ["{key.public.hex()}"]\n')
    net.up()
    assert (
        "not allowed to read"
        in net.run("balance", "london/1", "--dir", "stranger", check=False).stderr
    )
    url = net.explorer("--dir", "gateway", "--http-name", "gateway.example")
    answers = [
        http(f"{url}/v1/{it}", headers={"Host": "gateway.example"})
        for it in ("ledgers/0/accounts/1", "lanes/0/1/messages")
    ]
    print(*answers, sep="\n")
    verdict(
        all(status == 403 for status, _ in answers),
        "a caller with no token reads a private ledger's balances and payments",
    )
