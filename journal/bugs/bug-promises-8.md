# promises-8: a timeline named the wrong block

**How it showed.** After pruning, a message's `final` step named a later block, with the clock `block`, which is documented as signed. The outside check found it.

**Cause.** The search accepted the oldest header that it could still read, as long as header 1 was in its cache. It also took a header that it could not read for one from before the message.

**Fix.** A block counts only if the header before it was read and lacks the message. An agent drops idle headers, so there its oldest header is fetched anew, and no read of the search may have failed. Otherwise the step's clock is `bound`.

**Test.** `after-pruning.sh`.

**Cost.** One more request for the status of an old message from an agent's ledger.
