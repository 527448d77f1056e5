#!/usr/bin/env bash
# Makes .venv, and generates the gRPC stubs beside ledger.py. It needs Python 3.11 or later, with venv.
set -euo pipefail
cd "$(dirname "$0")"

if ! cmp --silent requirements.txt .venv/installed.txt; then
  python3 -m venv --clear .venv
  .venv/bin/pip install --quiet --requirement requirements.txt
  cp requirements.txt .venv/installed.txt
fi
.venv/bin/python -m grpc_tools.protoc -I ../../relay/connector/proto --python_out=. --grpc_python_out=. connector.proto
