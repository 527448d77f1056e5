# known-19: the items that concern an agent or a connector

**How it showed.** By reading: a captured source could store 96 certificates in each block, and a whole delivery for each message that is applied, outside any budget. An agent keeps such a step as a record. None of the other eight items is in the agent or a connector.

**Who found it.** A review of what a captured ledger can do.

**What we found.** This was read again, and not run. The agent takes its deliveries from the same pool as a replica. `LaneQueue::next_to_propose` cuts a delivery whose applied part is larger than both its rest and 1 KiB, and `selection::shorten` cuts its end. So no whole delivery is stored for one message.
Each delivery in a step applies at least one message, which the budget counts as 384 bytes, and a step has one acknowledgement for each source. So the certificates are bounded by the budget, but by a multiple of it: one certificate, one proof and 1 KiB for each 384 bytes.

**Fix.** None. The multiple is part of what remains of [known-18](bug-known-18.md).
