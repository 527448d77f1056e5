#!/usr/bin/env bash
# Makes .venv, which the client's tests and the checker share, after installing what a fresh machine lacks.
set -euo pipefail
cd "$(dirname "$0")"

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
