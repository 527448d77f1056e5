#!/usr/bin/env bash
# Runs every test, after installing what a fresh machine lacks. Arguments go to `cargo test`, and leave out Python.
set -euo pipefail
cd "$(dirname "$0")"

if ! command -v cargo >/dev/null; then
  echo "Tidewater needs Rust 1.95 or later: see https://rustup.rs" >&2
  exit 1
fi

# The cryptography libraries bring C and assembly of their own, and some tests look for processes with `ps`.
if ! command -v cc >/dev/null || ! command -v ps >/dev/null; then
  if ! command -v apt-get >/dev/null; then
    echo "Tidewater needs a C compiler and ps: install them and run this again" >&2
    exit 1
  fi
  as_root=$([ "$(id -u)" = 0 ] || echo sudo)
  $as_root apt-get update
  $as_root apt-get install --yes build-essential procps
fi

cargo test --workspace --all-features --locked "$@"

if [ $# = 0 ]; then
  sdk/python/test.sh
  testing/checker/run "${TIDEWATER_BIN:-${CARGO_TARGET_DIR:-target}/debug/tidewater}"
fi
