#!/usr/bin/env bash
# Tests the Python client in an environment of its own, against TIDEWATER_BIN or else the binary that `cargo test` built.
set -euo pipefail
export TIDEWATER_ARCHIVES=false
cd "$(dirname "$0")/../.."
TIDEWATER_BIN=$(realpath -e "${TIDEWATER_BIN:-${CARGO_TARGET_DIR:-target}/debug/tidewater}")
export TIDEWATER_BIN
if [ -n "${TIDEWATER_VECTORS:-}" ]; then
  TIDEWATER_VECTORS=$(realpath -e "$TIDEWATER_VECTORS")
fi
cd sdk/python

./venv.sh
.venv/bin/pytest --quiet "$@"
