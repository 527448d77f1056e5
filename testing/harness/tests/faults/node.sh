#!/bin/sh
# Takes the place of every role in faults.rs, and logs how it was started.
# A silent attacker owns up to withholding, a replaying one is slow to start, a flooding one dies, and any other does nothing.
echo "$1 $6"
[ "$6" = silent ] && echo '{"withheld": 1}' > "${10}"
[ "$6" = replay ] && sleep 0.2 && echo '{"sent": 1}' > "${10}"
[ "$6" = flood ] && exit 9
exec sleep 600
