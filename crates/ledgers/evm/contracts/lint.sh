#!/usr/bin/env bash
# Checks the Solidity's format, and lints it.
set -euo pipefail
cd "$(dirname "$0")"
# shellcheck source-path=SCRIPTDIR
source tools/env.sh

forge fmt --check src test
forge lint --deny warnings src test
