# A faster relayer stopped pruning, and outcomes too if it was far ahead (what was left of safety-5)

**How it showed.** A relayer with no key ended every delivery just before a checkpoint's head. Of 899 acknowledged messages none was confirmed, so the lane would have filled. An independent review of the trusted core found it, and [the first fix](faster-relayer.md) mended only the outcomes, within 64 checkpoints.

**Cause.** The source recognized only an applied head that was one of its own checkpoints' heads. And a certificate was forgotten after 64 later ones, even if the cursor had not reached it.

**Fix.** A [confirmation](bug-safety-4.md) has a consistency proof, so any count will do. The pool keeps each lane's furthest one, so a lesser one displaces nothing. The light client also keeps the oldest certificate that is ahead of its cursor.

**Tests.** `a_source_settles_and_confirms_while_a_faster_relayer_ends_no_delivery_at_a_checkpoint` and `a_source_settles_while_a_relayer_keeps_the_cursor_far_behind_its_certificates`.

**Cost.** One more certificate for each lane, in the state and in a monitor's reply.
