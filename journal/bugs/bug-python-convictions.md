# Python's `convictions` took a silent ledger for one without evidence

**How it showed.** A review found it by reading. The gateway names the ledgers whose evidence it could not read in `silent`, and `convictions` ended as if the list were whole.

**Cause.** The field was added to the gateway, and the SDK read only `items`.

**Fix.** `convictions` gives what it can read, and asks again while a ledger is silent. When its patience runs out, it raises `TimeoutError`.

**Test.** `test_the_evidence_of_a_silent_ledger_is_not_called_absent`.

**Cost.** While any ledger is down, the call ends only after `patience_s`, and with an error. A lying gateway can still withhold evidence.
