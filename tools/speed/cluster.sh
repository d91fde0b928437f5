# shellcheck shell=bash
# Starts a dev cluster, sends it audited load, and stops it.
# The caller sets $tallyhall, $dir, $port, $scale and $cores.
# shellcheck disable=SC2154

dev=

fail() {
  echo "FAILED: $*; logs are in $dir" >&2
  exit 1
}

# start NODES [DEV_OPTION...]
start() {
  stop
  rm -rf "$dir/cluster"
  generator_cores=("${cores[@]}")
  : >"$dir/dev.log"
  "$tallyhall" dev --testing --nodes "$1" --dir "$dir/cluster" --port "$port" "${@:2}" >"$dir/dev.log" 2>&1 &
  dev=$!
  local give_up=$((SECONDS + 120))
  until grep -q '^ready' "$dir/dev.log"; do
    { kill -0 "$dev" && ((SECONDS < give_up)); } 2>/dev/null || fail "the cluster did not start"
    sleep 0.1
  done
}

# Gives each of that many nodes one core, and the generator the rest.
start_confined() {
  ((${#cores[@]} > $1)) || fail "$1 nodes and the generator need more than ${#cores[@]} cores"
  start "$1" --jvm-option=-XX:ActiveProcessorCount=1
  local pid
  for pid in $(node_pids); do
    # A thread that ends meanwhile fails the call.
    until taskset -a -p -c "${generator_cores[0]}" "$pid" >/dev/null 2>&1; do
      kill -0 "$pid" || fail "a node ended"
    done
    generator_cores=("${generator_cores[@]:1}")
  done
}

stop() {
  if [[ -n $dev ]]; then
    kill "$dev" 2>/dev/null || true
    wait "$dev" || true
  fi
  dev=
}

node_pids() { jq '.nodes[].pid' "$dir/cluster/cluster.json"; }

# All nodes' CPU time so far.
cpu_us() {
  node_pids | sed 's|.*|/proc/&/stat|' | xargs cat |
    awk -v hz="$(getconf CLK_TCK)" '{ ticks += $14 + $15 } END { printf "%.0f\n", ticks * 1e6 / hz }'
}

# bench WORKLOAD JQ_CHANGE [BENCH_OPTION...]
bench() {
  jq "$2" "$1" >"$dir/workload.json"
  # A heap that grows during the run stalls the generator on page faults.
  TALLYHALL_JAVA_OPTS=${GENERATOR_JAVA_OPTS:--XX:InitialRAMPercentage=8 -XX:+AlwaysPreTouch} \
    taskset -c "$(IFS=, && echo "${generator_cores[*]}")" "$tallyhall" bench "$dir/workload.json" \
    --scale "$scale" --cluster "$dir/cluster/cluster.json" --report "$dir/report.json" "${@:3}" \
    >"$dir/bench.log" 2>&1 || fail "bench or its audit: $(tail -n 3 "$dir/bench.log")"
}

# Evaluates jq on the last report.
report() { jq -r "def r: . * 10 | round / 10; $1" "$dir/report.json"; }
