# ufix-6: a lost message is "not yet" until its source's recovery is ordered (open)

**How it showed.** A restored source's lost message got 404, also with `confirmed=true`.

**Who found it.** An outside check of recent fixes.

**Cause.** A source that does not answer counts as having kept the message.

**Fix.** None yet. `AtSource::Unknown` is the fact that it should give.

**Test.** `ufix_6_*.py`, which is expected to fail.
