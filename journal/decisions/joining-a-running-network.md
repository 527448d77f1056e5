# How running processes learn of a ledger that joins

Every process sized its state for each ledger once, from the network file. A join must reach all of them under load, with no restart and no new file.

## One source of truth

The file stays as it is. A `Network` value never changes either, but its clones share the longest register that the process has verified:
`latest()` reads it and `await_growth()` waits for it. Only a committee chain writes there. Validators and relayers have one already.
Clients, gateways, commands and the newcomer ask the ledgers for the changes that they have carried out (`discovery.rs`), and verify each from genesis.

Not built:

| option | why not |
| --- | --- |
| Operators distribute a new network file | Every operator could delay a join, and a mistake in one copy would be trusted |
| Commands ask the validators | Forty handshakes for each command, and the founding validators may all have left. The ledgers keep every change |
| Commands keep the changes in a cache | They would still have to ask for newer ones. Only the newcomer stores its admission, so that it can restart alone |

## Each role grows in the simplest way that it can afford

- **A validator** adds one source. Its signer, log and listener stay. The log keeps the segment size of genesis and grows by marked blocks if a snapshot outgrows that.
- **A relayer** starts all its tasks again for the longer register, and drops the old ones two seconds later. It has no state to lose, and two sets of tasks are as safe as two relayers.
  Growing in place would have touched the scheduler, every monitor, the vote streams and the cursor streams. The overlap is a new timer, and replaces none. No run without it was measured.
- **A gateway** gives new requests a new set of connections. A `Client` connects to a newcomer on first use. A `Session` keeps the ledgers that it began with.

## Proofs

A receipt that the newcomer signed proves nothing from genesis alone. So a proof file ends with the admission of the newest ledger that it names.
Files about ledgers of genesis have the same bytes as before.

## What failed

- `recovery adopt` and `proof --aggregate` did not know the newcomer's committee. Each began its own chain at genesis and asked the newcomer, which serves no change from before its time. Every chain now begins with what the process has verified.
- A trust anchor hides the changes before it, and so the admission. Discovery reads those from genesis as well, and they add nothing to the register.
- The audit rejected true certificates, because it learnt committees only from handovers, and a newcomer's first committee is in none.

## The scenario

A newcomer's accounts open empty. Funding all 333,334 in four assets would take 1.3 million transfers, so the harness reads the schedule and funds only the accounts that will send, each in one asset.
Those transfers are audited and are in no figure.

All runs shared a saturated machine (load average 100 to 400 on 32 cores), so they show the audit and not the latency. `join.toml` has not yet been run on a quiet one.

| run | audit | the join took | latency |
| --- | --- | --- | --- |
| `join.toml`, funding one transaction at a time | failed: ledger 6 failed 958 valid transfers, most likely because their funds had not arrived | not recorded | end-to-end p99 5.4 s |
| `join.toml`, eight at a time | clean | 10.2 s of the 15 allowed | end-to-end p99 11.5 s, and already 5 s before the join; the network got 7 cores |
| `join.toml` at a tenth of the rate and accounts | clean | 7.7 s | relay p99 about 0.5 s before, and 2.6 s in the worst second |
| 3 ledgers, 13 validators, 1,000 a second, two rotations and two joins | clean | 2.8 and 3.5 s | relay p99 in the worst second: 280 and 426 ms at the rotations, 368 and 1,138 ms at the joins |

So a join may stall the lanes for longer than a rotation does. These runs are too noisy to say by how much.

## Limits

A ledger that joins after a recovery has replaced the committee has no admission from genesis, so its proofs do not verify offline. That case has no test.
A process takes a joined ledger's addresses from the first decision that it sees.
