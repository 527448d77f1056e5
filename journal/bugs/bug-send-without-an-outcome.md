# A send stayed without an outcome, or kept a wrong one

**How it showed.** After a forgery or a recovery, a send whose outcome was hidden stayed numbered for ever. One that its destination delivered, and refused after its recovery, stayed delivered beside its refund.

**Cause.** The agent reported each lane's outcomes once and in order. It had no word for a range that it passed over, and dropped a refusal from below its position.

**Fix.** A step reports such ranges as `unknown`, and such refusals as `corrections`.

At first a range was reported only once a later send had an outcome, in the belief that a recovery might still bring the true one. So a lane's last sends stayed numbered. But the host never settles as delivered a number below the last one that it has seen refused, whether that refusal was true, forged or a disclaimer, or an adoption passed over it.
So the next step now ends those. A flag in its input says so: otherwise an earlier release's stored steps would count them as reported, although the connector was never told.

**Tests.** `a_false_root_or_an_earlier_application_ends_a_send_as_unknown_and_a_late_refusal_corrects`, `a_send_that_a_disclaimer_hides_ends_without_a_later_send_and_its_refusal_corrects_that` and `a_forged_refusal_hides_only_the_sends_up_to_its_own`.
