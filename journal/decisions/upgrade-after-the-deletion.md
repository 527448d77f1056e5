# Upgrading data that holds a restore

## The problem

An upgrade takes a ledger's newest snapshot as it is, and executes the later blocks again. Earlier releases could restore a ledger without some of its blocks, and the code that executed such a restore is gone. Three of the saved networks have a restore after their last snapshot: those of `488b43de` and `5a7d5a61` called `eventful`, and that of `2fe935e7` called `busy`.

## The blocks of a restore

| option | result |
| --- | --- |
| Keep their execution for the upgrade alone | Rejected. It is the procedure that was to be deleted, and every later change of execution would have to keep it exact. |
| Take the stored headers on trust | Impossible. A header commits to outcomes, and has no balances. |
| **Refuse, change nothing, and ask for a snapshot from the earlier release** | Chosen. It takes 40 idle minutes, or about fifty notices. |

Each of the three networks is tested twice: as it was saved, which must be refused unchanged, and after its own release has taken the snapshots, which must pass every earlier assertion.

A backup cannot take a snapshot. One from between a restore and the next snapshot therefore gives no balances any more, and `restore` says so. Its receipts can still fill a gap.

## The other blocks of earlier releases

The plan was that execution never asks which release wrote a block. That deleted 88 lines, in eleven files. It also refused two more saved networks, which have no restore at all, and a backup of one of them for good. Any network of `488b43de` or `5a7d5a61` whose agent had paid in its last ten minutes would have needed a second stop.

So that change was taken back, and the flag stays. It can go once no backup of those two releases needs to open.

## What the first draft missed

- **The snapshot's version stayed at 10.** The version is how a replica learns that the blocks before a snapshot are not for it to execute. A replica with an empty store would have fetched a restore's blocks, and computed another state. No restored ledger's snapshot of `2fe935e7` could have been read either, since it ends with a field that has gone. It is now 11.
- **A peer's blocks can be part of a restore too.** Under `488b43de` the announcement of a restore decided which later messages count as repeats. No header shows that, so comparing headers would have passed, and a later payment could have been taken for a repeat.

**A wrong guess.** It seemed safest to refuse a restored ledger whose announcement no peer had acknowledged. That refused the saved network of `2fe935e7`, whose restore had ended long before: the lane to its newcomer has always been paused, and still holds the announcement. The check went. A test now adopts such a restore after the upgrade, and only an announcement without a stamp must have arrived.

## Rules 1

A ledger under rules 1 declines new transactions, and an agent takes no send. That is a rule of admission, so the stored blocks keep their results. The tests of the switch edit a new network's files to get one under rules 1, and send announcements where they paid. Payments that are in flight under rules 1 come from the saved networks.
