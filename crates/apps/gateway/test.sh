#!/usr/bin/env bash
# Tests what other people's programs make of the gateway: Chromium, a validator, a client generator and
# a fuzzer that read the OpenAPI description, and Prometheus. Uses TIDEWATER_BIN, or else the binary that `cargo test` built.
# With --install, it only installs those programs.
set -euo pipefail
export TIDEWATER_ARCHIVES=false
cd "$(dirname "$0")/../../.."
target=$(realpath -e "${CARGO_TARGET_DIR:-target}")
tools=$target/explorer-tools tests=$PWD/crates/apps/gateway/tests

if ! command -v chromium >/dev/null || ! python3 -c 'import ensurepip' || [ ! -x "$tools/usr/bin/promtool" ]; then
  as_root=$([ "$(id -u)" = 0 ] || echo sudo)
  $as_root apt-get update
  $as_root apt-get install --yes --no-install-recommends chromium fonts-dejavu-core python3-venv
  # Unpacked, since installing it would start a Prometheus.
  mkdir -p "$tools" && (cd "$tools" && apt-get download prometheus && dpkg-deb --extract prometheus_*.deb .)
fi
if [ ! -x "$tools/venv/bin/openapi-python-client" ]; then
  python3 -m venv "$tools/venv"
  "$tools/venv/bin/pip" install --quiet playwright==1.66.1 schemathesis==4.32.5 \
    openapi-spec-validator==0.9.0 openapi-python-client==0.29.1
fi
[ "${1:-}" != --install ] || exit 0

binary=$(realpath -e "${TIDEWATER_BIN:-$target/debug/tidewater}")
"$tools/usr/bin/promtool" test rules packaging/prometheus/alerts_test.yml

folder=$(mktemp -d) && cd "$folder"
export TIDEWATER_DIR=$folder/network
coproc up { exec "$binary" up --json --http 127.0.0.1:0 --kinds reference,reference,postgres --validators 4 --relayers 1 --accounts 200 --archives true 2>up.log; }
trap "kill $up_PID; wait; rm -rf '$folder'" EXIT
read -r ready <&"${up[0]}"
url=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["http"])' <<<"$ready")

"$tools/venv/bin/python" "$tests/browse.py" "$binary" "$url"
"$tools/venv/bin/python" "$tests/browse_faults.py" "$binary"
"$tools/venv/bin/python" "$tests/browse_statements.py" "$binary"
PATH=$tools/venv/bin:$PATH python "$tests/generated_client.py" "$url"
"$tools/venv/bin/schemathesis" --config-file "$tests/schemathesis.toml" run "$url/openapi.json" \
  --generation-deterministic --max-examples 50 --request-timeout 60 --max-response-time 60 --suppress-health-check too_slow
