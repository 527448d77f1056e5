# store-9: under load the scrubber never ended a pass

**How it showed.** An outside check of the stores sent 2 MB a second, and flipped a bit of a small file. The scrubber never reported it.

**Cause.** The scrubber listed the files anew at each step, and blocks come first by name. It read 1 MiB a second, and so never got past blocks that were written faster.

**Fix.** A pass covers the files that existed when it began.

**Test.** `files_that_are_written_during_a_pass_of_the_scrubber_wait_for_the_next`.

**Cost.** None. Under such a load, a file may still be pruned before a pass reaches it.
