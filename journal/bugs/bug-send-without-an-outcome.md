# A send stayed without an outcome, or kept a wrong one

**How it showed.** After a forgery or a recovery, a send whose outcome was hidden stayed numbered for ever. One that its destination delivered, and refused after its recovery, stayed delivered beside its refund.

**Cause.** The agent reported each lane's outcomes once and in order. It had no word for a range that it passed over, and dropped a refusal from below its position.

**Fix.** A step reports such ranges as `unknown`, and such refusals as `corrections`. A range is reported only once a later send has an outcome, since until then a recovery may still bring the true one.

**Test.** `a_false_root_or_an_earlier_application_ends_a_send_as_unknown_and_a_late_refusal_corrects`.
