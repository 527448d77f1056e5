# A handover can be signed late

## The problem

At `68bfe55` an honest source's lanes could stop for good within the fault model. One validator is down during a change of committee. The Byzantine
validators complete the handover's certificate in private. One faulty replica shows it to that validator while two honest replicas are slow. The validator
takes the handover for certified, signs the next epoch, and may then never sign the handover, which needs its vote.

Two things had to be true for this. With fewer than a quorum of replies, one replica's word was believed. And a validator's ability to sign a handover
depended on what it was told about that handover.

## Options

| option | result |
| --- | --- |
| Believe "certified" only from f + 1 replicas | Kept, because erasing a key needs it anyway. Alone, it leaves the lane's life to one filter in the client library, which every new connector would have to get right. |
| Sign nothing in an epoch until the handover before it is final on the source | Not built. It rests on the same filter, and adds a round through the source to every change. |
| Sign every handover first, certified or not | Not built. A validator whose proofs were pruned, or that signed a losing branch, could then never enter the next epoch. |
| Remember the last checkpoint signed in each epoch, and judge a late handover against it | Kept. No answer of any replica can now take away the ability to sign. |

The signing history remembers 16 epochs, in the space that held 16 handovers. A roster ends four epochs after the oldest handover that is not final, and
nothing beyond the roster is signed. So an epoch whose handover is awaited is not forgotten, and an assertion at compile time ties the two numbers.

## Wrong guesses

- We thought that counting f + 1 was the whole fix to the client. But it stopped waiting 100 ms after two replies. A faulty replica and one near honest
  replica could answer first every time, and hide a handover from a validator for as long as the other two were far. It now waits for a quorum's replies.
- The first version decoded a lone replica's certificates and then dropped them. The cost counted against the honest ledger's rate limit.

## What was run

- `a_validator_that_one_replica_shows_a_private_certificate_still_signs_the_handover` plays the attack on real processes. The two honest replicas are out
  of the validator's reach, where the finding had them slow. Against the binary of `68bfe55` the test gave up after waiting 180 s for the lane to recover. It passes now.
- In the simulation's storms with a change of committee, the corrupt validators now withhold their votes on handovers, and a traitor replica shows
  validators the private certificate. The simulated validators believe one replica, which is less careful than the product, so the signing rule is tested alone.
  Seeds 0 to 299 showed a private certificate 412 times, and all passed. With late handovers switched off, three failed: 104, 197 and 296.
  `plant-bugs` keeps that switch.

## What was deleted

The rule that the handover comes first (`Declined::HandoverFirst`), the exception for too few replies, and the validators' submitting of every handover again
to learn whether the source held it. The sizes are in [own-chain.md](own-chain.md).

## Limits

A log that `68bfe55` wrote may lack the last checkpoint of an earlier epoch. A validator that starts from one can sign that epoch's handover without a consistency proof,
which could name it only if the source has forked.
