#!/usr/bin/env bash
# Installs anvil, forge, solc and the Solidity libraries from npm into target/tools/evm, unless they are there.
# Links anvil and forge into target/tools/bin, and prints that folder.
set -euo pipefail
here=$(realpath "$(dirname "$0")")
cd "$here/../../../../.."
tools=$(realpath -m "${CARGO_TARGET_DIR:-target}/tools")

if ! cmp --silent "$here/package-lock.json" "$tools/evm/installed.json"; then
  command -v npm >/dev/null || testing/install npm >&2
  mkdir -p "$tools/evm" "$tools/bin"
  cp "$here"/package{,-lock}.json "$tools/evm"
  cd "$tools/evm"
  npm ci --include=dev --include=optional --ignore-scripts --no-audit --no-fund --loglevel error >&2
  # These are the programs themselves. A signal to npm's wrapper would leave its anvil running.
  for program in anvil forge; do
    path=$(realpath -e node_modules/@foundry-rs/$program-*/bin/$program)
    ln --symbolic --force --relative "$path" "$tools/bin/$program"
  done
  cp package-lock.json installed.json
fi
echo "$tools/bin"
