#!/usr/bin/env bash
# Runs every test, after installing what a fresh machine lacks. CONTRIBUTING.md describes the stages.
#
#   ./test.sh --quick           only the pure tests
#   ./test.sh ARGUMENTS         only the Rust tests that `cargo nextest run ARGUMENTS` selects
#   KEEP_GOING=1 ./test.sh      goes on past a stage that fails, and fails at the end
#   NETWORK_SLOTS=20 ./test.sh  runs fewer networks at once
#
# shellcheck disable=SC2317 # `stage`, `together` and `background` call the functions.
set -euo pipefail
cd "$(dirname "$0")"
source testing/stages.sh
source testing/tools.sh
# Only the tests that ask for archives pay for their processes.
export TIDEWATER_ARCHIVES=false

# The slots that a stage's Rust tests divide by their weights, which are in .config/nextest.toml.
# These are upper bounds: `when_room` holds tests back while the machine is busy.
slots=$cores network_slots=$cores deadline_slots=$cores disk_slots=$((cores < 12 ? cores : 12))
if has_many_cores; then network_slots=$((cores * 9 / 8)) deadline_slots=$((cores * 3 / 4)); fi

# Every test is a process of its own, in a session and a network namespace of its own.
rust_tests() {
  local host profile=default
  host=$(rustc --print host-tuple | tr 'a-z-' 'A-Z_')
  if [ "$(id -u)" != 0 ]; then
    profile=unprivileged
    echo "The tests that need root are left out: those named as_root." >&2
  fi
  env "CARGO_TARGET_${host}_RUNNER=$PWD/testing/timed" NEXTEST_TEST_THREADS="${NEXTEST_TEST_THREADS:-$slots}" \
    cargo nextest run --profile $profile --workspace --all-features --locked "$@"
}

# when_room BUSY_PERCENT SAMPLE_S AT_LEAST START_CORES FILTER: starts each test only once testing/admit.py admits it.
when_room() {
  TIDEWATER_ADMISSION="--busy-percent $1 --sample-s $2 --at-least $3 --start-cores $4" rust_tests --filterset "$5"
}

