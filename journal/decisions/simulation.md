# The simulation

**The problem.** A scenario against real processes takes a minute, plays a few faults, and never happens the same way twice.
The bugs that matter need three or four faults at the right instants: that takes many thousands of tries, and a replay.

```sh
cargo run -p tidewater-sim -- 0..1000             # any seeds, on every core
RUST_LOG=info cargo run -p tidewater-sim -- 17    # one seed's story
crates/sim/plant-bugs                             # shows that it catches bugs
```

## What runs

Two ledgers of four whole replicas (engine, journal, books and store, on disks in memory), 40 validators' signers and journals, and two
relayers' collectors, couriers and watches, in one thread on commonware's deterministic runtime. All signatures are real.

- **A storm** (eight seeds in ten) is some seconds of loss, delay, repeats, partitions (one-way ones too), power cuts, disks that fail
  at their nth operation, journals that fail as a view ends, empty and stale disks, twins, a forger with up to 13 keys, and a leader who puts forgeries in its blocks.
  A quarter of them rotate the committee. Then exactly 27 validators, one relayer and the honest replicas are left, and have 10 s.
- **A fork** splits a source with two twin replicas, before, at or without a handover. With 14 twin validators, evidence from two
  certificates must name exactly those, and the lane must freeze. With 13, the honest validators then change sides and lose power, and
  all the votes ever cast, with the twins' added, must not make two certificates.
- **The referee** executes every final block again and compares each applied message with what was sent. It counts the votes behind each
  certificate that was believed, checks at each restart that what was signed is still on disk, and overhears the engines' votes.

It does not run TLS, gRPC, the client library, or the async shells of validator and relayer: `crates/sim/src/nodes` stands in for
those, and a bug in the real ones is for `tidewater bench` to find. The engine's journal is the real one, with short laps and a disk of
its own, and certificates mostly wait for the next urgent frame, as on a real link. A sync takes no time. All clocks agree, and no story plays a recovery by governors.

## Choices

- **Real signatures**, though a cheap stand-in would be faster (only reasoned about): the quorum and the evidence are what is being
  tested, and a replaceable scheme would be a switch in the code that holds all the trust. So traffic is light instead, and a seed costs about 1 s of CPU.
- **Bugs are planted in a copy**, by a script. A feature would have put eight ways to lose money in the product's source, and
  `--all-features` would have compiled them in. The price is that the script fails when a line that it edits moves.
- **A traitor leads.** The pool never offers a delivery beyond a gap, so by reading alone no relayer could have shown a light client that
  skips its gap check. A leader that stuffs its own blocks does.
- **Short retention, frequent snapshots and tiny files**, or pruning, restores and file boundaries would never happen within ten seconds. Four of the six bugs below needed them.

## What went wrong on the way

The first runs did not replay. Two traces parted at 26 ms, in the order of two wake-ups: tokio's `watch` wakes its readers in a random order,
and the simulation had become a second reader of the replica's tip. A test now compares a checksum of every step of two runs.

The referee itself was wrong in three ways. It took a fork's trunk for a branch; it looked for evidence only at the relayers, when a
destination can be quicker; and it had not been shown a final header that a replica gave in an answer. It also holds that a replica with a
stale disk never contradicts itself unless it has waited for the ledger in vain. For a while that rule had a second excuse, for a view that is
still open when the peers restart too (14 votes in 10,239 storms). A second reader took it out again, and replicas now wait: see [bugs.md](../bugs/bugs.md).

## Results

The long runs were on 16 machines of 8 cores, and took about two minutes each.

| seeds | code | failed | what they showed |
| --- | --- | --- | --- |
| the first 1,500 or so | as it was being written | 68, with the referee's mistakes | four bugs |
| 0 to 12,799 | just before `d080aab` landed | 15 | one bug: a finality proof lost in a power cut |
| 0 to 12,799 | `50eb216` | 2 | one bug: a block not found after a restart; and one mistake of the referee's |
| 0 to 12,799 | `6a09904` | 5 | one blind spot of the referee's; and four seeds with a certificate on each branch of a fork (below) |
| 0 to 12,799 | `115b08b`, on 29 machines | 0 | |

