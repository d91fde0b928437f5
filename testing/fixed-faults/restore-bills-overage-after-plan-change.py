"""After the last backup a customer moves to a larger plan (a PUT with `replace`), and spends it.
The cluster is lost, and restored with the whole log of work and the limits as they were in the end.
Every charge was allowed, so none may be billed as overage, and the new plan must not be there to
spend a second time.
"""

import json
import shutil

from harness import SCRATCH, URL, Nodes, charge, end, put, require, settle, tallyhall, verdict

FOLDER, WORK, LIMITS = SCRATCH / "backups", SCRATCH / "work.jsonl", SCRATCH / "limits.csv"


def change_plan():
    put("acme", 50_000, period="year", replace=True)


def rows():
    answer = settle("GET", "/v1/workspaces/acme/usage?include_deleted=true")
    return [
        {field: row.get(field) for field in ("limit", "used", "overage", "deleted")}
        for row in answer["usage"]
    ]


nodes = Nodes().start_all()
put("acme", 1_000)
require(tallyhall("backup", FOLDER, "--url", URL).returncode == 0, "the backup failed")
change_plan()
answers = [charge("acme", f"k{n}", 1_000) for n in range(50)]
require(all(answer["status"] == "allowed" for answer in answers), "the new plan was not spent")
print("the old cluster:", rows())
lines = [
    {"workspace": "acme", "key": a["key"], "amounts": {"t": 1_000}, "time": a["decided_at"]}
    for a in answers
]
WORK.write_text("".join(json.dumps(line) + "\n" for line in lines))
LIMITS.write_text("workspace,name,limit,period,replace\nacme,t,50000,year,true\n")

end(nodes.process[0])
shutil.rmtree(nodes.data(0))
nodes.start_all()
restored = tallyhall(
    "restore", FOLDER, "--work", WORK, "--limits", LIMITS, "--accept-guesses", "--url", URL
)
require(restored.returncode == 0, f"the restore failed: {restored.stderr}")
print(restored.stdout.strip())
change_plan()
print("restored, with the change repeated:", rows())
overage = sum(row["overage"] for row in rows())
again = charge("acme", "again", 50_000)["status"]
figure = f"allowed tokens billed as overage: {overage}; the spent plan, once more: {again}"
verdict(figure, overage or again == "allowed")
