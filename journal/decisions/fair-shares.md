> **Superseded** by [budgets.md](budgets.md).

# Rates and quotas for users

**Problem.** One transaction could hold a lane for minutes, 80 KB of calls wrote 2 GB of replies, and one account took
every contract slot in two seconds. The limits must stop 50 funded accounts without touching honest load, in which the
busiest account alone sends about 150 KB a second, a bulk file is 1 MB, and one lane may carry 300,000 messages a second.

## Rates

These options were reasoned about. Only the last was built.

| option | why not, or why |
| --- | --- |
| One rate for each account | A bulk sender needs megabytes a second, and 50 accounts would get 50 times that. |
| One rate for each lane | Attackers use it up, and honest payers on that lane are refused. |
| Dynamic thresholds: an account may use a multiple of what is free | Fair on average, but 50 large transactions at once leave nothing free, and a payer is refused in that moment. |
| A small allowance for each account, and a shared rate beyond it | What fits in the allowance is never refused. The rest is bounded however many send it. |

An allowance belongs to a genesis account and all that it opens, or fresh accounts would multiply it. The price is that
customers of one sponsor share one allowance. Allowances are not counted against the shared rate, because heavy honest
load would then refuse its own busiest accounts. So 50 accounts that keep exactly within theirs can send 12.5 MiB a
second beyond it. Bytes are shared by the ledger, since its disk is, and fuel by the lane.

No single default serves both a 20 GB disk under attack and 300,000 messages a second, because an attacker can send
just what an honest bulk sender does. The rate is therefore the operator's setting, and `bench` derives it from the
scenario's own load, as an operator would.

**Measured**, in block time with the real limiter and the real load (`crates/lab/tests/rate_limits.rs`, once also with
phases of up to 20 s or 900,000 messages). No honest transaction met a limit in any scenario tried, nor at 300,000 a
second on one lane with the default rates. Fifty accounts that offered the largest messages, calls and modules in every
block got 5.48 MB a second of a configured 5.23, the first burst included, and no honest transaction was refused.

**Try later, not a rejection.** A rejection takes room in a block and uses the nonce. So an excess is refused before its
signature is checked. The executed state alone is not enough for that, since all that arrives within one block's time
would pass. The replica keeps one copy of the limiter for what it has admitted, and the leader another for its block.

## The destination's budget

A block could burn 100 million fuel for each source. I first wrote a budget of 500,000 a millisecond, since a backlog of
12 million ordinary messages burns 2,100 million and must drain in seconds. Then a plain loop measured 2.2 ns a unit, so
that budget was more than a core. At 200,000 the drain alone would take ten seconds. So the budget is 200,000, and each
message brings 256 of its own, which covers ordinary traffic at any speed and gives a lane of costly calls almost nothing.

**What remains.** Costly calls that queue during an outage are applied at the budget's pace. With the default rates and
five attacked sources, that takes about as long as the outage did, and honest messages behind them on those lanes wait.

## State

A deposit would have to be a large part of an opening balance to stop 50 funded accounts, and would add a term to the
conservation of value. A quota for each sponsor needs neither. Removing a contract and filling a gap give it back. An
account cannot be closed: a refund may still be on its way to it, and its number must never name another.
