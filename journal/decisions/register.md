# The register: a committee carries the entries added since genesis

**The problem.** The network's id hashed every ledger's keys, accounts and parameters. A seventh ledger would have changed the id, and so made every
signature and proof invalid. Ledgers and assets had numbers and no names.

**What was required.** The register changes only at a handover, entries are only appended, evidence needs no chain and stays bounded, and a proof about a ledger
that joined needs only genesis. The rules are in [protocol.md](../../docs/reference/protocol.md), section 3 and "Joining".

## Where the entries travel

The options were compared on paper. Only the last was built. An entry with four replicas and three governors takes about 260 bytes, and 40 validators take 8,320.

| option | for | against |
| --- | --- | --- |
| A committee holds the head of a hash chain, and a proposal or a handover holds only the new entries | An alteration cannot be expressed. A handover repeats nothing | A recovery ignores the old state, so it must carry every entry anyway, and needs the comparison that the chain was to avoid. Proposals, handovers, recoveries and trust anchors each gain a field, and every holder of committees must also keep their registers |
| A committee holds the whole register | One rule | Every handover repeats genesis: 1.6 KB more with six ledgers, although most networks never grow |
| **A committee holds what was added since genesis** | No other structure changes, and whoever has a committee has its register. It costs 8 bytes until something joins | Alteration is refused by one prefix check, in three places, and is not inexpressible. Each handover repeats 260 bytes for each ledger that joined |

The network's id covers the entries of genesis, so every signature covers the whole register. The added entries are limited to 64 KiB, which bounds evidence.
They count towards the daily limit on new committees as if they were members.

## What a Byzantine quorum could have done

- **Void a dispute.** A signed header once had to list exactly the known ledgers. A quorum could then admit a ledger on the source alone, and no destination would accept the
  source's headers as evidence. So a header by itself may have longer lists. Votes and certificates must still match their committee.
- **Choose a newcomer's keys by a forged handover.** A ledger takes entries only from its own committee, and new lanes start paused, so its governors see the keys first.
- **Keep governors from recovering.** A recovery must keep every entry, so a quorum could add one during the delay. A ledger with a pending recovery, or a frozen one, therefore
  takes no change that adds an entry.

## Smaller decisions

- **A newcomer's light clients start at its own first epoch**, not at genesis. Otherwise it would trust every retired committee in turn, and read every old handover.
- **An admission is a list of committee changes**, not another ledger's handovers. With those, that ledger's governors could choose the newcomer's keys in an offline proof.
- **A delivery waits until its destination has the assets of its certificate.** Otherwise a cap that is announced for a new asset would be lost on a ledger that hands over a moment later.
- **A reference ledger's accounts and parameters moved from the network's id to its genesis block.** Consensus votes and the store's identity cover that block, so a replica that disagrees still takes no part.

## What is left

A Byzantine quorum can give two ledgers different entries under one id, and no recovery can then bring them under one committee. Letting a recovery replace an entry whose lanes were never
opened would mend that. It was not built, because entries that are never altered are what keeps disputes sound, and a ledger's store cannot drop a lane.
