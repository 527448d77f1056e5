#!/usr/bin/env bash
# Runs every test, after installing what a fresh machine lacks. CONTRIBUTING.md describes the stages.
#
#   ./test.sh --quick        only the pure tests
#   ./test.sh ARGUMENTS      only the Rust tests that `cargo nextest run ARGUMENTS` selects
#   KEEP_GOING=1 ./test.sh   goes on past a stage that fails, and fails at the end
#
# shellcheck disable=SC2317 # `stage` and `together` call the functions.
set -euo pipefail
cd "$(dirname "$0")"
source testing/stages.sh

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
testing/install "${missing[@]}"

PATH=$PATH:$target/tools/bin
command -v cargo-nextest >/dev/null || cargo install --quiet --locked --root "$target/tools" cargo-nextest@0.9.143
testing/regressions/venv.sh
crates/ledgers/evm/contracts/tools/install.sh >/dev/null

# The cores that the Rust tests divide by their weights, which are in .config/nextest.toml.
# The rest is left to the jobs beside them.
rust_cores=$cores
if has_many_cores; then rust_cores=$((cores * 5 / 8)); fi

# Every test is a process of its own, in a session and a network namespace of its own.
rust_tests() {
  local host profile=default
  host=$(rustc --print host-tuple | tr 'a-z-' 'A-Z_')
  if [ "$(id -u)" != 0 ]; then
    profile=unprivileged
    echo "The tests that need root are left out: those named as_root." >&2
  fi
  env "CARGO_TARGET_${host}_RUNNER=$PWD/testing/own-session $PWD/testing/isolate" NEXTEST_TEST_THREADS="${NEXTEST_TEST_THREADS:-$rust_cores}" \
    cargo nextest run --profile $profile --workspace --all-features --locked "$@"
}

if [ $# != 0 ] && [ "$*" != --quick ]; then
  rust_tests "$@"
  exit
fi

# The Rust tests that time the drain of a large backlog, and so need the disk to themselves.
drain='test(/^drain::/) | test(a_backlog_of_large_notices_drains)'
# Those that need a real disk, and that one disk carries side by side: the tests of disks and backups, and the light deadlines.
disk='binary(disks) | binary(backups) | binary(copied_votes) | (test(/^deadline::/) - test(/^deadline::heavy::/))'
# The others that hold real processes to a time.
deadline='test(/^deadline::/) | binary(hostile_backlogs) | binary(leader_ahead)'
deadline="($deadline | test(/^front_running::/) | test(/^public::.*_the_agents_(store|memory)_/)) - ($drain) - ($disk)"
# Those that start nodes, servers or databases.
networks='package(tidewater-e2e) - binary(dependency_rules) - binary(module_cycles)'
networks="($networks) | (package(tidewater-postgres) & kind(test)) | binary(transport) | binary(eviction) | binary(supervisor)"

build() { rust_tests --no-run; }

rust_pure() { rust_cores=$cores rust_tests --filterset "not (($networks) | ($deadline) | ($drain))"; }
rust_documentation() { cargo test --quiet --workspace --all-features --locked --doc; }
contracts() { crates/ledgers/evm/contracts/test.sh; }
pure_tests() { together rust_pure rust_documentation contracts; }

# Many networks at once saturate one disk. This puts a job's data into memory, if that has room for it
# and lets the tests load the libraries that they build there.
prefer_memory() {
  local needed_kib=$((48 << 20)) shared_kib free_kib
  shared_kib=$(df --output=avail /dev/shm | tail --lines 1) || shared_kib=0
  free_kib=$(awk '/^MemAvailable/ { print $2 }' /proc/meminfo)
  if [ -z "${TMPDIR:-}" ] && ((shared_kib > needed_kib && free_kib > needed_kib)) &&
    ! grep --quiet " /dev/shm .*noexec" /proc/mounts; then
    TMPDIR=$(mktemp --directory /dev/shm/twXXX)
    export TMPDIR
    trap 'rm -rf "$TMPDIR"' EXIT
    chmod 1777 "$TMPDIR"
  fi
}

rust_networks() {
  prefer_memory
  rust_tests --filterset "($networks) - ($deadline) - ($drain) - ($disk)"
}
# These share the machine's ports, so they run one after another.
python_tests() {
  sdk/python/test.sh
  crates/ledgers/sqlite-example/test.sh
}
# The simulation reads no clock, so it runs on the processor time that the networks leave: 300 seeds,
# 30 each with a recovery, a join, lost disks and an absence, and every later one that ever failed.
# Further seeds run under rules 2, among them 300 with restores.
# Linux wakes other threads on a core that runs only idle work, but not on one that runs nice work.
simulation() {
  grep -v '^#' testing/sim/failed-seeds.txt | xargs -n 1 | awk '$1 >= 300' |
    xargs chrt --idle 0 "$target/debug/tidewater-sim" 0..300 1000000..1000030 3000000..3000030 4000000..4000030 5000000..5000030 || return
  for rules in 2 switch; do
    chrt --idle 0 "$target/debug/tidewater-sim" --rules "$rules" 0..60 1000000..1000008 3000000..3000008 \
      1000000000..1000000006 2000000000..2000000008 || return
  done
  chrt --idle 0 "$target/debug/tidewater-sim" --rules 2 8000000..8000020
  chrt --idle 0 "$target/debug/tidewater-sim" --rules 2 9000000..9000020 10000000..10000300
}
planted_bugs() { chrt --idle 0 testing/sim/plant-bugs 0..300; }
next_release() { chrt --idle 0 testing/next-release/build; }
# These build in a folder of their own, so that no altered program can replace one under test.
altered_copies() {
  rm -rf "$target/ci/debug"
  mkdir -p "$target/ci/debug/deps"
  cp -a "$target"/debug/{.fingerprint,build} "$target/ci/debug"
  cp -a "$target"/debug/deps/lib* "$target/ci/debug/deps"
  export CARGO_TARGET_DIR=$target/ci
  together planted_bugs next_release
}
network_tests() { together rust_networks python_tests simulation altered_copies; }

# Nothing else runs meanwhile, and the weights of these never add up to more cores than there are.
deadline_tests() {
  prefer_memory
  if has_many_cores; then rust_cores=$((cores * 3 / 4)); fi
  rust_tests --filterset "$deadline"
}
gateway() {
  prefer_memory
  crates/apps/gateway/test.sh
}
checker() {
  # The first call installs its libraries, which the second could not reach from its namespace.
  testing/checker/run --help >/dev/null
  testing/isolate testing/checker/run "${TIDEWATER_BIN:-$target/debug/tidewater}"
}
outside_tests() { together gateway checker; }

rolling_upgrade() {
  prefer_memory
  TIDEWATER_BIN=${TIDEWATER_BIN:-$target/debug/tidewater} testing/isolate testing/regressions/.venv/bin/python \
    testing/next-release/rolling_upgrade.py "$target/ci/debug/tidewater-next"
}

drain_tests() { rust_tests --filterset "$drain"; }
disk_tests() { rust_cores=$((rust_cores < 12 ? rust_cores : 12)) rust_tests --filterset "$disk"; }

KEEP_GOING=0 stage build
stage pure_tests
if [ $# = 0 ]; then
  stage drain_tests
  stage disk_tests
  stage deadline_tests
  stage outside_tests
  stage network_tests
  stage rolling_upgrade
fi
finish
