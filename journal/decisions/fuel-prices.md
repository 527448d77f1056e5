# Pricing contracts against their worst cases

**Problem.** Starting a module with 38,000 exports was underpriced 650 times, host calls were free, and a 260 KB module
of branches with 32 values each kept 80 MB on every replica.

**Options.** Each cost can be priced or forbidden. Pricing keeps every module valid, but compile time that is quadratic
in operands, locals or results cannot be priced before it is spent. So the shape is bounded (no multiple results, 64
operands, 256 locals, 32 exports) in one validating pass before the compiler runs, and the rest is priced. Reusing
instances would make starting cheap, but one call's memory could reach the next. No module from a real compiler has
been tried against these bounds yet.

**Measured** with `benches/prices.rs`: 69 modules through whole blocks, the least thread CPU time of several runs, at the
least fuel with which each ends. This was the optimised development profile on an overloaded machine, where a plain
loop took 2.2, 3.7 and 3.5 ns a unit in three runs. It should be repeated on a quiet machine in a release build.

| times a plain loop, for the same fuel | first prices (2.2 ns) | final prices (3.5 ns) |
| --- | --- | --- |
| conversions between integers and floats | 2.51 | 0.44 |
| bit counts | 1.85 | 0.61 |
| calls with 16 arguments | 1.58 | 1.02 |
| starting with 30 long export names | 1.41 | 1.39 |
| the example contract | 0.62 | 0.63 |

The worst final case took 4.8 ns a unit, which is 2.2 times even the fastest plain loop seen. Deploying took at most
0.57 times a plain loop's time for its fuel, and 30 ms for the largest module.

**Wrong guesses.** I expected host calls and memory to be the hard cases, and they were cheap once priced at all. The
worst were plain instructions at one unit each. I also counted a compiled module at 32 bytes an instruction, and one kept
2.2 times that, in a noisy measurement. The likely cause is that an engine keeps its compiler's buffers, which grow with
the longest function. With a term for that, the most that any module kept was 0.73 of what it is charged.

**Replies.** A contract's message used to get all the fuel that its call began with, so four hops multiplied it by
five, and its bytes cost an eighth of a unit. Limiting replies by a rate on the answering ledger would let an attacker
make honest calls trap. Instead the message gets the fuel that is left, and each byte costs 16. The source then knows
the most that a call can cause, and counts it when it accepts the call.

**Deleted.** The fixed bounds of 1,024 contracts and 4 MiB of storage each, which [quotas](fair-shares.md) replace.

## After the change of dispatch

Measured again with `cargo bench --bench prices`, in the release profile on a busy machine, once for each set of prices.
A plain loop had become the slowest module of all, at 6.2 ns a unit. Every other price therefore passed the test, while a
destination's budget of 200,000 a millisecond took more than a core. A new worst case also showed that a chain of integer
extensions took 6.0 ns. So branches now cost 3, those operators 4, and the bytes of export names are paid for at each start.

| nanoseconds for a unit | before | now |
| --- | --- | --- |
| a plain loop | 6.2 | 2.9 |
| integer extensions | 6.0 | 1.6 |
| starting with long export names | 5.9 | 1.4 |
| growing memory by pages, now the worst beside the loop | 2.4 | 2.0 |

The yardstick is not steady. One of four builds ran the loop three times as fast as the others, for a reason that we did not find. At
today's prices that would be 0.95 ns, of which the worst case is 2.2 times. In the last run it was 0.70 times.
