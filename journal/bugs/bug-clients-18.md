# clients-18: readers of a large notice made the gateway call a healthy ledger down

**How it showed.** With 500 readers of the status of two notices of 1 MiB, `tidewater_ledger_live` was 0 in 8 of 9 scrapes. The independent review of the clients found it.

**Cause.** Statuses shared their threads and connections with `/metrics`, and a timeout of the gateway's own became "not live".

**Fix.** The health, its history, `/metrics` and `/readyz` have a thread and connections of their own.

**Test.** `false_alarm.py`.

**Cost.** One more thread, and one more connection to each replica while somebody watches.
