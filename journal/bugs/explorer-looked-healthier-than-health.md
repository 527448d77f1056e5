# The explorer looked healthier than `health`

**How it showed.** With the relayers stopped, a payment made and its ledger stopped, the page said "every lane is clear". It showed no lost replica or relayer, and a gateway that hung left a busy page. Its latency stayed under 230 ms while payments took 63 s.

**Cause.** The page judged the figures by rules of its own, counted an unknown backlog as none, noticed only a request that failed, and timed only each lane's newest applied message.

**Fix.** One function gives the verdict to the command, the API and the page. A timer of its own marks the page as old. A lane's latency is at least the age of a delayed message.

**Tests.** `crates/apps/gateway/tests/browse_faults.py`.
