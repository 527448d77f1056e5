# known-19: the items that concern the transport and the validator

A review of the known issues found these by reading. None of the nine items is in the relayer.

## Mended: a stranger could take a validator's permit to sign, and its live streams

**Cause.** A validator makes one look-up at a time for each source when it is asked to sign, and serves 32 streams of votes without a pause. Anybody could take all of them. A relayer was then told "busy" when it lined the validators up, and got votes up to 200 ms late.

**Fix.** Each listed key has one of each in reserve, which it uses when the shared ones are taken (`validator/src/process/permits.rs`). One reserve for all listed keys would not do, since 21 of them may lie.

**Tests.** `a_stranger_who_holds_the_permit_to_sign_denies_no_listed_key`, and that of `permits`. The streams use the same type, and have no test of their own.

**Cost.** Each listed key can cause five more look-ups a second for each source.

## Mended: a leaver whose clock leapt a week erased its key at once

**Cause.** The handover deadline was compared with the validator's wall clock alone. A ledger that had yet to hand over could then need a recovery.

**Fix.** A leaver counts the deadline on its monotonic clock, from the moment at which its process knows of the change. After a restart the stored time counts too, but only if both its own clock and some ledger's final header are past the deadline.
A ledger can therefore neither have a key erased early nor keep it alive, and restarts keep it only while no ledger serves the leaver ([stall-50](bug-stall-50.md)).

**Tests.** `governors/leaver_clock_leaps.py`, which failed without the fix. With `--restart` it checks that a restart does not renew the deadline.

**Cost.** Time for which the leaver's machine is suspended does not count until its process is restarted.

**What remains.** Two faults together can still erase a key early after a restart: a clock that is a week ahead beside a ledger whose time is too, or a clock that was a week behind when the leaver learned of the change.

## No longer a stop: a joined ledger's addresses are those of the first decision

`Network::extend` ignores a change whose register has not grown, as `a_later_change_of_committee_can_move_a_ledger_that_has_joined` still shows. No command proposes such a change.
A node now announces its own address, and `every_replica_of_a_joined_ledger_moves_with_no_change_of_committee` moves a whole newcomer in that way. A second way would need every process to dial again, for no gain.

## Still open

Those that name no test were read again and not run.

| item | what we found | fix to try |
| --- | --- | --- |
| An eavesdropper can replay a listed key's hint | It exists, and gives only that key's queue of handshakes. From one address the replays evict only each other. From many they can keep that key from connecting again. | Put a rising counter under the hint's signature, and accept each once. |
| A listed key is not charged for the read buffers that it pins | It exists, as `a_listed_key_is_charged_for_the_buffers_that_it_pins` shows. The public's estimate would evict an honest client whose stream stays behind for long. | Follow the unread frames of each stream, and charge the bytes since the oldest. That needs [the stream's id](#a-listed-keys-buffers-designs-that-failed). |

## A listed key's buffers: designs that failed

The socket shows each frame's stream, but hyper does not tell a call which stream it reads. So a read cannot be matched with its frame. These were worked out on paper, and none was built.

| design | why not |
| --- | --- |
| A read releases the oldest unread frame of its length | Reads of equal length on another stream then release the frames that still pin their buffers. |
| It releases the newest, or the one with the least charge | An honest stream of equal frames that stays behind is charged as the public is, and evicted. So is a connection with a few hundred calls that ended unread. |
| Number the calls in the order of their `HEADERS` | A stream that `h2` refuses never becomes a call, and the caller can cause that at will. |
| Follow the server's own window updates | They come only after many megabytes. |

What is left is to serve HTTP/2 with `h2` directly, whose streams have their ids.
