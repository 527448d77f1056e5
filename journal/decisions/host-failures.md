# A failure of the host is never a verdict

**Problem.** With a memory limit on two of four replicas, a ledger halted and logged nothing. Every error from the
interpreter had been turned into `InvalidContract` or `Trapped`, a failed allocation included, so the limited replicas
computed another header. A search of the interpreter for fallible allocations found five: the translator's buffer,
an instance's memory, its table, the value stack, and growth. Growth is the worst, because it is no error at all: the
contract sees -1 and carries on. `aace26a` stalls in that way under the steps of `crates/cli/tests/memory_limit.rs`.

| option | for | against |
| --- | --- | --- |
| A global allocator that aborts instead of returning null | covers allocations that we have not found | needs `unsafe`, and does not protect whoever embeds the state machine |
| `execute` returns an error | the state machine stays free of effects | the state is half changed by then, and every caller must know not to use it |
| Panic | short | where panics unwind, other threads can read the half-executed block |
| Recognise those five cases, log, and abort | it is what Rust does for every other allocation | rests on the interpreter's version, which is pinned exactly |

**Chosen.** The last. Nothing of the block's outcome has been stored or signed by then, so a restart executes it again.

**Tests.** `host_failure.rs` makes deploying, starting and growing fail in a child process. The translator's and the
stack's cases are recognised but not provoked by any test. The real-process test has to turn off the allocator's arenas,
because it reserves a gigabyte before any limit can be set.
