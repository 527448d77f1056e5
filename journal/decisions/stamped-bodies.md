# An era and a salt in every body

## The problem

Two faults had one cause: a body said nothing but what its sender asked for.

- A lane's leaves are public, in range proofs and consistency proofs. A payment has few likely senders, payees and amounts, so hashing guesses finds it.
- A restored source uses its lost numbers again. A lost payment's id was answered with the outcome of the announcement that took its number (L2). A standing order even had the same bytes, and got the lost payment's receipt (clients-81).

## The salt

It must be equal on every replica and in every replay, and unknown to other ledgers.

| option | why not, or why |
| --- | --- |
| A hash of the block or of the transaction | A block's digest is in its public header, and a transaction's id is handed around. |
| One secret for each ledger, in its configuration | Every replica needs it, an upgrade must distribute it, its loss makes the blocks unreplayable, and one leak opens all history. |
| A salt field in the transaction | It changes what every client signs, and refusals, replies and announcements have no transaction. |
| The refused message's salt, for its refusal | A forged or an old body has none, and announcements are left over. |
| A random seed in each block, for everything | A sender could no longer compute its message, and both clients compare a receipt with those bytes. |
| **The signature for a transaction's messages, and the block's seed for the rest** | Chosen. A Byzantine leader can pick a weak seed, but it can publish the block anyway. |

The seed also hides an agent's block digest, which was a hash of guessable sends. A body grows by 32 bytes, or by 24 if it expires, and costs its source one more block of SHA-256. The effect on throughput was not measured.
The budget's 192 bytes for each message are unchanged, since both ends must agree on the cost of old bodies too.

Padding both addresses to 64 bytes would have given the EVM its fixed offsets for about 120 bytes more. Putting the addresses last gives them for nothing, and the content's parser serves both versions.

## Old blocks

`tidewater upgrade` requires that today's rules reproduce each header after the newest snapshot. With new bodies, one payment would fail that, and every operator would have to idle the old release until a snapshot.
A height at which the rules switch would need the replicas to agree on it, although they stop at different heights. But a block without a seed is evidently an old one, so it gets the old bodies, and no replica votes for a new one without.
`vectors/outcome_proofs.json` is still made by executing such blocks, and has not changed by a byte.

## Ids

The first design made an id's era exactly the body's. But a receipt names a refund by its number, and a header has only its own era, which a recovery raises without any restore. The exact era would have cost a read of each refund, or a new field in a signed event.
So `N@E` means "number N, as of era E", and any era from the last restore to the sending block names the same message. A bare id is exact.

One case is left. Let a source be restored from an older backup, send `N@1`, and then, before anybody has adopted era 1, be restored from a newer backup that has an `N`. Then `N@1` is answered with that message.

We looked for a bound above which a bare id could still be answered. There is none: a client may hold the id of a lost block that no other node saw.

`sent_anew.rs` searched the lane for the announcement of a restore, to tell equal bytes apart. The bytes now differ, so it is deleted.
