# shellcheck shell=bash disable=SC2154 # stages.sh sets `target`.
# Installs what a fresh machine lacks. test.sh and .ci/run source this after stages.sh.

PATH=$PATH:$target/tools/bin

# The cryptography libraries bring C and assembly of their own.
build_tools() {
  command -v cargo >/dev/null || {
    echo "Tidewater needs Rust 1.95 or later: see https://rustup.rs" >&2
    exit 1
  }
  command -v cc >/dev/null || testing/install build-essential
}

# What the Rust tests need. Some look for processes with `ps`, some run PostgreSQL servers of their own,
# and the scripts of testing/regressions use a few more programs.
test_tools() {
  local program missing=()
  command -v ps >/dev/null || missing+=(procps)
  for program in curl jq openssl; do command -v $program >/dev/null || missing+=("$program"); done
  PATH=$PATH:/usr/sbin:/sbin command -v ip >/dev/null || missing+=(iproute2)
  PATH=$PATH:/usr/sbin command -v nginx >/dev/null || missing+=(nginx-light)
  python3 -c 'import ensurepip' 2>/dev/null || missing+=(python3-venv)
  command -v "${TIDEWATER_POSTGRES_BIN:+$TIDEWATER_POSTGRES_BIN/}initdb" >/dev/null ||
    compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null || missing+=(postgresql)
  testing/install "${missing[@]}"

  command -v cargo-nextest >/dev/null || cargo install --quiet --locked --root "$target/tools" cargo-nextest@0.9.143
  testing/regressions/venv.sh
  crates/ledgers/evm/contracts/tools/install.sh >/dev/null
}

# What the Python client's tests, the outside checker and the browser's tests need.
outside_tools() {
  testing/checker/run --help >/dev/null
  crates/apps/gateway/test.sh --install
}
