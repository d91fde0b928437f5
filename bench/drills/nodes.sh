# shellcheck shell=bash
# Starts, stops and questions node processes on loopback. Nodes are numbered from 1.
# The caller sets $tallyhall, $dir, $port and $founders.
# shellcheck disable=SC2154

declare -A pids=()

say() { printf '%4d s  %s\n' "$SECONDS" "$*"; }

fail() {
  say "FAILED: $*; logs are in $dir"
  exit 1
}

address() { echo "127.0.0.1:$((port + 3 * ($1 - 1) + $2))"; }

url() { echo "http://$(address "$1" 0)"; }

start() {
  local n
  for n; do
    "$tallyhall" node --name "node$n" --data "$dir/node$n" --io-threads 1 \
      --http "$(address "$n" 0)" --binary "$(address "$n" 1)" --peer "$(address "$n" 2)" \
      --seeds "$(address 1 2),$(address 2 2),$(address 3 2)" --founders "$founders" \
      >>"$dir/node$n.log" 2>&1 &
    pids[$n]=$!
  done
}

# stop SIGNAL NODE...
stop() {
  local signal=$1 n
  shift
  for n; do kill "-$signal" "${pids[$n]}" || true; done
  for n; do
    wait "${pids[$n]}" || true
    unset "pids[$n]"
  done
} 2>/dev/null

# await WHAT SECONDS COMMAND...
await() {
  local what=$1 began=${EPOCHREALTIME/[.,]/} limit=$2 tenths
  shift 2
  until "$@" >/dev/null 2>&1; do
    ((${EPOCHREALTIME/[.,]/} - began < limit * 1000000)) || fail "not within $limit s: $what"
    sleep 0.2
  done
  tenths=$(((${EPOCHREALTIME/[.,]/} - began) / 100000))
  say "$what after $((tenths / 10)).$((tenths % 10)) s"
}

ready() {
  local n
  for n; do curl -fs -m 2 "$(url "$n")/health/ready" || return; done
}

# admin NODE CALL [BODY]
admin() {
  curl -sS --fail-with-body -m 60 "$(url "$1")/v1/admin/$2" \
    ${3:+-H 'Content-Type: application/json' -d "$3"}
}

# holds NODE CALL JQ_CONDITION
holds() { admin "$1" "$2" | jq -e "$3"; }

whole() { holds "$1" status '.under_replicated == 0 and .moving == 0 and .unavailable == []'; }

# The lightest and the heaviest running node, as parts of the mean.
spread() {
  admin "$1" nodes | jq -c '[.nodes[] | select(.state == "up")] as $up
    | def span(f): ($up | map(f)) | (add / length) as $mean | [min, max | . / $mean * 100 | round / 100];
    {nodes: ($up | length), led: span(.requests_per_s), applied: span(.applied_per_s)}'
}

even() { spread "$1" | jq -e '.led + .applied | min >= 0.75 and max <= 1.25'; }

# Seconds of CPU, and MiB of memory counting shared pages in proportion.
usage() {
  local pid=${pids[$1]}
  awk -v hz="$(getconf CLK_TCK)" '/^Pss:/ { mib = $2 / 1024 } FILENAME ~ /stat$/ { cpu = ($14 + $15) / hz }
    END { print cpu, mib }' "/proc/$pid/stat" "/proc/$pid/smaps_rollup"
}
