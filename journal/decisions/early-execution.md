# Executing before the last vote

**We keep four steps.** Three steps save about 3 ms of 47 on one site, and 120 to 160 ms of 620 when a ledger spans three continents. As built, they can
lose a block that was shown, and they end the naming of replicas after a fork. The other side is in [`experiments/early-execution/`](../../experiments/early-execution).

## The two orders

| | four steps (the product) | three steps |
| --- | --- | --- |
| 1 | the proposal | the same |
| 2 | votes for the block, while it is synced | the same, while it is also executed on a copy of the books |
| 3 | a sync, and votes to finalize | a sync, and votes to finalize **with header signatures** |
| 4 | execution, a sync of effects and decision, and header signatures | none: the block is shown, and its effects are synced afterwards |

The three logs stay separate. The block's sync runs beside step 2, so one sync is left between notarization and the finality proof.
The copy replaces the books at the decision, so no other part of the replica sees a block that is not final. The patch adds about 190 lines.
The bench still takes *final* at the first decision, and *applied* when a second replica has synced the effects.

**Why a quorum of early signatures is final.** The header names the block, whose digest covers its view. An honest replica releases its signature only with its synced vote to
finalize that view, or after a decision. So a quorum of signatures and a quorum of votes to skip the view would share an honest replica that cast both, which it never does.
The block is notarized and cannot be skipped, so every later block descends from it. This holds while at most f replicas are faulty or have lost their logs.

## What it gains

All runs shared a 32-core machine with other builds and networks, at load averages of 40 to 170. So within one run the orders took turns, and met the same noise.
Times are milliseconds from send to receipt.

**One site.** Two ledgers with the main job's load on each, four validators and no attack, in turns of 0.4 s. A cell is the p50, and the p99 of the median turn.

| | a fairly quiet minute | a busy minute |
| --- | --- | --- |
| four steps | 46.9, 68.0 | 90, 128 |
| executing early, and nothing else | 47.5, 67.8 | 99, 147 |
| signing early too | 45.9, 67.6 | 87, 133 |
| syncing the effects late too (three steps) | **44.2, 65.7** | 89, 130 |

In three alternating pairs of runs, the replicas took 105, 98 and 99 ms of CPU a round with four steps, and 101, 113 and 130 with three. The three-step runs also
made up to 5% more blocks. Each speculation copies the pages of accounts that it touches, which we suspect but did not profile.

**Across regions, on simulated time.** From a proposal until each replica shows the block, with the layouts of `spread-ledgers.toml`. Each figure is about 20 ms above the links' delays alone.

| replicas, leader first | four steps | three steps |
| --- | --- | --- |
| west, middle, east, west | 183, 142, 212, 183 | **100**, 141, 211, **100** |
| middle, east, west, middle | 183, 182, 142, 183 | **99**, 180, 141, **99** |
| east, west, middle, east | 342, 292, 262, 342 | **180**, 290, 260, **180** |

The gain is a whole round trip in the region that has two replicas, and nothing in the other two.

**Across regions, on real processes.** Three of those ledgers, seven validators and 1,500 messages a second, in turns of 3 s for 96 s:

| | p50 | p99 of the best turn | of the median turn | of all turns |
| --- | --- | --- | --- | --- |
| four steps | 617 | 626 | 697 | 1,326 |
| three steps | **460** | **493** | **573** | 1,108 |

The last column measures the neighbours. Without them, both orders are within the 800 ms that `spread-ledgers.toml` asks for, at this size and under whichever leaders this run had.
Three alternating pairs of separate runs gave a p50 of 799, 1,190 and 1,992 against 689, 596 and 621.

**At full size we learnt nothing about latency.** We played shortened copies of `main-job.toml`, `spread-ledgers.toml` and `three-continents.toml` with both orders
([every run](../../experiments/early-execution/runs.csv)). Every audit was clean, but nearly every run was starved of processors: with four steps alone, the p50 of `spread-ledgers.toml` ranged from 0.9 to 12 s.
In `three-continents.toml` each ledger is on one site, so we expect the same 3 ms there.

## What it costs, and what the patch lacks

With four steps, each honest signer of a finality proof has the decision on its disk. With three, it has only the block and its own vote, and a decision may exist nowhere.
The rules for restarting rest on that decision. Two new tests in `replica/tests/ledger/validators.rs` pass with four steps, and fail with the early signature, whenever the effects are synced:

1. **A ledger stops after a power loss.** One replica learns a decision and shows the block, and the validators certify it. All lose power, and that one stays down. The others have signed the block but
   not committed it, so they take themselves for restored from a backup, and wait. This is within what a ledger must tolerate. A starting replica would have to commit its kept blocks on a validator's finality proof.
2. **A shown block is lost in a restore.** Three replicas come back from a backup, and the fourth is intact and has signed the block. The three skip its view and finalize another block at its height.
   The operations guide promises otherwise, and the outside checker plays this. The fourth would have to offer its notarization, and the others approve only descendants of it until they see a later one.
   That is a locking rule of our own beside the engine's. With the late sync, the existing test of this promise fails too.

Three more things are missing:

3. **A fork could name no replica.** An honest replica signs a block that is then skipped, and another at its height: 9 times in 200 seeds of the simulation. With two liars of four, both can become finality proofs,
   and today's rule would name the honest one. With the view in the header, evidence could name those who signed twice in one view, but liars choose their views. So this cannot be repaired, only stated.
   It changes the rule in `proof/src/evidence/`, the Python client, the checker, the audit and the vectors.
4. **A replica could show less after a restart than before**, since it shows a block before its commit is synced. It would have to wait for a block of its new life.
5. **The simulation does not check the new rule.** The patch only relaxes the referee's two checks on header signatures. Seeds 0 to 199 then showed no fork and no lost message.
   No bug is planted for a signature that leaves before the vote or its sync, and no story has a faulty replica assemble a proof that honest ones never see.

## The choice

The main job matters most, and there the gain is 2 or 3 ms for what looks like more CPU. The price is a second locking protocol and weaker evidence.
If ledgers that span continents come to matter most, start from "signing early": it saves the same round trip, and needs no change to the store and no answer to item 4.

## Wrong guesses

- We expected executing early to be a safe gain by itself. It gained nothing, and lost in the busy minute.
- We expected every replica to save one trip. Only those in the region with two replicas gain, and they gain two.
- One seed of the 200 failed, and we blamed the patch. The bug was the product's: a disk error in the executor was reported as the committer's end. Commit 914f3be fixes it.
