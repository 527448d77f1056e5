# shellcheck shell=bash
# Installs the tools, and tells forge and Node.js where they are. Sourced from the folder of foundry.toml.

bin=$(tools/install.sh)
evm=$(dirname "$bin")/evm
export PATH=$bin:$PATH NODE_PATH=$evm/node_modules
export FOUNDRY_SOLC=$PWD/tools/solc.cjs FOUNDRY_OUT=$evm/out FOUNDRY_CACHE_PATH=$evm/cache
export FOUNDRY_REMAPPINGS=@openzeppelin/=$NODE_PATH/@openzeppelin/
export FOUNDRY_TEST_FAILURES_FILE=$evm/cache/failures
export FOUNDRY_FUZZ_FAILURE_PERSIST_DIR=$evm/cache/fuzz FOUNDRY_INVARIANT_FAILURE_PERSIST_DIR=$evm/cache/invariant
