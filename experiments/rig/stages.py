#!/usr/bin/env python3
"""stages.py FOLDER [FROM TO]...: where traced calls spent their time, in ms. Set LENGTH to the run's seconds."""

import gzip
import json
import os
import sys
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean, median

MODE_MS = int(os.environ.get("MODE_MS", "2000"))
rows = defaultdict(list)
for first in Path(sys.argv[1]).rglob("trace-*.0"):
    machine = first.stem if first.parent == Path(sys.argv[1]) else first.parent.parent.name
    text = gzip.decompress(b"".join(f.read_bytes() for f in sorted(first.parent.glob(first.stem + ".*"))))
    last = 0
    for line in text.decode().splitlines():
        kind, plain, *fields = line.split()
        row = [int(f) for f in fields[: int(plain)]]
        for field in fields[int(plain) :]:
            last += 0 if field == "x" else int(field)
            row.append(None if field == "x" else last / 20)
        rows[kind].append((machine, row))

zero = max(r[3] for _, r in rows["C"]) - 1e3 * int(os.environ.get("LENGTH", "60"))
modes = 1 + max(r[13] for _, r in rows["T"])
attempts, served, followed = defaultdict(list), defaultdict(list), {}
for machine, r in rows["A"]:
    attempts[machine, r[0]].append(r)
for machine, r in rows["S"]:
    served[r[0], r[1]].append((machine, r))
for machine, r in rows["F"]:
    followed[r[0], r[1], r[3]] = (machine, r)
led = {(r[0], r[1]): r for _, r in rows["L"]}


def commit_stages(entry: list) -> tuple[str | None, dict[str, float] | None]:
    follower, f = followed.get((entry[0], entry[1], entry[3]), (None, None))
    if f is None or None in f or entry[5] is None:
        return None, None
    proposed, sent, _, _, _, _, _, _, last_poll, acked, applied = entry[4:]
    f_last, _, read, _, asked, began, ended, synced, f_acked = f[4:]
    unread = (read - f_last) / 2
    unread_ack = (acked - last_poll) / 2
    return follower, {
        "  to its frame": sent - proposed,
        "  wire, both ways": acked - sent - (f_acked - read) - unread - unread_ack,
        "  follower's beat*": unread,
        "  follower: sync's turn": asked - read,
        "  follower: sync's thread": began - asked,
        "  follower: sync": ended - began,
        "  follower: sync heard": synced - ended,
        "  follower: to its ack": f_acked - synced,
        "  leader's beat*": unread_ack,
        "  leader's sync, to apply": applied - acked,
    }


calls = []
for machine, (key, hot, retries, start, end) in rows["C"]:
    mine = [a for a in attempts[machine, key] if a[3] and start - 1 < a[2] and abs(a[4] - end) < 0.5]
    found = [s for s in served[key, mine[0][1]] if abs(s[1][6] - mine[0][3]) < 3000] if mine else []
    call = {"hot": hot, "at": start, "total": end - start, "generator": machine, "server": None, "follower": None}
    calls.append(call)
    if len(found) != 1:
        continue
    call["server"], s = found[0]
    _, _, routed, flushed, heard = mine[0]
    last_poll, poll, read, started, proposed, replied, handed, delivered, written = s[4:]
    if None in (started, replied, handed, last_poll):
        continue
    unread = min(3, (poll - last_poll) / 2) + min(read - poll, 0)
    proposed = proposed if proposed and proposed >= started else None
    call["stages"] = {
        "generator, window, resends": routed - start,
        "pace": flushed - routed,
        "wire, and caller's read": heard - flushed - (written - read) - unread,
        "I/O thread's round*": unread,
        "to the turn": started - read,
        "to its entry": (proposed or replied) - started,
        "commit": replied - (proposed or replied),
        "rest of the turn": handed - replied,
        "to the I/O thread": delivered - handed,
        "answer's round, hold": written - delivered,
    }
    if proposed and (s[2], s[3]) in led:
        call["follower"], call["commit"] = commit_stages(led[s[2], s[3]])


def stolen(machine: str, low: float, high: float) -> float:
    found = list(Path(sys.argv[1]).glob(f"{machine}/*/threads.json"))
    seconds = json.loads(found[0].read_text())["rows"] if found else []
    return mean([r["machine"][7] for r in seconds if low <= r["second"] < high] or [0])