build_tools
if [ $# != 0 ] && [ "$*" != --quick ]; then
  test_tools
  rust_tests "$@"
  exit
fi

# The Rust tests that time the drain of a large backlog, and so need the disk to themselves.
drain='test(/^drain::/) | test(a_backlog_of_large_notices_drains)'
# Those that need a real disk, and that one disk carries side by side: the tests of disks and backups, and the light deadlines.
disk='binary(disks) | binary(backups) | binary(copied_votes) | (test(/^deadline::/) - test(/^deadline::heavy::/))'
# The others that hold real processes to a time.
deadline='test(/^deadline::/) | binary(hostile_backlogs) | binary(leader_ahead)'
# These have a limit or a timeout that a starved network has missed.
deadline+=' | test(/^(a_leader_whose_blocks_seem|leaders_that_omit_work|metrics_call_no_healthy_ledger_down)/)'
deadline+=' | test(/ten_thousand_long_polls|while_a_crowd_floods_the_handshakes|^a_waiting_delivery_does_not_keep|a_name_that_gets_no_answer/)'
deadline+=' | test(a_network_that_prunes_during_the_run) | test(/^long_chains::/)'
deadline+=' | test(/^(a_large_notice_does_not_wait_for_a_pause|a_ledger_that_is_down_blocks_no_other_payment_of_python)/)'
deadline+=' | test(/^(a_replaced_agent_denies_nothing|an_old_hold_refuses_no_later_payment)$/)'
deadline="($deadline | test(/^front_running::/) | test(/^public::.*_the_agents_(store|memory)_/)) - ($drain) - ($disk)"
# Those that start nodes, servers or databases.
networks='package(tidewater-e2e) - binary(dependency_rules) - binary(module_cycles)'
networks="($networks) | (package(tidewater-postgres) & kind(test)) | binary(transport) | binary(eviction) | binary(supervisor)"

rust_build() { cargo test --no-run --quiet --workspace --all-features --locked; }
options=$*
tools() {
  test_tools
  [ "$options" = --quick ] || outside_tools
}
build() { together rust_build tools; }

rust_pure() { rust_tests --filterset "not (($networks) | ($deadline) | ($drain))"; }
rust_documentation() { cargo test --quiet --workspace --all-features --locked --doc; }
contracts() { crates/ledgers/evm/contracts/test.sh; }
pure_tests() { together rust_pure rust_documentation contracts; }

# These read no clock, so they run beside the first stages, on the processor time that those leave.
simulation() { testing/when-idle testing/sim/play-seeds "$target/debug/tidewater-sim"; }
planted_bugs() {
  altered_build planted testing/sim/plant-bugs
  rm -rf "$target/ci/planted"
}
next_release() { altered_build next testing/next-release/build; }
packages() { CARGO_INCREMENTAL=0 testing/when-idle testing/packages; }
# An altered copy builds in a folder of its own, so that no altered program can replace one under test.
# The folder begins with links to the built libraries, which the compiler never changes in place.
altered_build() {
  local folder=$target/ci/$1
  rm -rf "$folder"
  mkdir -p "$folder/debug/deps"
  cp -a "$target"/debug/{.fingerprint,build} "$folder/debug"
  find "$target/debug/deps" -maxdepth 1 -name 'lib*' ! -name 'libtidewater*' -exec ln --target-directory "$folder/debug/deps" {} +
  CARGO_TARGET_DIR=$folder CARGO_INCREMENTAL=0 testing/when-idle "$2"
}

# Many networks at once saturate one disk. This puts a job's data into memory, if that has room for it
# and lets the tests load the libraries that they build there.
prefer_memory() {
  local needed_gib=48 shared_kib
  [ -z "${TMPDIR:-}" ] || return 0
  shared_kib=$(df --output=avail /dev/shm | tail --lines 1) || shared_kib=0
  if ((shared_kib >> 20 >= needed_gib && $(free_memory_gib) >= needed_gib)) &&
    ! grep --quiet " /dev/shm .*noexec" /proc/mounts; then
    TMPDIR=$(mktemp --directory /dev/shm/twXXX)
    export TMPDIR
    trap 'rm -rf "$TMPDIR"' EXIT
    chmod 1777 "$TMPDIR"
  else
    echo "There is no room for the data in memory, so it goes to the disk."
  fi
}

rust_networks() {
  prefer_memory
  # A disk carries fewer of them.
  if has_many_cores && [[ ${TMPDIR:-} != /dev/shm/* ]]; then network_slots=$((cores * 5 / 8)); fi
  slots=${NETWORK_SLOTS:-$network_slots} when_room 65 0.4 $((cores / 4)) 4 "($networks) - ($deadline) - ($drain) - ($disk)"
}
# These share the machine's ports, so they run one after another.
python_tests() {
  local code=0
  testing/own-session testing/no-panics sdk/python/test.sh || code=1
  testing/own-session testing/no-panics crates/ledgers/sqlite-example/test.sh || code=1
  return "$code"
}
# At this size its plays hold nothing to a time. They run in turn, on the disk that the others leave.
checker() { testing/own-session testing/no-panics testing/isolate testing/checker/run "${TIDEWATER_BIN:-$target/debug/tidewater}"; }
network_tests() { together rust_networks python_tests checker; }

rust_disks() { slots=$disk_slots when_room 50 3 $((cores / 16)) 8 "$disk"; }
gateway() {
  prefer_memory
  testing/own-session testing/no-panics crates/apps/gateway/test.sh
}
rolling_upgrade() {
  prefer_memory
  TIDEWATER_BIN=${TIDEWATER_BIN:-$target/debug/tidewater} testing/own-session testing/no-panics testing/isolate \
    testing/regressions/.venv/bin/python testing/next-release/rolling_upgrade.py "$target/ci/next/debug/tidewater-next"
  rm -rf "$target/ci/next"
}
disk_and_outside_tests() { together rust_disks gateway rolling_upgrade; }

# Nothing else runs beside these two, and their weights never add up to more cores than there are.
deadline_tests() {
  prefer_memory
  slots=$deadline_slots when_room 50 5 $((cores / 10)) 10 "$deadline"
}
drain_tests() {
  if has_many_cores; then slots=$((cores * 5 / 8)); fi
  when_room 35 5 1 "$cores" "$drain"
}

need_disk
begin
KEEP_GOING=0 stage build
if [ $# = 0 ]; then background next_release planted_bugs simulation packages; fi
stage pure_tests
if [ $# = 0 ]; then
  stage network_tests
  # Even idle work slows a test, since cores share their caches and a host may ration its time.
  await next_release planted_bugs simulation packages
  stage disk_and_outside_tests
  stage deadline_tests
  stage drain_tests
fi
finish
