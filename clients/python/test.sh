#!/usr/bin/env bash
# Tests the Python client in an environment of its own, against TIDEWATER_BIN or else the binary that `cargo test` built.
set -euo pipefail
cd "$(dirname "$0")/../.."
TIDEWATER_BIN=$(realpath -e "${TIDEWATER_BIN:-${CARGO_TARGET_DIR:-target}/debug/tidewater}")
export TIDEWATER_BIN
if [ -n "${TIDEWATER_VECTORS:-}" ]; then
  TIDEWATER_VECTORS=$(realpath -e "$TIDEWATER_VECTORS")
fi
cd clients/python

if ! python3 -c 'import ensurepip, tomllib' 2>/dev/null; then
  if ! command -v apt-get >/dev/null; then
    echo "The Python client needs Python 3.11 or later, with venv" >&2
    exit 1
  fi
  as_root=$([ "$(id -u)" = 0 ] || echo sudo)
  $as_root apt-get update
  $as_root apt-get install --yes python3-venv
fi

if ! cmp --silent pyproject.toml .venv/installed.toml; then
  python3 -m venv --clear .venv
  .venv/bin/pip install --quiet --editable '.[test]'
  cp pyproject.toml .venv/installed.toml
fi

.venv/bin/pytest --quiet "$@"
