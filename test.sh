#!/usr/bin/env bash
# Runs every test, after installing what a fresh machine lacks. Arguments go to `cargo test`, and leave out Python.
set -euo pipefail
cd "$(dirname "$0")"

if ! command -v cargo >/dev/null; then
  echo "Tidewater needs Rust 1.95 or later: see https://rustup.rs" >&2
  exit 1
fi

# The cryptography libraries bring C and assembly of their own, some tests look for processes with `ps`,
# and some run PostgreSQL servers of their own.
missing=()
command -v cc >/dev/null || missing+=(build-essential)
command -v ps >/dev/null || missing+=(procps)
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

cargo test --workspace --all-features --locked "$@"

if [ $# = 0 ]; then
  sdk/python/test.sh
  crates/ledgers/sqlite-example/test.sh
  testing/checker/run "${TIDEWATER_BIN:-${CARGO_TARGET_DIR:-target}/debug/tidewater}"
fi
