#!/usr/bin/env bash
# closed-files.sh prepare|run CHECKOUT NAME...
# Runs those cases of closed-files.py side by side, each on cores of its own out of 32.
here=$(dirname "$(readlink -f "$0")")
step=$1
checkout=$(readlink -f "$2")
declare -A cases=(
  [split]="0-13 split 170e6 24"
  [rebuild]="14-23 rebuild 120e6 24"
  [month]="24-27 decide 630e6 840"
  [empty]="28-31 decide 1e5 24"
  [expiry]="0-3 expiry 324e6 24"
)
declare -A ports=([split]=0 [rebuild]=60 [month]=120 [empty]=180 [expiry]=240)
for name in "${@:3}"; do
  read -r cores scenario keys hours <<<"${cases[$name]}"
  taskset -c "${CORES:-$cores}" python3 -B "$here/closed-files.py" "$step" "$scenario" "$keys" "$hours" \
    $((${PORT:-7400} + ports[$name])) "$checkout/.tallyhall/data/$name" "$checkout/tallyhall" 2>&1 |
    grep -v 'records.*records' | tail -n 4 | sed -E "s/^([0-9:]{8} )?/$name: /" &
done
wait
