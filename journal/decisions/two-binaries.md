# Two binaries

The binary that operators installed also held every attacker, the fault injector and the load generator, because `bench` started its
Byzantine nodes from its own executable. Now `tidewater` imports nothing under `testing/`, and `tidewater-harness` holds the rest.
`tidewater bench`, `load` and `audit` replace their process with the harness, which runs its honest nodes from the shipped binary.
So a benchmark still measures the program that ships.

Three problems followed from how Cargo works. The options were judged by reasoning, and none was timed.

**`cargo run` builds only the binary that it runs**, and `up --load` used the harness's generator.

- Forwarding `--load` to the harness would fail in a fresh clone.
- Shipping the harness's generator would ship the scenario parser, the recorder and the code that spoils transactions on purpose.
- We wrote a generator of about 100 lines on the client SDK. It keeps the mix of 80% transfers, 15% notices and 5% calls, and busy low
  account numbers. It differs in that lanes are equally busy, arrivals are evenly spaced, memos have 64 bytes, and no message is made to
  fail or sent twice. It is for demonstrations; measurements use `bench` or `load`, whose traffic is unchanged.

**Cargo unifies features over everything that it builds together.** The attackers used the ledger's `testing` feature, for its worst-case
contracts, so `cargo build --release` would have turned that feature on in `tidewater` too. We could have relied on the linker to drop the
code. We moved it to `testing/costly-modules` instead, which the ledger uses only as a dev-dependency, so that a test can check the rule.

**Cargo builds only a package's own binaries for its tests.** Tests in `testing/e2e` that ran `target/debug/tidewater` would silently run
a stale one under `cargo test --test NAME`.

- Calling `cargo build` from a test resolves other features than `cargo test` does, and rebuilds libraries.
- Comparing file times gives false alarms for source files that only unit tests use.
- Both binaries are now libraries with a `main` of one line, and `testing/e2e` has its own copy of each `main`. That costs two more links
  in a full test build.

`testing/e2e/tests/dependency_rules.rs` checks the imports and the features. `bin/tidewater/tests` checks that the binary has no attack
commands, and that it forwards the others.
