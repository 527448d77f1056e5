#!/usr/bin/env bash
# Runs the connector check on the SQLite ledger, and then pays to and from it in a local network.
# It uses TIDEWATER_BIN, or else the binary that `cargo test` built.
set -euo pipefail
cd "$(dirname "$0")/../../.."
tidewater=$(realpath -e "${TIDEWATER_BIN:-${CARGO_TARGET_DIR:-target}/debug/tidewater}")
cd crates/ledgers/sqlite-example

./setup.sh
.venv/bin/python -m unittest --quiet tests/test_addresses.py tests/test_cases.py tests/test_restore.py
"$tidewater" connector check --serve '.venv/bin/python ledger.py serve' --app '.venv/bin/python ledger.py'

work=$(mktemp -d)
export TIDEWATER_DIR=$work/network TIDEWATER_DATA=$work

# Stops the network and the connector. After a failure it keeps their logs and data.
finish() {
  local code=$?
  jobs -p | xargs --no-run-if-empty kill 2>/dev/null || true
  wait
  if [ $code = 0 ]; then rm -rf "$work"; else echo "FAILED. The logs and data are in $work" >&2; fi
}
trap finish EXIT

ledger() { .venv/bin/python ledger.py "$@"; }

# json KEY...: prints the value under these nested keys of the JSON object on standard input.
json() { .venv/bin/python -c 'import functools, json, sys; print(functools.reduce(dict.get, sys.argv[1:], json.load(sys.stdin)))' "$@"; }

reference_balance() { "$tidewater" balance "$1" --json | json balances EUR; }

# await EXPECTED COMMAND...: repeats a read until it prints EXPECTED, for two minutes at most.
await() {
  local expected=$1 deadline=$((SECONDS + 120)) found
  shift
  until found=$("$@" 2>&1) && [ "$found" = "$expected" ]; do
    if [ $SECONDS -ge $deadline ]; then
      echo "$*: expected '$expected', found '$found'" >&2
      exit 1
    fi
    sleep 0.2
  done
}

start_connector() {
  .venv/bin/python ledger.py serve >>"$work/connector.log" 2>&1 &
  connector=$!
}

"$tidewater" up --ledgers 2 --kinds connector,reference --validators 4 --relayers 1 --accounts 100 \
  --http 127.0.0.1:0 --json >"$work/up.json" 2>"$work/up.log" &
await 1 grep --count sockets "$work/up.json"
TIDEWATER_SOCKET=$(json ledgers sockets london <"$work/up.json")
export TIDEWATER_SOCKET
start_connector
await "$TIDEWATER_SOCKET" find "$TIDEWATER_SOCKET" -type s
ledger open alice >/dev/null

# Every funded account of frankfurt opens with 10,000,000,000.00 EUR.
"$tidewater" send transfer --from frankfurt/0 --to london/alice --asset EUR --amount 12.50 --wait --timeout 120 >/dev/null
await 1250 ledger balance alice EUR
echo "ok      a payment from the reference ledger is credited"

paid=$(ledger send alice frankfurt 7 EUR 250 'Invoice 1')
await delivered ledger status "$paid"
await 10000000002.50 reference_balance frankfurt/7
"$tidewater" proof "london/frankfurt/$(ledger sequence "$paid")" --out "$work/paid.proof" >/dev/null
"$tidewater" verify "$work/paid.proof" >/dev/null
echo "ok      a payment to the reference ledger is credited, and its proof verifies"

# Both ledgers accept payments while the connector is down.
kill -KILL "$connector"
wait "$connector" 2>/dev/null || true
"$tidewater" send transfer --from frankfurt/0 --to london/alice --asset EUR --amount 1.00 --timeout 120 >/dev/null
paid=$(ledger send alice frankfurt 7 EUR 300 'Invoice 2')
await waiting ledger status "$paid"
await 700 ledger balance alice EUR
start_connector
await delivered ledger status "$paid"
await 800 ledger balance alice EUR
await 10000000005.50 reference_balance frankfurt/7
echo "ok      payments made while the connector was killed arrive after its restart"

refused=$(ledger send alice frankfurt nobody EUR 500 'Invoice 3')
await refused ledger status "$refused"
await 800 ledger balance alice EUR
echo "ok      a payment that the reference ledger refuses is refunded"

# The receipt says "refused", so this command exits with 1.
"$tidewater" send transfer --from frankfurt/0 --to london/nobody --asset EUR --amount 4.00 --wait --timeout 120 >"$work/refused.txt" || true
grep --quiet 'refused it .* the recipient is unknown' "$work/refused.txt"
await 9999999986.50 reference_balance frankfurt/0
echo "ok      a payment that the SQLite ledger refuses is refunded"

# The backup lacks a new account, a credit to it, and a payment with its key.
copy() { .venv/bin/python -c 'import sqlite3, sys; a, b = map(sqlite3.connect, sys.argv[1:]); a.backup(b)' "$work/$1" "$work/$2"; }
copy ledger.db backup.db
ledger open bob >/dev/null
"$tidewater" send transfer --from frankfurt/1 --to london/bob --asset EUR --amount 9.00 --wait --timeout 120 >/dev/null
paid=$(ledger send bob frankfurt 8 EUR 400 'Invoice 4' invoice-4)
await delivered ledger status "$paid"
sent_ms=$(ledger sent-ms "$paid") ended_ms=$(ledger ended-ms "$paid")
[ "$ended_ms" -gt $((sent_ms - 2000)) ]
kill -KILL "$connector"
wait "$connector" 2>/dev/null || true
copy backup.db ledger.db
start_connector
# advice START: prints the command in backquotes that begins so, without the program's name.
advice() { grep --only-matching --max-count 1 "\`tidewater $1[^\`]*" | cut --delimiter ' ' --fields 2-; }
is_advised() { { "$tidewater" health || true; } | advice 'agent replay --config' >"$work/advice" && echo yes; }
await yes is_advised
xargs "$tidewater" <"$work/advice" >"$work/replay.txt"
grep --quiet "Put back send $paid with key \"invoice-4\"" "$work/replay.txt"
grep --quiet 'have refused 1 debits and credits' "$work/replay.txt"
ledger open bob >/dev/null
await 500 ledger balance bob EUR
if ledger send bob frankfurt 8 EUR 1 'Too early' 2>/dev/null; then exit 1; fi
advice 'agent open-gate' <"$work/replay.txt" | xargs "$tidewater" >/dev/null
await "$paid" ledger send bob frankfurt 8 EUR 400 'Invoice 4' invoice-4
await delivered ledger status "$paid"
await 500 ledger balance bob EUR
await 10000000004.00 reference_balance frankfurt/8
await "$sent_ms" ledger sent-ms "$paid"
await "$ended_ms" ledger ended-ms "$paid"
echo "ok      a backup is brought forward as \`health\` says, with its times, and a repeated key pays nothing"

# Nothing was applied twice: alice holds exactly what frankfurt's two accounts have lost together.
await 800 ledger balance alice EUR
await 10000000005.50 reference_balance frankfurt/7
"$tidewater" positions >/dev/null
echo "ok      the two ledgers agree on their position"
