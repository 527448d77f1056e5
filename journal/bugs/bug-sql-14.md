# sql-14: a quiet database that had lost its machine could not be recovered

**How it showed.** An outside check of the PostgreSQL connector restored a database whose backup lacked only idle steps, and whose `last_signed` was gone. `recovery order` got "Connection refused".
The only way on was a false word that the store was current, which forked and froze the ledger.

**Cause.** An agent that waited for the word ended its session, and so served nothing. Nor was there a lost header on which an order could rest.

**Fix.** The restore check itself now knows that the header and the word are missing. The agent keeps serving, signs the statement of a loss as [a restored replica does](bug-ops-5.md), and goes on by the word or by a recovery that begins a later era.
It holds the lease and the address meanwhile, so an agent that can sign fences it.

**Tests.** `testing/regressions/sql/sql_14_no_recovery_without_last_signed.py`, and `an_agent_that_cannot_tell_what_was_signed_gives_way_to_one_that_can`.

**Cost.** An agent that returns beside such a standby starts half a second later.
