# ufix-6: a lost message was "not yet" until its source's recovery was ordered

**How it showed.** A restored source's lost message got 404, also with `confirmed=true`.

**Who found it.** An outside check of recent fixes.

**Cause.** A source that did not answer counted as having kept the message.

**Fix.** Its silence is `AtSource::Unknown`, so the answer is "cannot tell". The source has three seconds to show its era, where it had one.

**Test.** `testing/regressions/record/ufix_6_lost_not_yet_before_the_order.py`, which failed before.

**Cost.** While a source has no quorum, the receipt of a message that is not applied gets 503 and not 404. An applied message's receipt still needs only its destination.
