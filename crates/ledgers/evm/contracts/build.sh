#!/usr/bin/env bash
# Formats the Solidity, and compiles it into artifacts/, which the Rust includes.
set -euo pipefail
cd "$(dirname "$0")"
# shellcheck source-path=SCRIPTDIR
source tools/env.sh

forge fmt src test
node tools/artifacts.cjs
