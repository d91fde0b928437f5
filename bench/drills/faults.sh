# shellcheck shell=bash
# Drills that harm one node at a time: its process, then its disk. See docs/replication.md.
# shellcheck disable=SC2154

# Crashes and freezes each of three nodes, and prints the longest wait that each fault caused.
drill_failover() {
  local n faults=()
  start 1 2 3
  await "3 nodes are ready" 60 ready 1 2 3
  load 1 75 . --library-resends
  for n in 1 2 3; do
    faults+=("crash $EPOCHSECONDS")
    stop KILL "$n"
    sleep 3
    start "$n"
    await "node$n is restarted and ready" 60 ready "$n"
    sleep 4
    faults+=("freeze $EPOCHSECONDS")
    kill -STOP "${pids[$n]}"
    sleep 4
    kill -CONT "${pids[$n]}"
    sleep 4
  done
  audit
  say "longest waits, in ms: $(jq -c '(.started_at | sub("\\..*"; "Z") | fromdate) as $start
    | .groups.skewed.by_second.max_ms as $seconds
    | [$ARGS.positional[] | split(" ") | (.[1] | tonumber - $start) as $at
      | {fault: .[0], ms: ($seconds[$at - 2:$at + 3] | max | round)}]
    | group_by(.fault) | map({(.[0].fault): map(.ms)}) | add' \
    "$dir/report.json" --args "${faults[@]}")"
}

# harm NODE WHAT COMMAND...: kills the node, runs the command in its folder, and starts it again.
harm() {
  stop KILL "$1"
  (cd "$dir/node$1" && "${@:3}")
  start "$1"
  await "node$1 is ready with $2" 60 ready "$1"
  await "every range is whole" 90 whole "$1"
}

# Overwrites a few bytes near the start of each file with the prefix.
rot() {
  local file
  for file in "$1"*; do
    [[ -f $file ]] || fail "there is no $1 file to damage"
    printf 'rotten' | dd of="$file" bs=1 seek=300 conv=notrunc status=none
  done
}

empty_folder() { find . -mindepth 1 -delete; }

restore() { empty_folder && cp -r "$1"/. .; }

logged() { grep -q "$2" "$dir/node$1.log"; }

has_ended() { ! kill -0 "${pids[$1]}"; }

# Needs strace, and a mount namespace for node3's small disk: run it through `unshare -rm`.
drill_disks() {
  mkdir "$dir/node3"
  mount -t tmpfs -o size=1g small "$dir/node3" || fail "run this drill through unshare -rm"
  start 1 2 3
  await "3 nodes are ready" 60 ready 1 2 3
  load 1 130 ".groups[0].history = (2000000 / $scale | round)"
  kill -STOP "${pids[2]}"
  cp -r "$dir/node2" "$dir/old-copy"
  kill -CONT "${pids[2]}"

  harm 1 "a damaged log" rot log-
  harm 3 "a damaged checkpoint" rot checkpoint
  harm 1 "damaged records" rot records-
  harm 2 "an old copy of its disk" restore "$dir/old-copy"
  harm 1 "an empty disk" empty_folder

  cat /dev/zero >"$dir/node3/filler" 2>/dev/null || true
  await "node3 finds its disk full" 60 logged 3 'disk is full\|No room'
  sleep 5
  rm "$dir/node3/filler"
  await "node3 is ready with room again" 60 ready 3

  strace -fq -o /dev/null -e fdatasync -e inject=fdatasync:error=EIO -p "${pids[2]}" &
  await "node2 stops when a sync fails" 20 has_ended 2
  harm 2 "the disk whose sync failed" true
  audit
  stop KILL 3
  umount "$dir/node3"
}
