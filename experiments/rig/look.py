#!/usr/bin/env python3
"""look.py RESULTS VARIANT [FROM TO]: one run, whole. RESULTS has one folder for each machine."""

import gzip
import json
import os
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean, median

results, variant = Path(sys.argv[1]), sys.argv[2]
lo, hi = map(int, sys.argv[3:5]) if len(sys.argv) > 3 else (30, 60)
T = os.environ.get("TALLYHALL", "tallyhall")
folders = sorted(results.glob(f"*/{variant}"), key=str)
servers = [f for f in folders if (f / "on-server.log").exists()]
gens = [f for f in folders if f not in servers]


def load(f):
    try:
        return [r for r in json.loads((f / "threads.json").read_text())["rows"]]
    except Exception:
        return []


rows = {f: load(f) for f in folders}
timed = {f: [r for r in rows[f] if lo <= r["second"] < hi] for f in folders}
stolen = {f: mean([r["machine"][7] for r in timed[f]] or [999]) for f in folders}


def watch(f):
    try:
        return json.loads(gzip.decompress((f / "watch.json.gz").read_bytes()))
    except Exception:
        return {"rows": []}


W = {f: watch(f) for f in servers}


def q(v, p):
    v = sorted(v)
    return v[min(len(v) - 1, int(p * len(v)))] if v else float("nan")


def spread(v):
    return f"{q(v, 0.5):.1f} / {q(v, 0.9):.1f} / {q(v, 1):.1f}"


def typical(fs, c):
    t = [
        [float(r.split()[c]) for r in (f / "canary.txt").read_text().splitlines()[lo:hi]]
        for f in fs
        if (f / "canary.txt").exists()
    ]
    return median(median(x) for x in t if x)


def merge(fs, keep=None):
    with tempfile.NamedTemporaryFile() as m:
        r = subprocess.run(
            [T, "bench", "merge", *[f / "part.gz" for f in fs], "--report", keep or m.name],
            capture_output=True,
            text=True,
        )
        try:
            return json.loads(Path(keep or m.name).read_text())
        except Exception:
            print("merge failed", r.stderr[-300:])
            return None


have = [f for f in gens if (f / "part.gz").exists()]
print(
    f"== {variant}: two bare trips {typical(gens, 2) + typical(servers, 2):.1f} ms, bare tail {typical(gens, 3) + typical(servers, 3) + typical(servers, 4):.0f} ms; lost over a core: {sum(stolen[f] > 100 for f in servers)} of {len(servers)} servers, {sum(stolen[f] > 100 for f in gens)} of {len(gens)} generators; parts {len(have)}"
)
rep = merge(have, str(results / f"{variant}.json")) if have else None
if rep:
    print("  ", {k: rep.get(k) for k in ("complete", "skipped", "violations", "cpu_us_per_decision")})
    for i, (name, g) in enumerate(rep["groups"].items()):
        p = [x or 0 for x in g["p99_ms_by_second"]]
        if i < 2 or g["undecided"] or g["wrong_denials"]:
            print(
                f"   {name}: p50 {g['p50_ms']:.1f} usual p99 {median(p[lo:hi]):.0f} WORST {g['worst_second_p99_ms']:.0f} busy {g['busy']} undecided {g['undecided']} wrong {g['wrong_denials']}"
            )
            print("     ", *(f"{'|' * (s % 10 == 0)}{x:.0f}" for s, x in enumerate(p) if s >= 10))
    n = max(5, len(gens) * 5 // 18)
    st = merge(sorted(have, key=stolen.get)[:n])
    if st:
        g = next(iter(st["groups"].values()))
        p = [x or 0 for x in g["p99_ms_by_second"]][lo:hi]
        print(
            f"   steady {n}: p50 {g['p50_ms']:.1f} usual p99 {median(p):.0f} WORST {max(p):.0f}:",
            *(f"{x:.0f}" for x in p),
        )


def total(r, pre):
    return sum(v for k, v in r.items() if k.startswith(pre))


for what, fs in (("servers", servers), ("generators", gens)):
    M = [[mean(r["machine"][i] for r in timed[f]) for i in range(11)] for f in fs if timed[f]]
    print(
        f"   {what}, mean % of a core: user {mean(m[0] + m[1] for m in M):.0f} system {mean(m[2] for m in M):.0f} irq {mean(m[5] + m[6] for m in M):.0f} iowait {mean(m[4] for m in M):.0f} idle {mean(m[3] for m in M):.0f} stolen {mean(m[7] for m in M):.0f} ({spread([m[7] for m in M])}); segments in {mean(m[8] for m in M):.0f} out {mean(m[9] for m in M):.0f} retrans {mean(m[10] for m in M):.0f}"
    )
    th = defaultdict(lambda: [0, 0])
    n = sum(len(timed[f]) for f in fs)
    for f in fs:
        for r in timed[f]:
            for k, v in r["threads"].items():
                th[k][0] += v[0] / n
                th[k][1] += v[1] / n
    print(
        "      threads run/wait:",
        *(f"{k} {a:.0f}/{b:.0f}" for k, (a, b) in sorted(th.items(), key=lambda x: -x[1][0])[:7]),
    )
S = Counter()
n = 0
for f in servers:
    for r in W[f]["rows"]:
        if lo <= r["second"] < hi:
            S.update(r)
            n += 1
if n:
    print(
        f"   node process user {S['user'] / n:.0f} system {S['system'] / n:.0f}; in-node attempt mean {1e3 * S['attempt_seconds_sum'] / max(1, S['attempt_seconds_count']):.1f} ms; sync mean {1e3 * S['log_write_seconds_sum'] / max(1, S['log_write_seconds_count']):.2f} ms x {S['log_write_seconds_count'] / n:.0f}/s; ready s {spread([W[f]['ready'] for f in servers if 'ready' in W[f]])}"
    )
    by = Counter()
    for k, v in S.items():
        if k.startswith("attempts_total"):
            by[k.split('status="')[1].split('"')[0]] += v
    print("   attempts:", {k: int(v) for k, v in by.most_common()})
if os.environ.get("DETAIL"):
    print("   by second, the two servers with most attempt-time waited: name k-attempts/s mean-ms stolen% busy-k")
    for s in range(20, hi):
        L = []
        for f in servers:
            r = next((r for r in W[f]["rows"] if r["second"] == s), None)
            t = next((r for r in rows[f] if r["second"] == s), None)
            if r and t:
                top = sorted(t["threads"].items(), key=lambda x: -x[1][0] - x[1][1])[:2]
                L.append(
                    (
                        r.get("attempt_seconds_sum", 0),
                        f"{f.parent.name} {total(r, 'attempts_total') / 1e3:.0f}k {1e3 * r.get('attempt_seconds_sum', 0) / max(1, r.get('attempt_seconds_count', 0)):.0f}ms st{t['machine'][7]} b{sum(v for k, v in r.items() if 'status=' in k and 'busy' in k) / 1e3:.0f} "
                        + " ".join(f"{k[:8]}:{v[0]}/{v[1]}" for k, v in top),
                    )
                )
        print("    ", s, " | ".join(x[1] for x in sorted(L, reverse=True)[:3]))
