# A sealer stops for good at a block whose bloom lacks its logs

**How it showed.** A check with a proxy that gave each block a `logsBloom` of zeros. No receipt came, and the sealer called its node incomplete.

**Cause.** The bloom decided whether a block's receipts were read, also after the count of events had shown that some were missing.

**Fix.** After a missing event, the sealer reads the receipts of every block, through the next 1,024.

**Cost.** More requests for that long, also to a node that has only lost a log. With wrong blooms, one read in 1,024 blocks fails and is repeated.

**Test.** `a_sealer_reads_a_block_whose_bloom_lacks_its_logs`.
