# 256 expired proposals ended an epoch's agreement (agreement-6)

**How it showed.** An independent review of the agreement gave four honest validators 256 expired proposals. They ignored the next one, and every later one.

**Cause.** The list of an epoch's proposals was bounded, and nothing ever left it.

**Fix.** A full list drops the proposal that it has held longest, among those that have expired, have no prepare certificate and lack this member's prepare vote.
No lock rests on such a proposal. Dropping the one that expired first would drop an old proposal again just after a peer had offered it for the sake of its certificate.
Members with full lists may always lack something of each other's, so they offer prepared proposals first, then the one that they voted for, then those that expire last.

**Test.** `no_number_of_expired_proposals_blocks_another` in `stalled_changes`. The random schedules never fill the list.

**Cost.** While a change is being decided, members with different full lists keep exchanging expired proposals. Not measured. 256 proposals that have not expired still fill the list until one does.
