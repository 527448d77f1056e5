# Consistency proofs after pruning

## The problem

A validator signs a checkpoint only with proof that each lane extends what it signed last. Sources pruned the nodes for
that proof with their messages, after ten minutes. A validator that was away for longer could never return, so it had an
exception, `Lineage::Pruned`: if a quorum of the replicas said "pruned", it signed with no proof. Three keys of one ledger
could so lead a validator onto a second branch, and its own two votes were then valid evidence against it. A further
guard, "not if it has proved a fork", lived in the process's shell, and the simulation lacked it.

## The options

Sizes are arithmetic for one ledger at the target: 5 lanes of 667 messages a second, 13 checkpoints a second, so about 51
messages for each lane and checkpoint.

| option | bytes for each message | for a week | why not |
| --- | --- | --- | --- |
| Keep only the trail's proofs | 0 | 0.3 GB | A captured source can extend its trail while it rewrites a lane |
| Keep every leaf's hash | 32 | 65 GB | Size |
| Keep the nodes above each page of 64 | 1 | 2 GB | Checkpoints end inside pages |
| **Keep the largest subtrees between the ends of blocks** | **3.6** | **7.3 GB**, and the trail | Chosen |

A proof between two checkpoints uses only nodes whose parent crosses the end of one of them. So it never looks inside a
perfect subtree that lies within one block's messages. The store notes where blocks end (64 bits a page), and when it
prunes a segment it writes those subtrees' roots to files of at most 1,024 pages. The nodes above them are hashed again
for each proof, which touches a few files. A test counts the bytes for each message: 33 with one message to a block,
3.6 with 51, and 0.8 with 501. The time of a proof from a week-old archive was not measured.

A replica that restores from a snapshot holds nothing from before it. If all four did so in turn, no proof would be left,
so a restored replica fetches the archive from its peers, newest first, and checks that each piece hashes to the tree that
it already has. A Byzantine peer can supply true subtrees that are too large. That replica then lacks some proofs, and
validators ask another.

## Beyond the week

The validator abstains on that source, logs it, and sets `tidewater_validator_abstaining`. Only two signatures of one
era and epoch can name a key, so it needs no proof across a change of epoch or era, and it returns with the next one. Its
operator can also remove its log, which makes it a validator with an empty disk.

## What went

`Lineage`, the validator's table of known forks and its guard, the rule that "pruned" takes a quorum of the replicas, and
the exception in the protocol's argument that no honest validator is named.

## A wrong guess

The first test of expiry found a proof after the archive was gone. A short lane's pages all stay in memory, so the tests
restart the store before they ask.

A test on four replicas then found a real fault. A restored replica whose lane had no full page on disk looked for one
when a proof needed the archive, and took its store for damaged.

## Later: a bound while a committee sits

The archive was pruned only at a change of committee, so it grew for as long as one sat.

| option | why not |
| --- | --- |
| Let old votes cease to be evidence, and sign without a proof | It weakens accountability |
| Renew the epoch by a timer | An agreement and a handover of every ledger, only to free a disk |
| Prune below the oldest checkpoint that any validator reports | One absent or lying validator holds everything |
| **Keep a week, and for each absent validator its reported checkpoint and the day after its last answer** | Chosen |

A validator that returns with a copy of its log that is more than a week old now abstains. Safety does not depend on what is kept.

## Later: the same bound for an agent

An agent released only a prefix of each lane's leaves, so one absent validator held every later leaf: 32 bytes a message, or 9 GB a day at 3,333 messages a second.
A sealer's store grew by that much, and a database's owner could not prune it.

| option | why not |
| --- | --- |
| Hold an absent validator's leaves for a month at most | It would then abstain until the next epoch, and enough such validators [stop the lanes](../bugs/bug-stall-1.md) |
| Copy the pages that it needs to another log | The day after its last answer is gigabytes, which steps would have to carry |
| **Release the ranges between the pages that it needs** | Chosen |

The proofs from a range of sizes read that range's pages, and one more page for each doubling of the lane. The size of a handover that awaits its certificate is held too, since a returning validator's proof ends there.
`released_ranges` is optional for a connector, and one that ignores it keeps what it kept before. The test is `absent_validators_hold_few_pages_and_can_return_at_any_time`.
