# A command did not keep a revision that only the validators could show it

**Found by** CI.

**How it showed.** `one_ledgers_word_does_not_make_a_fork_of_what_retired_keys_have_signed` waited 180 s for a `balance` that succeeds and leaves the file of revisions. That looked like a stalled ledger, and was none. A script with the same steps failed in 5 of 20 runs: `balance` answered rightly, and wrote no file.
Without that file each command searches again, and `verify` and `evidence verify` do not say that a proof rests on a retired key.

**Cause.** A command saved its revisions after `discover` and before its work. `discover` ends 250 ms after half of the ledgers have answered. A search for revisions asks the validators only after 300 ms, and while no relayer runs, only they have the change that endorses the revision. So the search ended during the work. The test passed whenever one command's `discover` was slow enough.

**Fix.** A command also saves its revisions after its work, whether or not that succeeds. The first save stays, for commands that run until they are killed.

**Test.** `a_command_keeps_a_revision_that_only_the_validators_could_show_it`. The test that failed is unchanged.

**Cost.** Each command reads the file once more.
