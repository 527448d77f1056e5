#!/bin/bash
# test: deadline::a_wiped_replica_behind_a_narrow_link_catches_up_in_time
#   bug: ledger-6
# ledger-6: a wiped replica behind a link of 15 Mbit/s catches up within 80 s.
exec "${TIDEWATER_BIN:?}" bench "$(dirname "$0")/slow-link.toml" --seed 1
