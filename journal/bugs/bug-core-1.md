# A stranger read a private ledger's claims and used nonces from its refusals (core-1, api-5, api-4)

**How it showed.** Outside checks of the core and of the clients each submitted unsigned pay-outs. The error changed at the total of the open claims, so about forty calls gave each claim to the cent. The check of the clients also signed transactions for others' accounts with a key of its own. A restored ledger answered used and unused nonces differently.

**Cause.** An order was compared with the state before its signatures were checked. After a restore, a nonce was looked up before the key was compared.

**Fix.** Both kinds of limit order have their signatures checked first. That is before the order's number too, since "executed" would confirm a guess at a past order. On a restored ledger, a key that is not the account's gets "cannot tell" for every nonce of another era. No block executes differently, since only the reason for a refusal changes.

**Tests.** `the_answer_to_an_unsigned_order_does_not_depend_on_the_state`, `a_strangers_key_gets_one_answer_for_used_and_unused_nonces`, and on real processes `core_1_*.py`, `api_5_*.py` and `api_4_*.py`. Two older tests asked about an executed order without its signatures, and now sign it.

**Cost.** A repeated order costs its signature checks. After a ledger's governors have changed, only the new ones' signatures learn whether an earlier order was executed.
