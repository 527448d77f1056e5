# clients-43: `up` did not resume while one replica of four could not start

**How it showed.** One replica had lost its key, and another was slow to start. After two seconds `up` stopped every node of every ledger. A tester who attacked the resumption of `up` found it.

**Cause.** The third exit of any replica was fatal, although `up` waits only for a quorum.

**Fix.** `up` gives up only when more than f of one ledger's replicas have exited three times each. An agent or a database, of which a ledger has one, is still fatal at its third exit.

**Test.** `up_with_a_broken_replica.py`.

**Cost.** If one replica cannot start and another hangs for good, `up` waits, and reports each exit.
