"""After the last backup, one app server puts a limit at 500 (version 2). Its answer is lost, and it
resends the PUT with the same Idempotency-Key two seconds later. In between, another server puts
50,000 (version 3). The resend gets its first answer, version 2, and changes nothing. Each server
logs its change once, with `version` and with the time of its answer, as docs/backup.md says. The
customer later spends 20,000, all allowed.

A restore with these logs must leave the limit at 50,000, as version 3 says, and must allow what
the old cluster allowed. CONTROL=1: the first answer is not lost.
"""

import json
import os
import shutil
import socket
import time
from datetime import UTC, datetime

from harness import (
    PORT,
    SCRATCH,
    URL,
    Nodes,
    charge,
    end,
    put,
    raw_request,
    require,
    settle,
    tallyhall,
    usage,
    verdict,
)

CONTROL = os.environ.get("CONTROL") == "1"
FOLDER, WORK, CHANGES = SCRATCH / "backups", SCRATCH / "work.jsonl", SCRATCH / "changes.jsonl"
PATH, changes = "/v1/workspaces/acme/limits/t", []


def change(size, key, lose_answer=False):
    body = {"limit": size, "period": "month"}
    with socket.create_connection(("127.0.0.1", PORT), timeout=15) as link:
        link.sendall(
            raw_request("PUT", PATH, body, f"Idempotency-Key: {key}\r\nConnection: close\r\n")
        )
        reply = link.makefile("rb").read()
    if not lose_answer:
        answer, now = (
            json.loads(reply.partition(b"\r\n\r\n")[2]),
            datetime.now(UTC).isoformat(timespec="milliseconds"),
        )
        require(answer["status"] == "ok", f"the PUT failed: {answer}")
        changes.append(
            {
                "op": "put",
                "workspace": "acme",
                "name": "t",
                "time": now,
                **body,
                "version": answer["version"],
            }
        )


def state():
    row, limit = usage("acme"), settle("GET", PATH)
    figures = {field: row.get(field) for field in ("limit", "used", "overage", "next_limit")}
    return {"size": limit["limit"], "version": limit["version"], **figures}


nodes = Nodes().start_all()
put("acme", 1_000)
require(tallyhall("backup", FOLDER, "--url", URL).returncode == 0, "the backup failed")
change(500, "downgrade", lose_answer=not CONTROL)
time.sleep(1)
change(50_000, "upgrade")
time.sleep(1)
if not CONTROL:
    change(500, "downgrade")
time.sleep(1)
answers = [charge("acme", f"k{n}", 1_000) for n in range(20)]
require(all(answer["status"] == "allowed" for answer in answers), "the plan was not spent")
before = state()
lines = [
    {
        "workspace": "acme",
        "key": a["key"],
        "op": "charge",
        "amounts": {"t": 1_000},
        "time": a["decided_at"],
    }
    for a in answers
]
WORK.write_text("".join(json.dumps(line) + "\n" for line in lines))
CHANGES.write_text("".join(json.dumps(line) + "\n" for line in changes))
print(CHANGES.read_text(), end="")

end(nodes.process[0])
shutil.rmtree(nodes.data(0))
nodes.start_all()
restored = tallyhall("restore", FOLDER, "--work", WORK, "--changes", CHANGES, "--url", URL)
require(restored.returncode == 0, f"the restore failed: {restored.stderr}")
print(restored.stdout.strip())
after, next_charge = state(), charge("acme", "next", 1_000)["status"]
verdict(
    f"the old cluster: {before}; restored: {after}; one more charge: {next_charge}",
    before != after or next_charge != "allowed",
)
