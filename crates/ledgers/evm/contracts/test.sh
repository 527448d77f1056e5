#!/usr/bin/env bash
# Checks that artifacts/ is what the source compiles to, and tests that bytecode.
#
#   test.sh ARGUMENTS   only the tests that `forge test ARGUMENTS` selects. Run build.sh first after a change.
set -euo pipefail
cd "$(dirname "$0")"
# shellcheck source-path=SCRIPTDIR
source tools/env.sh

[ $# != 0 ] || node tools/artifacts.cjs --check
POINTS=$(node tools/points.cjs)
MUTATORS=$(node tools/mutators.cjs)
export POINTS MUTATORS
forge test "$@"
