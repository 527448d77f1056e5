# A send that the gate overtook failed with an undocumented state

**How it showed.** In a full run of the tests, a script paid just after its agent had started. The send failed with SQLSTATE 40001, where the guide tells applications to repeat 55000. Nothing was paid.

**Cause.** `pay` stores nothing while the gate is shut, and then looks for the reason. If the agent's step opened the gate in between, it found none, and reported a change of the ledgers or keys.

**Fix.** That case now has 55000, as it had in `pay_many`.

**Test.** `a_send_that_the_gate_overtakes_fails_with_the_state_that_applications_repeat` holds a send between the two until the gate opens. Without the fix it gets 40001.
