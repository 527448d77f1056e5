# shellcheck shell=bash
# Runs and times the stages of test.sh and .ci/run, which source this from the repository's root.
#
# A run leaves its measurements in target/times, as tables that CONTRIBUTING.md describes.

target=$(realpath -m "${CARGO_TARGET_DIR:-target}") cores=$(nproc)
logs=$target/logs status=0
declare -A in_background=()

# Starts the run's clock and tables, unless the script that called this one has done so.
begin() {
  trap end_background EXIT
  [ -z "${TIDEWATER_TIMES:-}" ] || return 0
  export TIDEWATER_TIMES=$target/times TIDEWATER_BEGAN=$EPOCHSECONDS
  is_outermost=1
  rm -rf "$TIDEWATER_TIMES" "$logs"
  mkdir -p "$TIDEWATER_TIMES" "$logs"
  row jobs result start_s wall_s processor_s free_disk_gib job
  row tests exit_code start_s wall_s user_s system_s program test waited_s
  row machine time_s busy_percent stolen_percent runnable free_disk_gib free_memory_gib background_percent
  set -m
  sample_machine </dev/null >/dev/null 2>&1 &
  set +m
  sampler=$!
}

# row TABLE FIELD...
row() (
  IFS=$'\t'
  echo "${*:2}" >>"$TIDEWATER_TIMES/$1.tsv"
)

now() { echo $((EPOCHSECONDS - TIDEWATER_BEGAN)); }
free_disk_gib() { df --output=avail "$target" | awk 'END { print int($1 / 2 ^ 20) }'; }
free_memory_gib() { awk '/^MemAvailable/ { print int($2 / 2 ^ 20) }' /proc/meminfo; }

sample_machine() {
  local old new ticks
  read -ra old </proc/stat
  while sleep 5 && kill -0 $$; do
    read -ra new </proc/stat
    ticks=$(($(IFS=+ && echo "${new[*]:1:8}") - ($(IFS=+ && echo "${old[*]:1:8}"))))
    row machine "$(now)" $((100 - 100 * (new[4] + new[5] - old[4] - old[5]) / ticks)) \
      $((100 * (new[8] - old[8]) / ticks)) "$(awk '/^procs_running/ { print $2 }' /proc/stat)" \
      "$(free_disk_gib)" "$(free_memory_gib)" $((100 * (new[2] - old[2]) / ticks))
    old=("${new[@]}")
  done
}

# A full disk fails tests at random, and late, so a run checks for its room first.
need_disk() {
  local needed=${DISK_GIB:-15} room
  mkdir -p "$target"
  room=$(($(free_disk_gib) + $(du --summarize "$target" | awk '{ print int($1 / 2 ^ 20) }')))
  ((room >= needed)) || {
    echo "A run needs $needed GiB for $target, which has room for $room. DISK_GIB sets that limit." >&2
    exit 1
  }
}

strictly() (
  set -e
  "$1"
)

# job FUNCTION: runs it, and records its result and times. Call it in a subshell, and never as a
# condition, in which bash would ignore the errors inside the function.
job() {
  local began code result=passed wall user system TIMEFORMAT='%0R %0U %0S'
  began=$(now)
  set +e
  { time { strictly "$1" 2>&1; }; } 2>"$logs/$1.time"
  code=$?
  [ $code = 0 ] || result=FAILED
  read -r wall user system < <(tail --lines 1 "$logs/$1.time")
  row jobs $result "$began" "$wall" $((user + system)) "$(free_disk_gib)" "$1"
  echo "=== $result: $1, in $wall s"
  return $code
}

# The same, with all its output at its end, so that jobs do not mix their lines.
quiet_job() {
  local code=0
  job "$1" >"$logs/$1.log" &
  wait $! || code=$?
  cat "$logs/$1.log"
  return $code
}

# Notes a failure, which ends the run unless KEEP_GOING is 1.
fail() {
  status=1
  [ "${KEEP_GOING:-}" = 1 ] || finish
}

stage() {
  echo "=== $1, at $(now) s"
  set +e
  (job "$1")
  local code=$?
  set -e
  [ $code = 0 ] || fail
}

# Whether jobs can run side by side without starving each other.
has_many_cores() { [ "$cores" -ge 16 ]; }

# together FUNCTION...: runs them all, and fails if one does. Only the first prints while it runs.
together() {
  local name pid pids=() code=0
  for name; do
    if [ "$name" = "$1" ]; then job "$name" & else quiet_job "$name" & fi
    pids+=($!)
    has_many_cores || wait $! || true
  done
  for pid in "${pids[@]}"; do wait "$pid" || code=1; done
  return $code
}

# background FUNCTION...: starts jobs that outlast a stage. Each is a process group, which ends with the run.
background() {
  local name
  for name; do
    set -m
    quiet_job "$name" </dev/null &
    set +m
    in_background[$name]=$!
    has_many_cores || await "$name"
  done
}

await() {
  local name pid
  for name; do
    pid=${in_background[$name]:-}
    [ -z "$pid" ] || wait "$pid" || { unset "in_background[$name]" && fail; }
    unset "in_background[$name]"
  done
}

end_background() {
  local group
  for group in "${in_background[@]}" ${sampler:-}; do kill -- "-$group" 2>/dev/null || true; done
}

# Prints each job's result and times, and the tests that failed, and exits.
finish() {
  if [ -n "${is_outermost:-}" ]; then
    echo "=== $0 took $(now) s"
    expand --tabs 8,17,25,38,53 "$TIDEWATER_TIMES/jobs.tsv"
    awk -F '\t' 'NR > 1 && $1 != 0 { print "FAILED", $6, $7 }' "$TIDEWATER_TIMES/tests.tsv"
  fi
  exit $status
}
