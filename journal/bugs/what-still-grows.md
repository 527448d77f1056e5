# What still grows without a bound, and why (open)

Each fix below was designed against the code and then rejected. None was built.

## A database's refused messages

The [quota](bug-known-18.md) deletes the rows of refused messages. Their bodies stay in the record of their step, until the owner prunes. The test is `refused_notices_fill_no_database`.

Deleting those records [once broke a restore](bug-database-49.md). That kind of restore has gone, but a succession now reads the same records.

| fix | why not |
| --- | --- |
| Delete the released record of each step that is over the quota | The record also proves the step's accepted payments, of every lane. |
| Delete it only if the step accepted nothing | It would pass the test, whose ledger is otherwise idle, and bound nothing: one accepted message keeps a whole record, and a busy ledger has one in every step. A succession also needs the peer's deliveries without a gap (`shows_later_payments`), so one missing record would make it doubt all that lane's later payments. |
| Over the quota, prune all released blocks, as a reference ledger does | It leaves no gap, but any user of another ledger could then erase the proofs that the owner meant to keep. |
| Cut the refused messages out of a delivery, and keep their leaves | This is the fix to try. A delivery's proof is checked against its bodies, so it needs a new form of delivery in the record, in the excerpt of a block, and in a succession's reading. |

Even that would not protect a disk by itself, since a notice to an account that exists costs its sender no more. What bounds both is the lane's budget, with regular pruning.

## The default of an agent's `keep_bytes`

It is a share of the agent's own disk, and at most 8 GiB. So an agent on a small disk releases history for which its database has room, and one on a large disk can hold more than a small database has.
The test is `an_agents_own_disk_does_not_decide_how_much_history_its_database_keeps`.

| fix | why not |
| --- | --- |
| Ask the database | PostgreSQL has no function for free space. A superuser could run `df` through `COPY`, but the agent's role must never have that right, and hosted servers give it to nobody. |
| A share of the database's present size | A new database would keep almost nothing, and the history would count towards its own limit. |
| A constant | It is wrong for one of the two cases, whatever its value. A lower one gives up history that a peer's succession has today. |

## A Byzantine replica's undecided blocks

With one of four replicas down, a Byzantine one can approve every block and finalize none. That is one fault more than the ledger tolerates, so it stands. The blocks' items are [bounded](bug-ledger-3.md), but empty blocks go on at about 40 a second.
The test is `a_replica_holds_a_bounded_number_of_undecided_blocks`.

| fix | why not |
| --- | --- |
| Propose nothing beyond some depth | Finalize votes are not sent again, so only a new proposal can decide the branch. The ledger would stand for good after the faults have ended. |
| Propose ever more slowly | The branch still grows, and the ledger returns late by the longest pause. |
| Propose the newest block again, in place of a child | A block names its view, so voting, the decision's check and catch-up would all change. And it bounds only our part: the consensus engine keeps every view since its last finalization, whether it had a block or not. |
