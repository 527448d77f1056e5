# clients-20, promises-6, promises-9: answers that went back

**How it showed.** The independent review of the clients and the outside check found these. A `refunded` payment was `refused` again while its destination was down, or had pruned it.
`/v1/limits` was older than a receipt from the same gateway. A message's wait was blamed on a clock when its destination had only made no block for some seconds. `acknowledged` went back
to false, which is [clients-8](bug-clients-8.md).

**Cause.** Without the destination's receipt, the stage came from the source's outcome, which does not name the refund. The limits were cached for 800 ms. The clocks were compared by two blocks' times.

**Fix.** A refused transfer without that receipt is `unknown`, "cannot tell whether it was refunded", or `pruned`. Its `source_outcome` still shows the refusal. Readers of the limits
share only a read that began after they asked. A source is ahead only if its block is also ahead of the gateway's clock.

**Tests.** `refund_goes_back.py`, `refunded-goes-back.sh`, `a_read_that_had_begun_does_not_answer_a_later_question` and `a_destination_that_pauses_is_not_said_to_have_a_slow_clock`.

**Cost.** Each reader of `/v1/limits` waits for up to two reads, and a busy gateway reads the limits without pause. Not measured.
