# test: a_credit_that_a_databases_books_lack_is_not_delivered_or_posted_until_they_have_it
"""The books refuse one reference for the minute after which its credit becomes unposted."""

from fixture import Network, expect, main, until, within
from receiver import Receiver
from statements import await_outcome, statement

ENTRIES = "alter table ledger_private.entries"


def outcomes(net):
    return [it["outcome"] for it in statement(net, "frankfurt/7")["items"]]


def check():
    net = Network.local("reference,postgres", "--archives=true", replicas=1)
    receiver, frankfurt = Receiver(net), net.database(1)
    frankfurt.sql(f"{ENTRIES} add constraint embargo check (amount <> 13) not valid")
    net.pay("london/1", "frankfurt/7", 13, "--reference", "held")
    net.pay("london/1", "frankfurt/7", 5, "--reference", "later")
    until("both rows", lambda: len(outcomes(net)) == 2, 300)
    expect(outcomes(net) == ["unposted", "delivered"], f"the outcomes are {outcomes(net)}")
    until("the later credit", lambda: "later" in receiver.booked())
    expect(receiver.booked() == ["later"], "a credit is posted that the books lack")

    net.stop("archive/1")
    frankfurt.sql(f"{ENTRIES} drop constraint embargo")
    frankfurt.sql("select tidewater_private.retry_unposted()")
    net.start("archive/1")
    await_outcome(net, "frankfurt", "held", "delivered")
    expect(within(60, lambda: "held" in receiver.booked()), "the credit is never posted")


main(check)
