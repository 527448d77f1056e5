# One test's network took another's port (checks-5)

**How it showed.** In a run of CI in a fresh clone, the first `up` of an `accountability` test ended with "Address already in use".

**Cause.** A network reserves its ports only while its `up` runs. Many tests stop a network and start it again, and in between another
test's `up` could choose one of those ports. Whichever network came second then failed.

**Fix.** `./test.sh` runs every Rust test as a process of its own, in a network namespace of its own (`testing/isolate`). The Python
suites stay in the machine's namespace, because they install packages, and run one after another. Plain `cargo test` shares the ports as before.

**Test.** `testing/e2e/tests/isolation.rs` has an isolated process take a port that is in use outside. We did not make the first failure happen again.

**Cost.** The tests need `cargo-nextest`, which `./test.sh` installs if it is missing. Where the kernel allows no namespace, they run without one.
