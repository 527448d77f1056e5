# store-7: the scrubber and `backup` passed a zeroed sector

**How it showed.** An outside check of the store zeroed a sector of a lane's offsets. The scrubber passed it, and `backup` said "verified". The ledger that was restored from that backup stopped, and a debited payment never arrived.

**Cause.** Offsets have no checksums, and the scrubber accepted any that led to a valid frame. Zero always does.

**Fix.** The scrubber also looks up each kept page as a reader does, which checks the page's number. It looks up the page after a file's last offset too, which shows a file that was cut short.
`backup` runs the same scrubber, and [finds every kept page](bug-store-2.md).

**Test.** `the_scrubber_finds_offsets_that_are_zeroed_or_cut_short`.

**Cost.** A pass reads each page's header once more.
