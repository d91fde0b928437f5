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
  : >"$dir/bench.log"
  : >"$dir/dev.log"
  "$tallyhall" dev --testing --nodes "$1" --dir "$dir/cluster" --port "$port" "${@:2}" >"$dir/dev.log" 2>&1 &
  dev=$!
  local give_up=$((SECONDS + 120))
  until grep -q '^ready' "$dir/dev.log"; do
    { kill -0 "$dev" && ((SECONDS < give_up)); } 2>/dev/null || fail "the cluster did not start"
    sleep 0.1
  done
}

# confine NODES_PER_CORE: the nodes take the first cores.
confine() {
  local pid index=0
  for pid in $(node_pids); do
    # A thread that ends meanwhile fails the call.
    until taskset -a -p -c "${cores[index / $1]}" "$pid" >/dev/null 2>&1; do
      kill -0 "$pid" || fail "a node ended"
    done
    index=$((index + 1))
  done
}

# await_bench PATTERN: until the bench in the background prints that, or ends.
await_bench() {
  until grep -q "$1" "$dir/bench.log" || ! kill -0 $! 2>/dev/null; do sleep 0.02; done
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
  taskset -c "$(IFS=, && echo "${generator_cores[*]}")" "$tallyhall" bench "$dir/workload.json" \
    --scale "$scale" --cluster "$dir/cluster/cluster.json" --report "$dir/report.json" "${@:3}" \
    >"$dir/bench.log" 2>&1 || fail "bench or its audit: $(tail -n 3 "$dir/bench.log")"
}

# Evaluates jq on the last report.
report() { jq -r "def r: . * 10 | round / 10; $1" "$dir/report.json"; }
