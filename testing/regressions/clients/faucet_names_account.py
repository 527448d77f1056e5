# test: the_faucet_names_an_account_that_it_could_not_fund
#   bug: clients-65
"""clients-65: the faucet opens an account, fails to fund it, and answers 422 without naming the account.

`--control` leaves the cap alone.
"""

import sys

from common import SMALL, Net, http, until, verdict

KEY = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"

with Net() as net:
    net.up(*SMALL) or sys.exit(2)
    if "--control" not in sys.argv:
        net.run("limits", "set", "london/frankfurt", "--cap", "5", *net.governors(1))
        until(lambda: http(f"{net.url}/v1/messages/frankfurt/london/0/receipt")[0] == 200) or sys.exit(2)
    count = http(f"{net.url}/v1/network")[1]["ledgers"][1]["accounts"]
    code, answer = http(f"{net.url}/v1/faucet/accounts", {"ledger": "frankfurt", "key": KEY})
    opened = [n for n in range(count, count + 4) if http(f"{net.url}/v1/ledgers/frankfurt/accounts/{n}")[1].get("key") == KEY]
    print(code, answer, "; accounts with that key:", opened)
    verdict(code == 200 or all(f"account {n} is open" in answer["detail"] for n in opened), "an error of the faucet hides that it has opened an account")
