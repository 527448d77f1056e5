# A transaction that was called invalid stays invalid

**Problem.** A replica calls a late transaction invalid if its account, destination or asset is unknown. Once that was added, a block could take it, fail it for its deadline, and use its nonce. `invalid_then_in_a_block.py` showed it with a join.

**Options.** Never calling it invalid leaves the sender of a mistyped name without an answer for ever. Failing it in a block at once uses a nonce for a typing error, and an unknown account has no nonce to use.

**Decision.** A late transaction is invalid if anything that it names was added after its deadline. That is exact: a replica called it invalid only in a state after the deadline that lacked the thing, and block time never goes back.
Handovers and recoveries already have their times. An opened account takes eight more bytes. Its entry in a snapshot has a new tag, so older snapshots decode unchanged, and their accounts count as opened at time 0.
