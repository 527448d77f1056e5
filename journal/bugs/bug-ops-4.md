# ops-4: a second restore barred the statements about the first

**How it showed.** In an outside check of the operator's tools, a ledger was restored from a backup that was made between `limits skip` and the statements. Repeating those failed with "is in the backup". For good, a payee lacked 500 EUR and a payer kept 70.

**Cause.** Each restore overwrote the record of where the lanes stood in the backup.

**Fix.** A restore keeps what the one before it lost and skipped, and an order may name that too. The lists of debited and claimed transfers already outlived a restore, so none is mended twice. The commands sign nothing if a statement fits two restores, or since [uops-2](bug-uops-2.md) if any line does.

**Test.** `a_second_restore_does_not_bar_the_first_ones_statements`.

**Cost.** About 50 bytes of state for each restore and peer.

**Left.** What an earlier release overwrote is not recovered. A skip records no era, so an earlier restore's skipped payments can be named only under the era that its backup had adopted.
