# wclient-6: a repeat failed if the owner's `account` raised

**How it showed.** An owner's function `account` raised for an address that had already paid. After the upgrade from schema 20, a repeat of that payment failed, so its application took a payment that was made for one that was not.

**Who found it.** An outside check of the clients.

**Cause.** `tidewater.pay` called that function directly, where schema 20 had called `find_account`, which takes a rejection for "no account". The example's `ledger.pay` had always done so.

**Fix.** `tidewater.pay` calls `find_account` again. The example's lets only a repeat pass, since an owner may rely on the error to stop new payments. At first `tidewater.pay` let those pass too: see [aclient-1](bug-aclient-1.md).

Databases of schema 21 need the fix too. A schema 22 would have stopped their agents, and broken the upgrade of one node at a time. So a version now has revisions, which `install` adds beside a working agent.

**Tests.** `a_repeat_returns_its_id_although_the_owner_now_rejects_its_address`, and for revisions `a_revision_stops_neither_the_agent_nor_an_application_and_keeps_the_owners_checks`.

**Cost.** A single `ledger.pay` enters two subtransactions that write nothing. That was not measured. `pay_many` is as it was.
