#!/usr/bin/env bash
# Runs every test, after installing what a fresh machine lacks. Arguments go to `cargo nextest run`, and leave out the rest.
set -euo pipefail
cd "$(dirname "$0")"

if ! command -v cargo >/dev/null; then
  echo "Tidewater needs Rust 1.95 or later: see https://rustup.rs" >&2
  exit 1
fi

# The cryptography libraries bring C and assembly of their own, some tests look for processes with `ps`,
# some run PostgreSQL servers of their own, and the scripts of testing/regressions use a few more programs.
missing=()
command -v cc >/dev/null || missing+=(build-essential)
command -v ps >/dev/null || missing+=(procps)
for program in curl jq openssl; do command -v $program >/dev/null || missing+=("$program"); done
PATH=$PATH:/usr/sbin:/sbin command -v ip >/dev/null || missing+=(iproute2)
python3 -c 'import ensurepip' 2>/dev/null || missing+=(python3-venv)
command -v "${TIDEWATER_POSTGRES_BIN:+$TIDEWATER_POSTGRES_BIN/}initdb" >/dev/null ||
  compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null || missing+=(postgresql)
if [ ${#missing[@]} != 0 ]; then
  if ! command -v apt-get >/dev/null; then
    echo "The tests need what Debian calls ${missing[*]}: install that and run this again" >&2
    exit 1
  fi
  as_root=$([ "$(id -u)" = 0 ] || echo sudo)
  $as_root apt-get update
  $as_root env DEBIAN_FRONTEND=noninteractive apt-get install --yes "${missing[@]}"
fi

target=${CARGO_TARGET_DIR:-target}
PATH=$PATH:$(realpath -m "$target/tools/bin")
command -v cargo-nextest >/dev/null || cargo install --quiet --locked --root "$target/tools" cargo-nextest@0.9.143
testing/regressions/venv.sh

# Every test is a process of its own, in a network namespace of its own. Most of them wait for a
# network of processes, which needs more than one core.
rust_tests() {
  local host profile=default
  host=$(rustc --print host-tuple | tr 'a-z-' 'A-Z_')
  if [ "$(id -u)" != 0 ]; then
    profile=unprivileged
    echo "The tests that need root are left out: those named as_root." >&2
  fi
  env "CARGO_TARGET_${host}_RUNNER=$PWD/testing/isolate" NEXTEST_TEST_THREADS="${NEXTEST_TEST_THREADS:-$((($(nproc) * 5 + 7) / 8))}" \
    cargo nextest run --profile $profile --workspace --all-features --locked "$@"
}

# These share the machine's ports, so they run one after another.
python_tests() {
  sdk/python/test.sh
  crates/ledgers/sqlite-example/test.sh
}

if [ $# != 0 ]; then
  rust_tests "$@"
  exit
fi

rust_tests --no-run
cargo test --quiet --workspace --all-features --locked --doc
python_tests >"$target/python-tests.log" 2>&1 &
python=$! status=0
rust_tests || status=$?
wait $python || status=$?
cat "$target/python-tests.log"
# The checker holds answers to time limits, so it does not share the machine with other networks.
testing/checker/run "${TIDEWATER_BIN:-$target/debug/tidewater}" | tee "$target/checker.log" || status=$?
exit $status
