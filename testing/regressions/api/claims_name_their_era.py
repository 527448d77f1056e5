# test: a_claim_names_its_transfer_with_its_era
#   bug: claims-era
"""After a restore, `limits claims` must name a transfer as `send` did. The bare number is that of a
lost payment, which was delivered.

`--control` leaves out the restore.
"""

from common import CONTROL, Net, json, until, verdict

with Net() as net:
    net.open(2)

    def ask(*words):
        return json.loads(net.run(*words, "--json").stdout)

    net.run("backup", "backup")
    for _ in range(12):
        net.pay("london/1", "frankfurt/1")
    if not CONTROL:
        net.restore("backup")
    net.pay("london/1", "frankfurt/1")
    net.run("nodes", "stop", "relayer/0")
    sent = ask("send", "transfer", "--from", "london/2", "--to", "frankfurt/7", "--amount", "500")
    first, second = net.governors(0)[:2]
    net.run("limits", "close", "frankfurt/london", "--order", "close.order", "--key", first)
    net.run("limits", "approve", "close.order", "--key", second)

    def listed():
        claims = ask("limits", "claims", "frankfurt/london")["claims"]
        return [it["transfer"] for it in claims if it["amount"] == "500.00"]

    assert until(listed, 60)
    verdict(listed() == [sent["message"]], f"the claim of {sent['message']} names {listed()}")
