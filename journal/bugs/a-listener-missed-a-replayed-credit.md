# A listener can miss a credit that a replay posts (open)

**Found by** the check of the operator's tools at `42474383`. A credit was unposted, for a cause from after the backup, when the server was lost.

**Cause.** `received.step` is the step that posted a credit, which depends on the books. The journal has only the step that signed for it. The replay posts it there, which is behind the listener's place.

**Not fixed.** It was not tried. A step's result would have to name the effects that it left unposted, and the entries that it posted, which changes the connector's interface. Posting every replayed credit under a new step would give listeners all of them twice.
The runbook now says to set listeners back.

**Test.** `testing/regressions/replays/listener_and_an_unposted_credit.py`, which is expected to fail.
