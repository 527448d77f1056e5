# test: positions_says_nothing_of_lanes_that_it_may_not_read
#   bug: api-13
"""Three small breaches in plain use of a private network.

`--control` uses the key that reads everything, and asks for a proof of consistency.
"""

from common import CONTROL, Net, http, shutil, verdict

with Net() as net:
    net.private(3)
    net.pay("new-york/1", "london/1", "1000")
    (home := net.root / "frankfurt").mkdir()
    shutil.copy(net.dir / "network.toml", home)
    shutil.copy(net.governors(1)[0], home / "client.key")
    home, found = net.dir if CONTROL else home, []
    url = net.explorer("--dir", home, "--http-open")

    text = net.run("positions", "--dir", home).stdout.strip()
    if "nothing is owed" in text:
        found.append(
            "all three ledgers answer, new-york owes london 1,000 EUR, and `positions` says only "
            f"{text!r}"
        )
    statuses = [http(f"{url}/v1/messages/new-york/london/{it}/proof")[0] for it in (0, 1)]
    if statuses == [403, 404]:
        found.append("a proof that may not be read is 403 if the payment exists, and 404 if not")
    query = (
        "?extending=0001"
        + "00" * 8
        + "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
    )
    if "consistency" not in http(f"{url}/v1/ledgers/london/header{query * CONTROL}")[1]:
        found.append("/header leaves `consistency` out, in place of null")
    verdict(not found, "; ".join(found))
