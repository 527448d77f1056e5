# Bugs that were found, and how

| bug | found by | fix |
| --- | --- | --- |
| A leader that gave two replicas one block and the third another halted its ledger for good. The two executed the block and forgot it, so they did not answer when asked for it; with two signatures it had no finality proof, so catching up could not fetch it either | the first run of the `equivocate` replica, within a second or two | a block that is asked for is served from the store |
| A recovery applied again every true message after the first forgery, and so minted their value twice | working out what to show the governors | an adoption lists the displaced runs ([recovery.md](recovery.md)) |
| Forged messages acknowledged the true ones that they displaced, so the source could prune those ten minutes later, and a recovery would then wait for them for ever | reading the pruning rule beside the recovery's | a disputed ledger keeps everything a day longer |
| A replica answered the second half of a conflict with "already applied", unread | reading the door against the rule that whoever sees a conflict makes evidence | a certificate that clashes with a known one is checked, however stale |
| A lying replica could alter the bodies in an old block that a relayer fetched as an exhibit, since a block's digest covers them only through their proofs | writing the comparison of applied and sent messages | the client checks each delivery's proof |
| One member's invalid approval in a proposal's file made the whole quorum's fail, and no error said whose | writing `committee approve` | each approver drops the invalid ones |
