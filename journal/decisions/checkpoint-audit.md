# Each destination checks what it has accepted

**The problem.** A false certificate over true messages changes no state. Only a relayer compared it with its source's header, and only while its block was kept ([known-25](../bugs/bug-known-25.md)).

**The floor** is one hash for each accepted certificate, and one question to each active source within its retention. The figures here are calculated, for 128 ledgers of four replicas that each accept 500 certificates of 5 KB a second.

| choice | options | result |
| --- | --- | --- |
| How often | Every 30 s: 2,170 connections a second in all. Every 200 s: 325. | 200 s, or a third of a shorter retention. Relayers remain the quick way. |
| Where a certificate waits | In memory: 500 MB for each replica. In a log of its own: 2.5 MB a second. In its block: nothing. | In its block, with about 100 bytes in memory. Only what one round leaves open is copied to a file. |
| How a source answers | From its disk: thousands of headers for each of 508 callers. From its last 16,384 digests: 1.2 MB. | From memory. After a restart the callers ask its other replicas, and then for single headers. |
| Checkpoints of rules 1 | A signed header for each: 7,200 signature checks a second in a network of six ledgers. A quorum's lists of digests: three calls a round. | The lists. A quorum that would lie in them could sign the header too. |

An agent now stores every step that has a certificate, and no longer only those with a message, since a lone acknowledgement was in no kept record.

**Attacks on paper.**

- A leader pads its blocks with invalid certificates, to fill a source's room and stop its lane. Only those that caused an event or have verified take room. After a restart the node does not know which those were, so the ones that it finds again take none.
- A source answers slowly, to hold up the checks of the others. Each source has its own round.
- A node is restarted more often than the period. What it finds again is as old as its checkpoint.
- A Byzantine replica of the source says "pruned". That needs f + 1.

**What failed.** A test of a forked source ran for over 200 s on a busy machine. Its destination then disputed the first branch's certificate before the relayer had shown the fork, which is right. The tests that are about relayers now keep the destination from reaching the source.

**The cost.** A ledger's replicas must now reach those of its sources, or that lane waits after 4,096 checkpoints.

**What remains.** A false certificate that outlasts its source's headers is reported and cannot be refuted. An agent keeps only its last 2,048 idle headers, so that can be soon for a forgery at such a height.
The audit's evidence is a dispute, which freezes the lane. Naming the signers still needs a true certificate, which relayers look for. The simulation does not run the audit.

**Tests.** `a_destination_keeps_a_false_certificate_until_it_can_ask_the_source_and_needs_no_relayer`, and the unit tests of `unchecked.rs` and `checkpoint_history.rs`.
