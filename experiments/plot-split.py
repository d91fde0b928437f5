"""plot-split.py REPORT SPLIT_SECOND OUT.svg: draws the README's plot from a report of brief.json."""

import json
import sys
from pathlib import Path

from matplotlib import pyplot

WARM_UP_SECONDS = 35
LINES = {
    "quillbyte": "The hot limit, 80,000 a second",
    "fleet": "36,000 other workspaces",
}

report, split_second, out = sys.argv[1:]
groups = json.loads(Path(report).read_text())["groups"]
pyplot.rcParams.update({"svg.fonttype": "none", "font.family": "sans-serif"})
figure, axes = pyplot.subplots(figsize=(8, 3), layout="constrained")
for name, label in LINES.items():
    waits = groups[name]["p99_ms_by_second"]
    axes.plot(range(WARM_UP_SECONDS, len(waits)), waits[WARM_UP_SECONDS:], label=label)
axes.axvline(
    float(split_second), color="grey", linestyle=":", label="The split into 32 begins"
)
axes.set(xlabel="Second of the run", ylabel="p99 wait, ms", ylim=0)
axes.spines[["top", "right"]].set_visible(False)
axes.legend(frameon=False, loc="upper right")
figure.savefig(out)
