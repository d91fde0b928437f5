"""`limits export` prints every live limit in the form that `limits import` sets (cli/README.md).

Limits are exported, rollover and alerts are then turned on by mistake, and the export is imported to undo
that. The import must give back the exported limits. CONTROL=1 changes only the size.
"""

from harness import SCRATCH, URL, Nodes, put, require, tallyhall, verdict
from money_kit import CONTROL

Nodes(1).start_all()
put("acme", 100)
wrong = False
for name, flags in (("limits.csv", ()), ("limits.json", ("--json",))):
    put("acme", 100, rollover=0, alert_at=[])
    before = tallyhall("limits", "export", "--url", URL, *flags).stdout
    (SCRATCH / name).write_text(before)
    put("acme", 200, **({} if CONTROL else {"rollover": 5000, "alert_at": [80]}))
    done = tallyhall("limits", "import", SCRATCH / name, "--url", URL)
    require(done.returncode == 0, done.stderr)
    after = tallyhall("limits", "export", "--url", URL, *flags).stdout
    print(name, " ".join(before.split()), "->", " ".join(after.split()))
    wrong |= "5000" in after
verdict("the rollover " + ("stayed" if wrong else "ended"), wrong)
