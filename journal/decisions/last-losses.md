# The last known losses around restores

Each of these was left by an earlier fix. The options were weighed on paper, and no cost was measured.

## Ids that named two messages (clients-81)

`N@1` got the outcome of an older `N` if a second restore went back to a newer backup. A bare id got another message's outcome if an earlier release had made the restore.

| option | result |
| --- | --- |
| No user sends until the destination has adopted the new era | It was the design's rule, and was not built. Refunds and announcements still get ids of that era, `--override` still takes the newer backup, and the second case stays. It also adds a wait that only a relayer can end. |
| Refuse the newer backup as soon as a peer has heard of the era | It refuses a harmless newer copy that is found just after the first order. |
| Require that an id's era equals its body's | A receipt names a refund with a later era. |
| Date the message by the source's era starts (chosen) | It is exact in both cases, and changes no state. The source is asked only if neither the body nor the receipt has the id's era. |

An old id of a message that was sent after an old restore is now refused too, with the new id in the error. The same text was given to two messages, so nothing could tell which is meant.
The gateway and the Rust client make this check. The Python client relies on its gateway for it.

## A refund that stayed `unknown` (governors-92)

A ledger now lists the messages whose refunds' claims were paid or dismissed, at 8 bytes each. Only its own governors can add one. Marking the repeated refusal's event would have needed no query, but would have changed headers.
A payment from before the upgrade can still be `unknown`, which is true: its claim left no record.

## A claimed payment that waits in a database's backup (governors-50)

A stated payment has no body, so it matched no waiting send. Matching every stated payment by its sender, payee and value was rejected. The guide told owners to leave waiting sends out of a statement, and an equal later payment would then go undebited.
So a line must ask for it with `may_be_waiting`, as an exported one does. `reconcile` signs nothing for a database without the claims, since a later order comes after the comparison.

## Copies of `last_signed` and of logs of votes (known-10)

A seal missed a copy that was under 5 s old and was written over the same file, or that had never been sealed.

| option | result |
| --- | --- |
| A new file for each record | Two more syncs on the path of every vote. |
| The change time in the seal | `chown` raises a false alarm. |
| A high-water mark beside the key (chosen) | One write of 32 bytes after each sync, and no sync of its own. |

If the mark goes back together with the log, or a new machine gets only files from before the upgrade, that is a rollback of the whole disk, which has no fix.

## Restores under earlier releases (governors-72, governors-74)

Such a ledger does not know which claims its backup had, so the guard against a second pay-out now covers all of them, until its next restore.

The first release's order of a restore had another layout. Looking ahead for the approvals was rejected, because a leader could then build a block that decodes differently from its parts. Only a block without a seed is tried in that layout, and only if the later one fails.

## A replaced asset (safety-11)

The plan adds the replaced asset again, and the recovery moves its balances there. A list of moves in the order would have changed signed bytes, so the successor is found by its home, decimals and name, and `order` shows it before anybody signs.
The old id stays retired, since messages in flight still have it. Value that the guilty quorum had forged moves too, and `recovery examine` lists it as before.
