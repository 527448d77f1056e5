# test: a_private_network_shows_no_payment_through_a_proxy_or_its_cache
#   bug: private-ledger-behind-a-proxy
"""Behind nginx, with and without a cache, only a caller with the token reads a private route."""

import shutil

from fixture import Network, expect, folder, free_port, main, need, until
from proxies import CACHE, fetch, gateway, nginx

TOKEN = "0123456789abcdef"
BEARER = {"Authorization": f"Bearer {TOKEN}"}
PUBLIC = {"network", "health", "history", "evidence", "ledgers/london/header"}


def routes(net, transaction):
    """Every GET of the API, about london's payment."""
    values = {"ledger": "london", "source": "london", "destination": "frankfurt", "account": 1}
    values |= {"nonce": 0, "sequence": 0, "hash": transaction.partition("/")[2]}
    queries = {"storage": "?key=00", "receipts": "?from=0", "statement.csv": "?partial=true"}
    paths = [path for path, it in net.get("/openapi.json")[1]["paths"].items() if "get" in it]
    return [it.format(**values) + queries.get(it.rpartition("/")[2], "") for it in paths]


def expect_refusals(who, url, paths, status):
    for path in paths:
        found, _, text = fetch(url, path, Host="pay.example")
        wanted = 200 if path.removeprefix("/v1/") in PUBLIC else status
        expect(found == wanted, f"{who} answers {path} with {found}: {text[:200]}")


def check():
    net = Network.init((1, 1), nodes=["archive/0"])
    net.up()
    net.await_ready()
    words = "--from", "london/1", "--to", "frankfurt/2", "--amount", 5, "--nonce", 0, "--wait"
    paths = routes(net, net.json("send", "transfer", *words)["transaction"])
    need(len(paths) > 15, paths)
    until("the archive", lambda: net.get("/v1/ledgers/london/statement")[1].get("items"))

    expect_refusals("a gateway with no flag", nginx(gateway(net)[1]), paths, 403)

    # This copy of the file says that the network is open, and the key beside it may read.
    copy, file = folder(), (net.dir / "network.toml").read_text()
    sections = [it for it in file.split("\n[") if not it.startswith("access")]
    (copy / "network.toml").write_text("\n[".join(sections))
    shutil.copy(net.key(0), copy / "client.key")
    url = nginx(gateway(net, "--dir", copy)[1])
    expect_refusals("a gateway with an old copy", url, ["/v1/ledgers/london/accounts/1"], 403)

    (token := folder() / "token").write_text(TOKEN)
    url = nginx(gateway(net, "--http-token-file", token)[1], CACHE)
    for path in [*paths, "/v1/nothing", "/metrics", "/readyz"]:
        status, headers, text = fetch(url, path, **BEARER)
        expect(status not in (401, 403), f"the token does not open {path}: {text}")
        expect(headers["Cache-Control"] == "no-store", f"{path} may be cached")
    expect_refusals("a cache", url, paths, 401)
    receipt = "/v1/messages/london/frankfurt/1/receipt"
    until("a denial", lambda: fetch(url, receipt, **BEARER)[0] == 404)
    net.pay("london/1", "frankfurt/2", 1, "--wait")
    expect(fetch(url, receipt, **BEARER)[0] != 404, '"not yet" follows a receipt')

    for flags in ["--host", "local"], []:
        net.down()
        address = f"127.0.0.1:{free_port()}"
        net.process = net.spawn("up", "--json", "--http", address, *flags)
        until("up", lambda: (net.root / "up.out").read_text().endswith("\n"))
        private = [it for it in paths if it.removeprefix("/v1/") not in PUBLIC]
        expect_refusals(f"`up` with {flags}", nginx(f"http://{address}"), private, 403)


main(check)
