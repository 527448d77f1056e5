# queued-calls: at the default budget, an outage's calls could delay a payment by over ten seconds

**How it showed.** In CI, `calls_that_queued_in_an_outage_do_not_delay_a_payment_after_the_heal` took 11.8 s, with 5.3 s of processor time for each replica.
It had [failed before](../decisions/ci-stages.md), and had then only been given more cores.

**Causes.** A profile put nine tenths of a replica's time in the interpreter, which tests run optimised. The logs showed no delivery applied twice, equal shares for the lanes, and a relayer that delivered at once.

1. [The bound](bug-users-9.md) left no slack. Five lanes queued 520 calls each, which is 2.6 billion fuel and 4 to 6 s on one thread. A machine that gave that thread half a core broke the promise.
2. A backlog of calls got one block for each checkpoint interval. A leader proposes between ticks for a large or a complete delivery, and one that is cut to a block's fuel is neither.
   With an interval of 133 ms the executor was idle half the time. CI's interval is shorter than a block's execution, so only the first cause applied there.

**Fix.** A lane queues 160 million fuel at the default budget, in place of 480. Blocks of earlier releases replay under their own bound.
A leader proposes between ticks if the deliveries that it has cut short grant half of a block's fuel.

These are the payment's times in test builds, after outages that filled the queues. The runs on three cores alternated.

| cores, and interval | before | second cause mended | both mended |
| --- | --- | --- | --- |
| six, 133 ms | 7.5 s | 5.4 s | 1.4 s |
| six, 25 ms | 6.6 s | | 1.7 s |
| three, 266 ms | 12.9, 9.5 and 9.1 s | | 3.7, 2.6 and 3.6 s |
| three, 25 ms | 11.5, 9.8 and 9.3 s | | 3.2, 3.3 and 4.9 s |

At load averages of 350 to 540 the whole test's payment took 3.1 s, and 7.8 s with a second such network on the same six cores.

**What was rejected, and not built.** A higher price for arguments would mend this one contract, and could make deployed contracts run out of fuel. Lanes cannot run in parallel, since they may all call one contract.

**Tests.** That test is unchanged. Its senders offer the same calls, and are told to try later after 176 each. `an_outage_queues_only_seconds_of_fuel_and_payments_still_leave` pins the bound,
and `lanes_with_costly_calls_share_a_blocks_fuel_equally` pins what counts as a backlog.

**Cost.** In an outage, a lane that spends its whole default budget on calls queues them for 15 s, in place of 43. Then callers wait, and a contract's own call is refused.
Ordinary traffic has less fuel than bytes, and still never meets the bound. A raised budget still queues ten minutes of what it adds.

**What remains.** The bound is for each lane, so some twenty lanes of costly calls into one ledger can still take ten seconds. So can calls among many bytes, or under a raised budget.
