# shellcheck shell=bash
# Functions for the scripts that build an altered copy of the source. They run in the repository's root.

export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$PWD/target}
root=$PWD

# Copies the source to the folder $1 of the target folder, and enters it.
enter_copy() {
  copy=$CARGO_TARGET_DIR/$1
  rm -rf "$copy" && mkdir -p "$copy" && cp -R --parents Cargo.toml Cargo.lock bin crates packaging testing/{byzantine,costly-modules,e2e,harness,sim} "$copy"
  cd "$copy" || exit
  # With a version of its own, the copy shares the built libraries and none of our crates.
  sed -i.orig -E "/^(version|tidewater-)/s/(version = \"[^\"]*)/\1-$1/" Cargo.toml
  cat >>crates/relay/protocol/src/lib.rs <<'RUST'
#[cfg(not(debug_assertions))]
compile_error!("this copy of the source is only for tests");
RUST
}

# Replaces the first occurrence of a text in a file, and fails if the code has moved.
plant() {
  local source
  source=$(<"$1")
  [[ $source == *"$2"* ]] || { echo "$1 no longer holds: $2" >&2; exit 1; }
  printf '%s\n' "${source%%"$2"*}$3${source#*"$2"}" >"$1"
}

# Cargo reads its flags from the folder in which it runs, and other flags would rebuild every library.
# With an example among its targets, it also gives the libraries the features that they have in the tests.
cargo_on_copy() {
  env --chdir "$root" cargo "$@" --manifest-path "$copy/Cargo.toml" --quiet --workspace --all-features --example memory_ledger
}
