# vops-2: a second move counted as a restore

**How it showed.** An outside check of the fix of [ops-5](bug-ops-5.md) moved a lone replica that could not reach the validators, and moved it again. It had lost nothing, but needed its governors' order.

**Cause.** A moved log of votes counts as incomplete until its replica has rejoined, and only a complete log could show a move.

**Fix.** At each start the log records whether the store is current, and its height. An incomplete log with that record shows a move too.

**What was rejected.** Without any such condition, a restored replica would become current by being moved: its first start sets the high-water mark to its old log's end.

**Tests.** `a_lone_replica_that_moves_twice_needs_no_order` and `a_lone_replica_that_was_restored_needs_an_order_after_a_move_too`.

**Cost.** One more sync at a start.
