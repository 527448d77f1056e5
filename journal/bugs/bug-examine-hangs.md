# examine-hangs: `recovery examine` hung if its ledger stopped

**Found by.** A reading of the fix of the same hang in `reconcile`.

**How it showed.** The command waited in silence if the ledger stopped while its blocks were read.

**Cause.** A stream of blocks reconnects for ever.

**Fix.** The command fails once the ledger has not answered for 30 s.

**Test.** `examine_ends_if_its_ledger_stops_while_it_reads`.

**Cost, and what remains.** After a longer outage the command must be run again.