The bugs are in [bugs.md](../bugs/bugs.md), and the seeds in `crates/sim/failed-seeds.txt`.
The run at `50eb216` held 479,000 restarts (136,000 after a failed write or sync), 50,000 lost disks,
157,000 attacks and 5.7 million messages. Delivery took 1.4 s of simulated time from healing, on average.

With the real journal, just before `cb92abf` landed, seeds 0 to 1,999 all passed on one shared machine: 1,600 storms, with 77,000 restarts
and 3,200 times that a ledger's journals were made to fail.

| planted bug | first objection |
| --- | --- |
| a quorum of 26 | a destination believed a checkpoint on only 26 votes |
| a commit that is not synced | a replica signed for a block, and has lost it in a crash |
| a journal that is not synced | a validator voted, and has forgotten it |
| no gap check | a ledger applied messages with a gap, or value went missing |
| no finality check | a validator signed what is not final |
| a replica votes at once on an empty disk | a replica contradicted itself |
| no silence after a restart | a replica voted for two blocks in one view, on one disk |
| no sync before a vote that ends a view | a replica voted to finalize a view, and then to skip it |

A seed names a run only together with the code: one more message anywhere, and it is another run. So the kept seeds record what
happened more than they guard against it, and the bugs that showed once in a thousand seeds need a long run after each large change.

## A handover from one branch, and messages from the other

Seeds 1268, 6088, 6398 and 12088 failed the story of 13 twins over a forked source. In each, both branches handed over to the same
committee. One branch's handover was certified, with exactly the trunk's lanes. The new committee then certified checkpoints of
the *other* branch. No lane had two contents, but a certificate had formed on each branch. A validator checked that a checkpoint's lanes
extend what it signed before, not that its block descends from it, and lanes that did not move are a prefix of both branches.

The hole needs no handover. A checkpoint that only greets, or only moves an applied count, ties nobody either; the story had passed
over those. And an applied count from the abandoned branch lets a destination prune what the other branch never applied.

| cure (all only reasoned about, but the last) | |
| --- | --- |
| Each header names the header that began its epoch | Our first idea. It changes the bytes and every verifier, and closes the hole only at a handover. |
| Each header names the checkpoint before it | A validator that jumps to the tip would have to fetch all that it missed. |
| Each header holds a tree of the checkpoints before it | Any distance is bridged by one consistency proof. Chosen. |

That tree needed no new field. A header already had a head for the lane from a ledger to itself, always empty. It now gains the
block's digest at each checkpoint, and is called the **trail**. The validator's rule, the proofs that travel with a checkpoint, storage,
restores, pruning and evidence all treat it as a lane, so no format, vector or verifier changed. It costs one more consistency proof
for each checkpoint. `crates/sim/tests/branches.rs` plays both cases with real books and a real signer, and the story now
objects to *any* certificate on each branch, with or without messages.
With the trail, 1,500 seeds of that stricter story passed, the four among them, and so did 700 with 14 twins, the kept seeds and the first 200.
The one thing that it broke was the load's wait for empty lanes, which had paired each ledger with itself.

That left one way across: a validator signed without proofs when `f + 1` replicas said that they had pruned them, and the two who fork a ledger can say so.
Even if they did not, it came true ten minutes later, and every validator that had stopped at the fork would then have signed the second branch and could have been named.
It now takes a quorum, and a validator that has proved the fork waits regardless. Never signing without proofs would close the rest, but a needed validator that was away
for ten minutes would then stall every lane for good; keeping every proof for ever would cost disk without bound. Both were only reasoned about.
The story's twins run the honest code, so tests on real sockets play this.
