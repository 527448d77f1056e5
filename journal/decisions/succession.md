# The successor of a ledger that has ended

## The problem

A ledger never goes on without a block that it has signed. One that has only an old backup therefore needs another way on, and its users need their money. Two invariants are the test.

- **Receipts.** An id names one message, a receipt stays true, and a payment is made once.
- **Sums.** Each asset's balances, suspense accounts and value in flight add up to genesis, with the successor in place of the ended ledger.

The old restore tried this inside a running ledger, with partial knowledge, and the known issues listed 23 ways in which that lost money. Here it is one pure function of records that can no longer change.

## The total

Call X the ended ledger, C its copy and P a peer. A ledger's *gain* from another is its position plus its suspense account: all that arrived, less all that left. What a ledger holds is what it issued plus its gains.
Once P has closed its lanes and decided every claim, nothing is in flight, so X's final gain from P is minus P's gain from X. So the successor must hold

    issued(X) − Σ gain(P from X)

and that needs no message, only positions, which are never pruned. An asset's home needs no rule of its own: what it has locked is not in its balances. A database's owner issues by deposits, so there `issued` is taken from the copy.

## The names

Messages only say whose the difference from C is. A transfer and its refund are judged together under the transfer's id, so no id gets two entries.

| transfer | in C | at P | entry |
| --- | --- | --- | --- |
| from X | debited | never applied | credit the sender |
| from X | debited, no refund | refused | credit the sender |
| from X | absent | credited, under a certificate | debit the sender |
| from X | absent | refused | none: debit and refund cancel |
| from P | absent | delivered, or its claim dismissed | credit the recipient |
| from P | absent or refused | refunded, or its claim paid | none |
| from P | credited | its claim paid | debit suspense |
| from P | refused | its claim dismissed | credit suspense |

A send of C without a number is returned. If the lost blocks sent it, that message is debited by the third row, so the sender pays once, and nothing is matched by content. Equal content, or a gap in the peer's records, only marks it as possibly made.
The rest of each position is `unexplained`. That includes what a frozen lane has applied, and what an adoption has reopened, which a second reading found the first version to name wrongly. Accounts that C lacks, and balances below 0, go to suspense as named lines.

## Choices

**Peers decide first, and their decisions are facts.** The first design wrote one file that told the peers what to pay. A peer that did otherwise would have broken the sums unseen.

**A transfer in doubt is credited, not paid back.** X may have signed a receipt for it that no peer saw. Paying back everything unacknowledged is simpler, but makes such receipts false, and a payee acts on "delivered".
So the advice is to pay back only what C refused, what has no recipient in C, and what has expired unacknowledged. It also takes one order for a run of dismissals, where each pay-out takes its own.

**A pay-out against the advice debits suspense.** Debiting the recipient would look more exact. But it rests on the peer's word alone, and a peer could close from an early number and take back any old payment.

**Decisions are read from blocks.** Recording them in the peer's state would survive pruning, but would change every ledger's snapshots for a rare event. A lane's excerpt now has its pages and pay-outs, so a key of the ended ledger is enough. If those blocks are pruned, the transfers in doubt go to suspense.

**Two ended ledgers.** Our first guess was that each takes the other's position. That is wrong: the copies are of different moments, and the two results would miss by their sum. Now a transfer counts if either copy shows it as delivered, and any other is returned. That is one symmetric function of the two copies.

**A deficit is a floor under the suspense account.** Balances cannot be negative, and cutting every account in proportion would take from people whose records are exact.

**New accounts begin a new range of numbers.** The first version gave the suspense account the next number, which the lost blocks may have given to somebody whose money is in suspense under it.

**A database opens with empty books.** Converting the copy in place would keep its keys, but steps, message numbers and the owner's own references to them would all begin again in the same tables.

**The file names its successor.** A name is never used twice, so one file opens one ledger of a network. Only the peers' governors can prevent a second file, by opening no caps to it.

**A claim's transfer is found by trying every count of remainders.** A pay-out names a claim's number, and the first version counted back from the lane's last. A claim that is paid in part makes another, so among equal amounts the wrong recipient lost its credit.
Putting the first number into the page's event would change the execution of stored blocks. Giving up whenever an older claim was paid would send exact cases to suspense. Now the answer stands only if every numbering that the pay-outs allow agrees.

**An owner's connector exports its books to a file.** A new call for balances would have left every existing connector without a successor. `Open` and `Load` give the relay's state, and the file names its step, so that both are of one moment.

**A store with an earlier release's restore is read as far as it can be.** Any older state is a valid copy, so the blocks from the restore on are left out. A snapshot from the middle of a restore gives its balances, and no entries.

**An extract has no totals.** With two peers, each could work out the other's position from them, and neither could check them.

## What cannot be done

A second reading found three things that exact totals had hidden. Pruned payments in the two directions can cancel out, so each lane now says whether its entries may be incomplete. A payment whose refund may be pruned was listed as made, and is now in doubt. A database's refused return was credited although its owner may have assigned it by hand, which no sum could show, because a database declares no issued total. It is now only listed.

Nobody has the names of pruned messages, or what the owner's books did after the copy. A receipt from X's last moments that no peer saw can be false. What two ended ledgers have both lost is in no total.
A peer that lies moves only the suspense account, and what it says it owes.

## How it is tested

`state/succession.rs` plays random transfers, refunds, expiries and copies on three real state machines. The ended ledger's last state is the twin, and the file must give its balances. It also plays peers that disobey, prune or end.
`regressions/succession` does it on real processes under load, for a reference ledger and a database, with the commands that `ledger succeed` prints. It also plays a private network, an owner's connector and an earlier release's data.
