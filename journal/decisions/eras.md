# Eras: one recovery for a guilty committee, a fork, a restored backup and a missed handover

**Summary.** One mechanism, the governance recovery, covers a guilty committee, a fork, a restored backup and a missed handover.
It starts a new era for one source, after a public delay, and each destination follows it only when its own governors adopt it.
Nothing in one era conflicts with anything in another.

**The problem.** At `aace26a` governors could forge. Two of a source seated a committee of one key at once, after which offline proofs of anything
verified. Two of a destination could list true messages as displaced, and have them minted again. Both were found by attacking the release binary. A recovery was also a
handover (a "decree"), so it had to fit into the numbering of epochs and heights of whichever branch had lost. That took special rules in the signer, the list of
committees, the aggregator, the relayer and the replica's API, and the runbook still said "decree once more for each such epoch".
The options below were reasoned about, not measured, except where a test is named.

## What separates the time before a recovery from the time after it

| option | why not, or why |
| --- | --- |
| The height of the last decree (as before) | A restored ledger's heights fall, and validators had to wait until the chosen branch outgrew the other. |
| A new epoch | Epochs number the network's one chain of committees. One ledger's recovery must not use one up, and usually keeps the sitting committee. |
| **An era for each source** | Chosen. It costs 8 bytes in a checkpoint, and 4 + 8 for each ledger for `adopted`. Nothing in one era conflicts with anything in another, so one comparison replaces all the special rules. |

The price is that every "is this newer?" on a source's heights became a comparison of (era, height): in the checkpoint stream, the validator's broadcast,
certificate forwarding, the relayer and the explorer's cache. The alternative, making a restored ledger run empty blocks until it passes its lost height, takes as long as the history that was lost.

`adopted` exists because a count of applied messages means nothing without its era. After a restore the destination's old count covers numbers that the source is about to use
for new messages, and would let it prune them undelivered.

## The delay

An order waits for a day unless evidence has frozen the source, or it comes with a finality proof that the ledger has not reached. No block can hold the proof of a
header that descends from it, so such a proof exists only where history was lost. The order alone proves nothing offline: a proof needs a header of the new era too, which honest replicas
sign only after the delay. A later order restarts the delay, or governors could show a harmless order for a day and swap it at the end. A handover does not cancel a pending order, or a guilty committee could
block its own replacement by rotating. There is no separate cancellation: an order that names the sitting committee serves.

## Replay

| option | why not, or why |
| --- | --- |
| Governors list the displaced ranges (as before) | It rests on their word. |
| Never move the cursor back | Safe, but each displaced payment is lost, and a forger who runs a million ahead takes the next million too. |
| Keep every applied leaf | 32 bytes a message for ever: 55 GB a day over the network at 20,000 a second. |
| **Keep the head of the applied tree, and have the adoption prove the leaves that it goes back over** | Chosen. 40 bytes a lane, and the leaves are listed only when they are needed. |

The light client needs only the head, not the frontier: each delivery's range proof brings the frontier along. The walk that verifies a delivery ends on the frontier after its last message,
so no message is hashed twice unless a delivery overlaps the cursor or a block stops short of its end.

Three details close ways round it. The lane resumes from a proved beginning of the source's lane, or a first adoption could install a false head against which a second "proves" anything.
The reopened leaves are kept in a set for good, and not dropped as the cursor passes, or a second forgery at the same number would hide a true message from a second adoption. And governors
sign the number at which the lane resumes, or anyone could reuse their signatures to resume later and lose the displaced messages.

**What it did not do**, until [adoption-in-pages.md](adoption-in-pages.md). An adoption must fit in a block, so it lists at most 50,000 leaves (1.6 MB). Displaced messages before those are never applied, and the command says so. Governors can still
choose to resume later than they should: that loses messages on their own ledger, and repeats none.

## Wrong guesses

- That the relayer needed no notice of a recovery once handovers were keyed by era. Its test showed it offering the losing branch's handovers until it heard the destination's new era.
- That a ledger could drop the handovers of its earlier eras. Proofs of messages from those eras need them.
- That the frontier check in the light client was enough. The replica's admission still answered "taken" to a delivery that diverged, which a real-process test showed.
- That a ledger which missed a handover could simply start. It first waits for its old committee to confirm its data, and that committee is gone, so its operators must waive the check.
- That the simulation's rule "a released vote is remembered" held as it was. Seeds 1000006 and 1000015 crashed a validator after it had journalled a vote of the new era, which rightly
  replaces the old history. The rule now accepts a journal that is in a later era.

## What was deleted

`Authority` and decreed handovers; `displaced` and `settled` ranges; the `recovered` height in terms and convictions; in the list of committees, the decree that truncates another branch; in the
signer, the exception for overruled votes; in the voter, the guess that a conflict in a new epoch means a decree; in the relayer, the decree that displaces handovers; and the paragraph of the runbook on repeating decrees.
