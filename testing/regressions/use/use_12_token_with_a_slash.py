# test: python_sends_a_token_with_a_slash
#   bug: use-12
"""The gateway's token is base64 with a slash, and goes into the Python client's URL as privacy.md
says.

That must work, unless the gateway refuses such a token, or the page says to percent-encode it.
--control uses a token with no slash.
"""

import re
from pathlib import Path
from urllib.parse import quote

from common import CONTROL, SMALL, Bug, Network, main
from tidewater import Client, reported_genesis

SOURCE = Path(__file__).resolve().parents[3]
TOKEN = "bWFkZS11cAbWFkZS11cA" if CONTROL else "bWFkZS11cA/bWFkZS11+cA=="


def check(folder):
    (folder / "token").write_text(TOKEN + "\n")
    try:
        network = Network(folder / "net", [*SMALL, "--http-token-file", folder / "token"])
    except RuntimeError as error:
        assert not CONTROL and "a token" in str(error)
        return
    page = (SOURCE / "docs/operating/privacy.md").read_text()
    is_literal = "me:TOKEN@" in page and not re.search("percent|quote", page)
    url = network.url.replace("//", f"//me:{TOKEN if is_literal else quote(TOKEN, safe='')}@")
    genesis = reported_genesis(network.url)
    try:
        with Client(url, genesis, patience_s=10) as client:
            client.reported_balances("london", 0)
    except Exception as error:
        raise Bug(f"the gateway took the token, and the client gave {error!r}") from error


main(check)
