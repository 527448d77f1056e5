# Who decides on the next committee

**Summary.** The validators decide on their successor among themselves, by a single-shot Byzantine agreement with locks. At first
one ledger ordered the proposals, and three of its keys could then seat any committee. The agreement sends nothing until a change
is proposed.

The rules are in `docs/protocol.md`, section 6. Timings here are from one machine with a load average of 150 to 220, and say nothing about latency.

## The problem

At `aace26a` one ledger ordered the proposals. Only that ledger checked the operators' approvals: a validator signed any `next` in a
final header, and the other ledgers copied the handover. A review showed on real processes that three replica keys could seat a
committee of one, have all 40 validators erase their keys, and mint on any lane.

## Options

| option | why not |
| --- | --- |
| Keep the ordering ledger, and have validators check the approvals | It could no longer invent a committee, but could still block every change, or finalize two approved rivals on two branches. |
| Let each operator approve only once in an epoch | A split of 14 against 13, with 13 silent, could never be resolved. |
| Let a majority of ledgers order | With two ledgers there is no majority without both, and ledgers stop being independent. |
| Run the ledgers' consensus engine among the validators | It would run all the time, for a decision that is needed a few times a year. |
| **Single-shot agreement with locks** | Chosen. It sends nothing until something is proposed, and its result proves itself to any ledger. |

These were reasoned about, and only the last was built.

## Choices within it

- **Members exchange their whole state.** A report holds the latest prepare vote, the latest commit vote and the highest prepare certificate
  for each proposal. So nothing needs retransmitting or ordering, and one file holds all that a member must remember.
- **A proposal without a rival needs no leader and no timeout.** That is the usual case, and a silent leader costs it nothing. With rivals and 13
  silent leaders in a row, the attempts add up to 65 s. Traffic does not wait for a decision.
- **Only a commit vote locks.** Locking on any certificate that is seen is simpler, but liars could then reveal a hidden certificate in each honest
  leader's attempt, and spoil it.
- **The state lies beside the vote key**, and not in the data folder. A validator that has lost its data must not forget its lock, its
  trust anchor or its deadline, and a key is useless without its folder anyway.
- **Addresses left the committee.** Nothing signed them in a handover, so only the ordering ledger's could be believed. They now travel in
  genesis, proposals and recoveries, where a quorum signs them.

## What was deleted

The `ordering` field; `Succession`; the copying of one ledger's handovers by the others; the list of approved addresses in the vote
streams; and the waits of newcomers and of a shrinking committee for a certified handover. Those waits kept all epochs on one branch of a forked
source. A fork now freezes its source, so that promise holds only within an epoch.

## Wrong guesses

- A validator that had learnt the decision from its peers signed the new epoch's checkpoints before it had read the source's handover, and
  could then never sign that handover. With exactly 27 running, the lane stopped. Seed 55 of the simulation found it. Knowing the committee is not enough: the
  source's handovers are read first.
- The first version timed out after 2 s even with one proposal, dialled all peers at once and polled each five times a second. With 40 validators, 13 of
  them silent, a captured ledger, and about 4.5 cores to be had, it took about 25 s to decide, and the lanes stood still for 17 to 19 s (two runs).
  Dials are now spread, and a peer is polled less often the slower it answers. In one run after that, at a load average of 115 and so not a fair comparison,
  the rotation took 6 s and the slowest message 1.8 s.

## What was run

A seeded test plays two rivals against crashes, lost reports and f liars who see every vote, with 4, 7 and 40 members. It fails if a second
proposal ever becomes decidable. With the lock rule removed, it failed at all three sizes within two seeds. With votes forgotten at a restart, it failed with 4 and 7 members.
With timeouts removed it passed, because the liars' votes completed a quorum, so a case with an even split and silent liars was added.
