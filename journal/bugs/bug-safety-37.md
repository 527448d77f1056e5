# Holds and skips lost payments that they should have kept (safety-37, safety-38, safety-40, safety-41, safety-42)

A tester of the fix of [known-1](bug-known-1.md) found all five.

| entry | how it showed | cause | fix |
| --- | --- | --- | --- |
| safety-37 | `limits skip` gave up 500 EUR that a ready replica, 0.4 s away, still had. | A hedged read ends soon after a quorum has said "pruned". | The search waits for each replica until the deadline. `skip` also needs "pruned" from every one, unless it is told to go on without some. |
| safety-38 | `limits hold` succeeded while the reverse lane was paused, and the backup taken on that word lost a payment. | The command ended when the destination had executed the order. | It waits until the source has applied the announcement, shows the hold and has the messages. Otherwise it fails. |
| safety-40 | A hold from a pruned message was accepted, and a new disk then reported lost data. | Nothing checked the number, and state sync required every held message. | The command refuses the number. State sync takes held messages from any peer that has them, and reports no gap if none has. |
| safety-41 | One ledger's skip silently ended the other's hold. | The skip passed over the announcement, and nothing repeated it. | A ledger remembers the hold that it ordered, and answers a disclaimer with its limits and that hold. Until then the other holds all within its limit. |
| safety-42 | A forged announcement ended a hold. | A certificate was enough. | An announcement that shortens a hold waits for its sender's confirmation, and an adoption drops it. |

**Tests.** `plain/skip_beside_a_distant_copy.py` (37), `plain/hold_that_never_arrives.py` (38), the last line of `messages_of_which_no_copy_is_left_are_named_and_only_an_order_goes_on_without_them` (40),
`a_skipped_hold_is_repeated_and_nothing_is_pruned_meanwhile` (41) and `only_the_holders_own_header_ends_a_hold` (42). The older test of a hold's limit now confirms each announcement.

**Cost.** The host's snapshot has four more fields for each ledger, and a disclaimer may be answered with announcements. `hold` needs the source and a relayer. While messages are gone and a replica of their source hangs, `health`, `lanes`
and `status` take up to 5 s longer. A release that an adoption overtakes must be ordered again. Speed was not measured.

**What remains.** A hold that passes the source's limit loses its oldest messages, and only `limits held` shows that. A new disk that lacks held messages waits for a silent peer that may have them.
