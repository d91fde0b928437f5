"""explain.py FOLDERS [SPELLS] [SLOW_MS] [FROM_S]: for the largest spells of slow calls, says what else took long then.

A span is shown as process:milliseconds, and a thread as its percent running + waiting for a core.
"""
import glob
import gzip
import pickle
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

most, slow_ms, first = (int(word) for word in (sys.argv[2:] + ["4", "25", "10"][len(sys.argv) - 2 :]))
machines = [pickle.load(gzip.open(file)) for file in glob.glob(f"{sys.argv[1]}/trace.gz")]
spans = [span for _, own, _ in machines for span in own]


def between(begin: float, finish: float) -> tuple[dict[tuple[str, str, int], list[float]], Counter[str]]:
    """Each thread's percent running and waiting for a core, and the milliseconds that each host took."""
    shares, stolen = {}, Counter()
    for samples, _, _ in machines:
        before = [sample for sample in samples if sample[0] <= begin][-1]
        after = next((sample for sample in samples if sample[0] >= finish), samples[-1])
        for key in before[2].keys() & after[2].keys():
            pairs = zip(before[2][key].split()[:2], after[2][key].split())
            shares[key] = [(int(b) - int(a)) / 1e7 / (after[0] - before[0]) for a, b in pairs]
        stolen[min(before[2])[0]] = 10 * (after[1] - before[1])
    return shares, stolen


slow = defaultdict(list)
for _, what, start, end, _ in spans:
    if what == "quillbyte" and end - start > slow_ms / 1e3 and first <= start < machines[0][0][-1][0] - 0.2:
        slow[int(start * 50)].append(end - start)
spells: list[list[int]] = []
for tick in sorted(tick for tick in slow if len(slow[tick]) > 4):
    if spells and tick - spells[-1][-1] <= 2:
        spells[-1].append(tick)
    else:
        spells.append([tick])

for out in glob.glob(f"{sys.argv[1]}/out"):
    rows = [row for line in Path(out).read_text().splitlines() if (row := line.split())[1:2] == ["quillbyte"] and row[0].isdigit()]
    print("p99", *(row[4].split(".")[0] or "?" for row in rows[first:]))
    for begin, finish in ((14, 24), (31, 60)):
        if begin + 2 < len(rows):
            shares, stolen = between(begin, finish)
            kinds = Counter()
            for key, share in shares.items():
                kinds[re.match("C[12]|.[A-Za-z]?", key[1])[0]] += 0 if key[0] == "gen" else share[0]
            print(f"from {begin}: p50 {rows[begin + 2][3]} steal {stolen.total()} nodes {kinds.total():.0f}%", end=" ")
            print(*(f"{name}={share:.0f}" for name, share in kinds.most_common(5)), end=" ")
            print(*(f"{what}s {64 * sum(span[1] == '~' + what and begin < span[3] < begin + 5 for span in spans) // 5}" for what in ("turn", "sync")))
told = [span[4] for span in spans if span[1] == "~announce" and span[3] > first]
print("announced", sum(map(abs, told)), "leading away", -sum(count for count in told if count < 0))
for spell in sorted(sorted(spells, key=lambda ticks: -sum(len(slow[tick]) for tick in ticks))[:most]):
    begin, finish = spell[0] / 50, spell[-1] / 50 + 0.04
    found = defaultdict(Counter)
    for name, what, start, end, detail in spans:
        if start < finish and end > begin and what not in ("quillbyte", "frames") and what[0] != "~":
            if what in ("deopt", "class"):
                found[what][name] += 1
            else:
                found[what][name] = max(found[what][name], detail / 1e3 if what == "pace" else (end - start) * 1e3)
    shares, found["steal"] = between(begin, finish)
    print(f"@{begin:.2f}+{finish - begin:.2f} n={8 * sum(len(slow[tick]) for tick in spell)}", end=" ")
    for what, by_name in found.items():
        if ranked := [(name, size) for name, size in by_name.most_common() if size >= 3]:
            print(what, *(f"{name}:{size:.0f}" for name, size in ranked[:2]), end=f"x{len(ranked)}; " if len(ranked) > 2 else "; ")
    for name, _ in found["turn"].most_common(1):
        cores = Counter(sample[3][name] for own, _, _ in machines for sample in own if name in sample[3] and begin <= sample[0] <= finish)
        print("core {}:{}/{};".format(*cores.most_common(1)[0], cores.total()) if cores else "", end=" ")
    fullest = sorted(shares, key=lambda key: -sum(shares[key]))[:3]
    print(*(f"{key[0]}.{key[1][:5]}={shares[key][0]:.0f}+{shares[key][1]:.0f}" for key in fullest))
