# The reference node's parts get only what they use

**Summary.** The node had one shared struct, `Node`, with about 30 public fields and 22 users. Each task now holds only the
parts that it uses, and `wiring.rs` is the one place that creates and connects them.

## The problem

Every module imported `Node`, and `Node` imported nearly every module. A reader could not tell from a task's type what it
reads or changes, and every subsystem was in one import cycle.

## The choice

The shared state is now six small parts: `Ledger` (configuration, state and store), the mempool, `Progress` (heights and the
rejoin state, with private fields), `LedgerClock`, `Peers` and the pacemaker. Types that two subsystems need moved below
both: `view.rs`, `progress.rs` and `p2p/message.rs`. What the simulation and the Byzantine nodes need is listed in `hooks.rs`.

One trait for each task's needs was considered and not built. It would have kept the shared struct behind the traits.

The cost is about 550 more lines (`820b7325`), mostly struct literals and accessors. `Replica`, the public handle, still has
a field for each part, and the consensus driver still needs twelve of them.

## How we checked that behaviour did not change

The simulation's counts for seeds 0 to 19 changed with this commit, although every seed passed. When a simulated replica is
killed, its channels are now dropped in another order. That wakes dying tasks at other moments, and the deterministic
scheduler shuffles its queue with the seed's generator, so one extra wake-up changes the rest of the run.

To test that explanation, we made both versions leak the shared state instead of dropping it, and compared their full
scheduler traces (`RUST_LOG=trace`, 59,000 to 209,000 lines for each seed). For all 20 seeds they are identical up to the end
of the run, where the runtime panics because of the leak. So a seed's results are not stable under changes of drop order,
and a seed in `failed-seeds.txt` may not replay the schedule that once failed.
