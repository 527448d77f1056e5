# Review: who may read, stamped bodies and ids

We read these changes for ways to lose money, leak a payment or answer wrongly, and tried the likeliest on debug builds, on a busy machine. The reviewer wrote none of them. Each result is from one run.

## What failed

| find | how it was shown | outcome |
| --- | --- | --- |
| A refusal advised a leak. | London's reader, not yet listed at frankfurt, ran `positions` and `limits`. It was told to be listed in `[access.frankfurt]`, which shows all of frankfurt. `[access.london]` is enough. | fixed, and tried again: it says whose key goes in which table |
| The faucet could not use a ledger that it had supplied. | After `ledger candidate madrid` under `up` on a private network, `balance` and `send --from madrid/1` were refused. | the manual now says to list the key first |
| A lost payment was "not yet" sent. | It was applied, lost by its source's restore, and had a number beyond the lane's new end. After the adoption, `status` and `/receipt` said that there is no such message yet. | fixed, and tried again: it is now a 410 |
| Python called a delivered payment displaced. | Its source had once been restored under `488b43de`, and the payment was made before the upgrade. Without that restore, and with `tidewater send`, the answer was right. | fixed, and tried again |
| An id that was lost before the upgrade still gets another message's outcome. | The announcement that took its number has an old body, with no era. | open |
| `forgery_and_recovery.py`, which CI does not run, froze nothing. | Its network had become private, and its forger had no key to read the lane that it continues. | the forger now has the relayer's key |

## What held

| subject | what we tried |
| --- | --- |
| Commands | `status`, `proof`, `balance`, `positions`, `limits`, `health` and `committee show`, with no key and with those of a validator, a relayer and each of three ledgers, one of them on PostgreSQL. No stranger, validator or third ledger saw an amount, payee or reference. A missing payment was refused like a real one. |
| Gateways | Each ledger's gateway served its own lanes' statuses, receipts, proofs and streams, and refused the others. An exposed one without a token refused private routes, also with doubled slashes, escapes and `..`. Its health, history, evidence and metrics held no payment's amount or reference. |
| Listing a key | `send` while 0 to 4 replicas had been restarted with the key: each refusal paid nothing. With only the source listing it, `send --wait` exits with 3 and says not to send again. |
| A join | The newcomer started, and refused a stranger. No payment with it was completed. |
| A forgery, privately | `forgery_and_recovery.py 4`: all 6 lanes froze within 2.6 s. After 16,020 transfers and 18 kills and pauses, the excess was what `recovery examine` listed. |
| A restore, privately | `restore_under_load.py plain` on a network from `init`: 7,566 transfers, 8 kills and pauses, and no excess. This run and the last used the faucet's key, which reads every ledger. |
| Ids | Two restores from one backup, with questions after each order, reconciliation and adoption. No id got another message's outcome from `status`, `proof` or `/receipt`. Python's `wait` was asked through one restore. |
| The upgrade | Three reference ledgers of `488b43de`, one of them restored, were killed under load with their relayer stopped, and upgraded. All 2,127 transfers matched the balances. Two repeated `send` commands paid once each. |
| Small fixes | The scripts that had shown surplus zeros, a stream's gap, `init`'s cap, the wrong genesis, a late payment on a full lane, a name with two addresses, nginx's buffering and Python's own-ledger payee all pass. `25.000`, `12,50` and `1.234,50` are refused. |

We only read the following, and found nothing.

- **Salts.** A seed is random, or half of a signature, and only a ledger's own keys read blocks and transactions.
- **Each gRPC call's scope**, and a relayer that is listed for one destination.
- **`postgres/src/tls.rs`.** A pinned certificate must be current and have the host's name, and the handshake's signature is always checked. `verify-ca` skips the name only with the owner's own file.

An id that nobody was given, `N@1` for a message from before the restore, is "certified" to `status` and delivered to `proof`.
Two runs of our upgrade script stalled by our own mistake: they used nonces that a restored ledger does not take.

## Second readings

| changed checks | verdict |
| --- | --- |
| The audit and the checkers compare bodies without their stamps. | As strict for every field that existed. They would not notice a wrong era or salt. |
| The host tests' forger copies stamped bytes, hand-made blocks have seeds, and ids have `@1`. | As strict. The golden outcome proofs cover only unstamped bodies. |
| Five topologies have `open = true`, and the test of two hosts lists a reader. | As strict, and the last is stricter. Those five do not test the new default. |
| Copied logs, a missing `last_signed`, and the operator's word in four set-ups. | As strict. Three expected failures must now pass. |
| Set-ups roll whole disks back, with hard links to the seals. | The assertions are unchanged. |
| `kept_logs_of_votes_do_not_halt_a_ledger_whose_lost_blocks_no_validator_saw` | A weaker claim than the one that used to fail: the ledger goes on after its governors' order, and not unaided. |
| `explain` has `buffers off`. | The same check before PostgreSQL 18. An application can still ask for buffers, and no test compares those. |
| `lower()` replaces an ICU collation, and a superuser limits the agent's role. | The assertions are unchanged. That test no longer covers a nondeterministic collation. |
