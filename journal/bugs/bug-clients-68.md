# An applied payment was `unknown` beside a captured source, for a false reason (clients-68)

**How it showed.** `a_header_from_the_end_of_time_does_not_crash_the_gateway` failed once, at a load average of 250. A copy that asked again and again saw `unknown` within two seconds, in three of three runs.

**Who found it.** A run of CI.

**Cause.** The test's header is a second one at a height that the ledger has signed. The relayer proves that fork, and the lane freezes. The bytes under a number may then be forged, and this source shows no message to compare them with.
So `unknown` is the right stage, and the test passed only if it asked before the freeze. But the reason was false: it said that too few replicas of the destination answer.

**Fix.** The reason now says that the lane is frozen, and its cause is `source`. The test stops the relayer first.
It also never reached the search for an acknowledgement, which computes with the header's time, because its ledger showed no current state. Now it does.

**Test.** `a_source_that_forks_and_shows_no_message_is_not_taken_for_a_silent_destination`. By reading, no other end-to-end test asks for one status while a freeze may be on its way.

**Cost.** None.

**What failed on the way.** At a load average of about 700, one of six runs of the mended test got `unknown`, with the reason that too few of the destination's replicas answered. We infer a timeout. The test still does not excuse that.
