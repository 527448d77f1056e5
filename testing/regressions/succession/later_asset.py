# test: a_successor_keeps_an_asset_that_joined_after_the_backup_and_lists_one_that_never_did
#   bug: a-successor-dropped-a-later-asset
"""A database's books hold SEK and POINTS when it is backed up. The network then adds SEK."""

from fixture import Network, Server, expect, main, until
from steps import change_committee, write_file


def check():
    net = Network.local("reference,postgres", replicas=1)
    books = net.database(1)
    books.sql("select ledger.deposit('{alice,bob}', 'SEK', 1000.5)")
    books.sql("select ledger.deposit('{bob}', 'POINTS', 12.25)")
    backup = Server(copy_of=books)
    change_committee(net, "sek.toml", "--add-asset", "SEK:2")
    until("the asset", lambda: books.sql("select name from tidewater.assets where name = 'SEK'"))
    net.stop("ledger/1/0", "database/1")

    file = write_file(net, "frankfurt", "madrid", {"london": 0}, "--copy", backup.url())
    opening = {it["address"]: it["balances"].get("SEK", 0) for it in file["accounts"]}
    found = opening["alice"], opening["bob"]
    expect(found == (100_050, 100_050), f"alice and bob open with {found} minor units")
    listed = [{"account": "bob", "asset": "POINTS", "amount": "12.25"}]
    expect(file.get("left_out") == listed, f"the file lists {file.get('left_out')} as left out")
    is_changed = backup.sql("select name from tidewater.assets where name = 'SEK'")
    expect(not is_changed, "the copy was changed")


main(check)
