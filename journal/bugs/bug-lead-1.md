# lead-1: a send that waited in a backup was debited twice

**How it showed.** The send was both `in_doubt` and a lost payment, and the runbook made 70 USD cost 140. That happened if a statement named it without `may_be_waiting`, or if its lane was closed before the reconciliation.

**Who found it.** Outside checks of restores.

**Cause.** Such a payment is never compared with the send, and nothing tied its debit to the doubt.

**Fix.** These payments have `may_be_in_doubt`. Their debit fails while an equal send is in doubt, and `resolve` asks for the number under which that was credited. Matching by sender, payee and value would need no question, but could call another send delivered.

**Tests.** `lead_1_stated_send_debited_twice.py` and `closed_before_reconciliation.py`.

**Cost and limits.** The owner must ask the destination for a number. A send that was resolved as credited before its payment was listed is no longer in doubt, and can still be debited twice.

**Since then** [a restore abandons no step](../decisions/one-history.md), and the tests that needed one to do so have gone.
