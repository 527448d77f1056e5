# test: a_token_works_with_a_byte_order_mark_and_a_percent_sign
"""The token's file has a byte order mark, and the token goes into a URL as it is, or encoded."""

from urllib.parse import quote

from fixture import Network, expect, folder, main
from tidewater import Client, reported_genesis
from tidewater.gateway import Problem

TOKEN = "made-up%41made-up%zz"


def check():
    (file := folder() / "token").write_text(TOKEN + "\r\n", "utf-8-sig")
    net = Network.local("reference,reference", "--http-token-file", file, replicas=1)
    genesis = reported_genesis(net.url)

    def is_admitted(token):
        with Client(net.url.replace("//", f"//me:{token}@"), genesis) as client:
            try:
                return all(client.reported_balances("london", it) for it in (0, 1))
            except Problem:
                return False

    expect(is_admitted(TOKEN), "the token was refused as it is")
    expect(is_admitted(quote(TOKEN)), "the token was refused when encoded")
    expect(not is_admitted(TOKEN + "%41"), "another token was taken")


main(check)
