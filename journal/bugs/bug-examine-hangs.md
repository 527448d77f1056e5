# examine-hangs: `recovery examine` hung if its ledger stopped

**Found by.** A reading of the fix of the same hang in `reconcile`.

**How it showed.** By reading, the command waited in silence if the ledger stopped while its blocks were read.

**Cause.** A stream of blocks reconnects for ever.

**Fix.** The command fails once the ledger has not answered for 30 s.

**Test.** None. In two attempts at a script, the command ended before it read any blocks.

**Cost, and what remains.** After a longer outage the command must be run again.
