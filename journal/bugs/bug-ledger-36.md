# A damaged certificate of a snapshot condemned the whole store (ledger-36)

**How it showed.** A tester of the fix of ledger-5 found that one flipped bit in a `certificate-*` file made the scrubber call the store corrupt. The replica then set all its data aside, and fetched it again.

**Cause.** The scrubber treated that file like those that cannot be replaced, although a start ignores one that it cannot read, and collects the signatures again.

**Fix.** The scrubber writes the file again from the certificate in memory. If there is none, the replica is already collecting it.

**Test.** `a_damaged_certificate_of_a_snapshot_is_written_again_and_condemns_nothing`, which failed without the fix.

**Cost.** None that we know of.
