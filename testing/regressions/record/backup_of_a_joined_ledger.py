# test: heavy::backup_takes_the_name_of_a_ledger_that_has_joined
#   bug: backup-by-name
"""`backup --ledger` must take the name of a ledger that has joined. --control: of a founder."""

from lib import CONTROL, main
from runbooks import Runbooks


def play(net):
    Runbooks(net, "rr", "open = true").join(2)
    done = net.show("backup", "monday", "--ledger", "london" if CONTROL else "new-york")
    return ["`backup` does not know the ledger"] if done.returncode else []


main(play)
