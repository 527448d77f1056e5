# shellcheck shell=bash
# Runs and times the stages of test.sh and .ci/run, which source this from the repository's root.

target=$(realpath -m "${CARGO_TARGET_DIR:-target}") cores=$(nproc)
results=() status=0

# stage FUNCTION: runs it. A failure ends the run, unless KEEP_GOING is 1.
stage() {
  local began=$SECONDS code verdict=passed
  echo "=== $1"
  # Bash would ignore errors inside a function that ran as a condition.
  set +e
  (
    set -e
    "$1"
  )
  code=$?
  set -e
  [ $code = 0 ] || verdict=FAILED status=1
  results+=("$(printf '%s %5d s  %s' $verdict $((SECONDS - began)) "$1")")
  echo "=== ${results[-1]}"
  [ $code = 0 ] || [ "${KEEP_GOING:-}" = 1 ] || finish
}

# Prints each stage's result and time, and exits.
finish() {
  printf '%s\n' "=== $0 took $SECONDS s" "${results[@]}"
  exit $status
}

# Whether a stage's jobs can run side by side without starving each other.
has_many_cores() { [ "$cores" -ge 16 ]; }

# together FUNCTION...: runs them all, and fails if one does. The first prints at once, and the others after it.
together() {
  local job logs=$target/logs failed=()
  local -A pids
  mkdir -p "$logs"
  for job; do
    if [ "$job" = "$1" ]; then
      timed "$job" &
    else
      timed "$job" >"$logs/$job.log" 2>&1 &
    fi
    pids[$job]=$!
    has_many_cores || wait $! || true
  done
  for job; do
    wait "${pids[$job]}" || failed+=("$job")
    [ "$job" = "$1" ] || cat "$logs/$job.log"
  done
  [ ${#failed[@]} = 0 ] || { printf 'FAILED: %s\n' "${failed[@]}" && return 1; }
}

timed() {
  local began=$SECONDS
  "$1"
  echo "--- $1 passed, in $((SECONDS - began)) s"
}
