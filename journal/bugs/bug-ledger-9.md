# View timeouts outlasted their cause (ledger-9)

**How it showed.** An independent review of the replica had one replica down while a Byzantine one only joined the votes to skip. After the heal, the first payment took
18 to 43 s. With nobody Byzantine, after a minute of links that lost two frames in three, it took up to 12 s.

**Cause.** A view that failed for want of a quorum counted as a slow one, so the timeout grew to its ceiling of 30 s, and every view got all of it.

**Fix.** A view gets the whole timeout only while it has a reason: its block is over 16 KiB, the leader has voted and the block is still on its way, or the block is
notarized and waits for the disk. Any other view ends after at most 2 s and three round trips, and counts for no more than that. A plain lower ceiling would have broken narrow links.

**Tests.** `view_timeouts_that_grew_on_bad_links_do_not_outlast_the_healing` and `view_timeouts_that_grew_during_an_outage_do_not_outlast_it` in the node's `nemesis` tests.

**A remainder that the simulation found.** Seed 5,000,019 of the [absences](bug-simulation-absences.md) took over ten seconds after a heal. Views that had failed after 2 s had
raised the timeout to three times that, and the first block after the heal was a large one, which got all 6.2 s and failed. A light view that fails now raises the timeout only
to what a light view may get, and that seed delivered within 5.7 s. The test is `views_that_fail_without_a_large_block_give_the_next_large_one_no_more_time_than_they_had`. On a narrow link the timeout may need one more round of views to grow.

**Cost.** A leader that needs over 2 s to build its block loses its view. No timeout under 2 s changes, so a healthy ledger is not affected. Speed was not measured.

**What remains.** While the failing views carry large blocks, the timeout can still grow, until the blocks have shrunk. The lanes that stood for 11 s after narrow links,
in a run with databases, were not examined.
