#!/usr/bin/env bash
# Makes .venv, in which the scripts of this folder and of ../checker/chaos run.
set -euo pipefail
cd "$(dirname "$0")"

if ! cmp --silent requirements.txt .venv/installed.txt; then
  python3 -m venv --clear .venv
  .venv/bin/pip install --quiet --requirement requirements.txt
  cp requirements.txt .venv/installed.txt
fi
