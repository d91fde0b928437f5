#!/usr/bin/env bash
# closed-files.sh prepare|run CHECKOUT NAME...
# Runs those cases of closed-files.py side by side, on 32 cores. Each node has four of its own.
here=$(dirname "$(readlink -f "$0")")
step=$1
checkout=$(readlink -f "$2")
declare -A cases=(
  [split]="0-31 split 170e6 24"
  [rebuild]="0-15 rebuild 200e6 24"
  [month]="0-7 decide 630e6 840"
  [empty]="8-15 decide 1e5 24"
  [expiry]="16-23 expiry 324e6 24"
  [flood]="20-31 flood 100e6 24"
)
declare -A ports=([split]=0 [rebuild]=60 [month]=120 [empty]=180 [expiry]=240 [flood]=300)
for name in "${@:3}"; do
  read -r cores scenario keys hours <<<"${cases[$name]}"
  taskset -c "${CORES:-$cores}" python3 -B "$here/closed-files.py" "$step" "$scenario" "$keys" "$hours" \
    $((${PORT:-7400} + ports[$name])) "$checkout/.tallyhall/data/$name" "$checkout/tallyhall" 2>&1 |
    grep -v 'records.*records' | tail -n 6 | sed -E "s/^([0-9:]{8} )?/$name: /" &
done
wait
