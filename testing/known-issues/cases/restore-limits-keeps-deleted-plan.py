"""After the last backup a customer leaves a trial: the limit `pro` is put and the limit `trial` is
deleted. They spend 20,000, all allowed. The cluster is restored with the whole log of work, and
with `--limits` given the output of `limits export`: by docs/backup.md, "the limits as they were
in the end". "The totals are then right."

No allowed charge may be overage, and the customer must not be denied by the deleted trial. A
refusal of the file is right too. CONTROL=1: the trial is deleted before the backup.
"""

import os
import shutil

from harness import (
    SCRATCH,
    URL,
    Nodes,
    charge,
    end,
    put,
    require,
    settle,
    tallyhall,
    verdict,
    work_log,
)

CONTROL, FOLDER, LIMITS = (
    os.environ.get("CONTROL") == "1",
    SCRATCH / "backups",
    SCRATCH / "limits.csv",
)


def end_trial():
    require(
        settle("DELETE", "/v1/workspaces/acme/limits/trial")["status"] == "ok",
        "the trial was not deleted",
    )


def rows():
    answer = settle("GET", "/v1/workspaces/acme/usage?include_deleted=true")
    return {row["name"]: (row["limit"], row["used"], row["overage"]) for row in answer["usage"]}


nodes = Nodes().start_all()
put("acme", 1_000, period="lifetime", name="trial", meter="t")
if CONTROL:
    end_trial()
require(tallyhall("backup", FOLDER, "--url", URL).returncode == 0, "the backup failed")
put("acme", 50_000, name="pro", meter="t")
if not CONTROL:
    end_trial()
answers = {f"k{n}": charge("acme", f"k{n}", 1_000) for n in range(20)}
require(all(answer["status"] == "allowed" for answer in answers.values()), "the plan was not spent")
LIMITS.write_text(tallyhall("limits", "export", "--url", URL).stdout)
before = rows()

end(nodes.process[0])
shutil.rmtree(nodes.data(0))
nodes.start_all()
restored = tallyhall(
    "restore", FOLDER, "--work", work_log("acme", answers, 1_000), "--limits", LIMITS, "--url", URL
)
if restored.returncode == 2:
    verdict(f"refused: {restored.stderr.strip()}", False)
require(restored.returncode == 0, f"the restore failed: {restored.stderr}")
print(restored.stdout.strip())
after, next_charge = rows(), charge("acme", "next", 1)["status"]
verdict(
    f"(limit, used, overage) in the old cluster: {before}; restored: {after}; one more charge: {next_charge}",
    before != after or next_charge != "allowed",
)