def mode_of(ms: float) -> int | None:
    return int(ms // MODE_MS % modes) if ms % MODE_MS > 300 and ms % MODE_MS < MODE_MS - 60 or modes == 1 else None


def column(some: list[dict]) -> dict[str, float]:
    out = {"total": mean(c["total"] for c in some), "calls": len(some)}
    for part in ("stages", "commit"):
        have = [c[part] for c in some if c.get(part)]
        out |= {name: mean(h[name] for h in have) for name in (have[0] if have else ())}
    return out


def show(title: str, columns: dict[str, dict[str, float]]) -> None:
    print(f"{title:28}", *(f"{name:>8}" for name in columns))
    for name in max(columns.values(), key=len):
        print(f"{name:28}", *(f"{c.get(name, float('nan')):8.1f}" for c in columns.values()))


bounds = [float(a) for a in sys.argv[2:]] or [25, 40, 50, 60]
for low, high in zip(bounds[::2], bounds[1::2], strict=True):
    robbed = {g for g in {c["generator"] for c in calls} if stolen(g, low, high) > int(os.environ.get("MOST_STOLEN", "25"))}
    print("Without the generators", *sorted(robbed))
    for hot in (1, 0):
        middles, tails, notes = {}, {}, []
        for mode in range(modes):
            some = [c for c in calls if c["hot"] == hot and c["generator"] not in robbed and low <= (c["at"] - zero) / 1e3 < high and mode_of(c["at"]) == mode]
            some.sort(key=lambda c: c["total"])
            n = len(some)
            if n < 100:
                continue
            middles[f"mid {mode}"] = column(some[n * 2 // 5 : n * 3 // 5])
            slow = some[n * 99 // 100 :]
            tails[f"1% {mode}"] = column(slow) | {"total": slow[0]["total"]}
            for c in slow:
                c["moment"] = round((c["at"] - zero) / 1e3, 1)
            notes.append(f"  slowest {len(slow)} of mode {mode}: " + "; ".join(
                f"{k} {Counter(c[k] for c in slow).most_common(3)}" for k in ("server", "follower", "generator", "moment")).replace("'", ""))
        if middles:
            show(f"{'HOT' if hot else 'FLEET'} {low:.0f}-{high:.0f} s", middles | tails)
            print(*notes[: 9 if modes < 3 else 0], sep="\n")
    if os.environ.get("SERVERS"):
        by_server = defaultdict(list)
        for c in calls:
            if c.get("stages") and c["generator"] not in robbed and low <= (c["at"] - zero) / 1e3 < high:
                by_server[c["server"]].append(c)
        ranked = sorted(by_server, key=lambda m: median(c["total"] for c in by_server[m]))
        show("Mean, by server", {m: column(by_server[m]) | {"stolen": stolen(m, low, high), "hot": sum(c["hot"] for c in by_server[m])} for m in ranked[::2]})
    seconds = defaultdict(list)
    for (m0, a), (m1, b) in zip(rows["T"], rows["T"][1:], strict=False):
        if m0 == m1 and b[0] > a[0] and low <= (a[14] - zero) / 1e3 < high:
            d = [y - x for x, y in zip(a, b, strict=True)]
            seconds[a[13]].append({
                "turns": d[0], "turn, ms": d[1] / d[0] / 1e3, "reading peers, ms": d[10] / d[0] / 1e3, "late, ms": d[2] / d[0] / 1e3,
                "beat, ms": d[3] / d[0] / 1e3, "syncs": d[4], "sync, ms": d[5] / max(1, d[4]) / 1e3, "peer frames": d[6],
                "I/O rounds": d[7], "reads": d[8], "writes": d[9], "process CPU, %": d[12] / 1e4})
    if seconds:
        show("A median server-second", {str(m): {k: median(s[k] for s in v) for k in v[0]} for m, v in sorted(seconds.items())})
    held = defaultdict(list)
    for m, r in rows["X"]:
        if low <= (r[8] - zero) / 1e3 < high and mode_of(r[8]) is not None:
            held[mode_of(r[8])].append(r)
    names = "long running waiting sync,start apply turn sleep read".split()
    if held:
        show("Turns over 8 ms apart", {str(m): {"a server-second": len(v) / len(seconds[m])} | {n: mean(r[i] for r in v) / 10 for i, n in enumerate(names)} for m, v in sorted(held.items())})
    machine_seconds = defaultdict(list)
    for f in Path(sys.argv[1]).glob("*/*/watch.json.gz"):
        for r in json.loads((f.parent / "threads.json").read_text())["rows"]:
            if low <= r["second"] < high:
                m = r["machine"]
                machine_seconds[int((round(zero / 1e3) + r["second"]) * 1000 // MODE_MS % modes)].append(
                    {"busy": m[0] + m[1] + m[2] + m[5] + m[6], "stolen": m[7], "segments out, k": m[9] / 1e3}
                    | {f"{t} {w}": r["threads"].get(t, [0, 0])[i] for t in ("io", "decision", "log") for i, w in enumerate(("runs", "waits"))})
    if machine_seconds:
        show("A mean server, % of a core", {str(m): {k: mean(s[k] for s in v) for k in v[0]} for m, v in sorted(machine_seconds.items())})
