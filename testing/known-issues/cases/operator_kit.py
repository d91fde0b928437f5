"""Clusters, backups and restores for the operator's cases. Slot i serves HTTP on PORT + i.

There are four slots, in the ports PORT to PORT + 11. SLOTS gives more.
"""

import json
import os
import time
from datetime import UTC, datetime

from harness import (
    LAUNCHER,
    PORT,
    SCRATCH,
    end,
    eventually,
    is_healthy,
    prepare,
    require,
    settle,
    spawn,
    tallyhall,
)

CONTROL = os.environ.get("CONTROL") == "1"
JAVA = "-Xmx400m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC"
BACKUP = SCRATCH / "backup"
SLOTS = int(os.environ.get("SLOTS", 4))
process = {}
prepare()


def url(i):
    return f"http://127.0.0.1:{PORT + i}"


def now(ahead=0):
    moment = datetime.fromtimestamp(time.time() + ahead, UTC)
    return moment.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def start(i, seeds=(), *flags, launcher=LAUNCHER, name=None, data=None, java=JAVA):
    command = [
        launcher,
        "node",
        f"--name={name or f'node{i}'}",
        f"--data={data or SCRATCH / f'slot{i}'}",
    ]
    command += [
        f"--{kind}=127.0.0.1:{PORT + SLOTS * n + i}"
        for n, kind in enumerate(("http", "binary", "peer"))
    ]
    command += [f"--host=h{i}", "--testing", "--warm-up-seconds=0", *flags]
    if len(seeds) > 1:
        command.append("--seeds=" + ",".join(f"127.0.0.1:{PORT + 2 * SLOTS + j}" for j in seeds))
    with open(SCRATCH / f"slot{i}.log", "a") as log:
        process[i] = spawn(
            command, env={**os.environ, "TALLYHALL_JAVA_OPTS": java}, stdout=log, stderr=log
        )


def log(i):
    return (SCRATCH / f"slot{i}.log").read_text(errors="replace").splitlines()


def wait(kind, *slots):
    for i in slots:
        require(
            eventually(lambda: is_healthy(kind, i), 90), f"slot {i} is not {kind}: {log(i)[-5:]}"
        )


def empty(slots, *flags):
    for i in slots:
        start(i, slots, *flags)
    wait("live", *slots)


def found(slots, *flags):
    empty(slots, *flags)
    done = tallyhall("init", "--url", url(slots[0]), *(["--single"] if len(slots) == 1 else []))
    require(done.returncode == 0, f"init failed: {done.stderr}")
    wait("ready", *slots)


def kill(*slots):
    for i in slots:
        end(process[i])


def backup(node=0, *flags):
    done = tallyhall("backup", BACKUP, "--url", url(node), *flags)
    require(done.returncode == 0, f"the backup failed: {done.stderr}")


def restore(slots, work=(), changes=(), *flags):
    """Restores into the empty nodes in those slots. Returns the finished command."""
    words = ["restore", BACKUP, "--url", url(slots[0]), "--json", *flags]
    for name, lines in (("work", work), ("changes", changes)):
        if lines:
            (SCRATCH / f"{name}.jsonl").write_text(
                "".join(json.dumps(line) + "\n" for line in lines)
            )
            words += [f"--{name}", SCRATCH / f"{name}.jsonl"]
    done = tallyhall(*words, *(["--single"] if len(slots) == 1 and "--check" not in flags else []))
    if done.returncode == 0 and "--check" not in flags:
        wait("ready", *slots)
    return done


def must(method, path, body=None, node=0):
    answer = settle(method, path, body, node)
    good = (
        "ok",
        "allowed",
        "granted",
        "committed",
        "refunded",
        "reported",
        "released",
        "taken_back",
    )
    require(answer["status"] in good, f"{method} {path}: {answer}")
    return answer


class Books:
    """Makes calls on slot 0, and keeps the two logs that docs/backup.md and cli/restore.md ask for."""

    def __init__(self, node=0):
        self.work, self.changes, self.holds, self.node = [], [], {}, node

    def decide(self, op, workspace, key, amounts=None, **more):
        body = {
            "workspace": workspace,
            "key": key,
            **({"amounts": amounts} if amounts else {}),
            **more,
        }
        answer = settle("POST", f"/v1/{op}", body, self.node)
        if answer["status"] not in ("allowed", "committed", "reported", "released", "refunded"):
            return answer
        hold = self.holds.get((workspace, key), {})
        line = {
            **hold,
            **body,
            "op": op,
            "decided_at": answer.get("decided_at", hold.get("decided_at")),
        }
        kept = ("op", "workspace", "key", "amounts", "decided_at", "subject", "member", "labels")
        line = {name: value for name, value in line.items() if name in kept}
        if op == "refund":
            line["amounts"] = answer["amounts"]
        if answer["status"] == "committed":
            line |= {"amounts": answer["billed"], "shortfall": answer.get("shortfall", {})}
        if op == "reserve":
            self.holds[workspace, key] = line
        else:
            self.work.append(line)
        return answer

    def change(self, op, method, path, body=None, **names):
        sent_at = now()
        answer = settle(method, f"/v1/{path}", body, self.node)
        if answer["status"] in ("ok", "granted", "taken_back"):
            line = {"op": op, **names, **(body or {}), "sent_at": sent_at, "time": now(0.001)}
            line |= {name: answer[name] for name in ("version", "period_start") if name in answer}
            if "plan" in line:
                line["plan_version"] = (answer["pending"] if "from" in line else answer)[
                    "plan_version"
                ]
            self.changes.append(line)
            answer["line"] = line
        return answer

    def put(self, workspace, name, limit, period="month", **more):
        body = {"limit": limit, "period": period, **more}
        return self.change(
            "put",
            "PUT",
            f"workspaces/{workspace}/limits/{name}",
            body,
            workspace=workspace,
            name=name,
        )

    def delete(self, workspace, name):
        return self.change(
            "delete",
            "DELETE",
            f"workspaces/{workspace}/limits/{name}",
            workspace=workspace,
            name=name,
        )

    def grant(self, workspace, name, key, amount, **more):
        path, body = (
            f"workspaces/{workspace}/limits/{name}/grants",
            {"key": key, "amount": amount, **more},
        )
        return self.change("grant", "POST", path, body, workspace=workspace, name=name)

    def take_back(self, workspace, name, key):
        path = f"workspaces/{workspace}/limits/{name}/grants/{key}"
        return self.change("take_back", "DELETE", path, workspace=workspace, name=name, key=key)

    def override(self, workspace, subject, name, limit=None):
        path = f"workspaces/{workspace}/subjects/{subject}/limits/{name}"
        how = (
            ("delete", "DELETE", path) if limit is None else ("put", "PUT", path, {"limit": limit})
        )
        return self.change(*how, workspace=workspace, name=name, subject=subject)

    def plan(self, name, limits, **more):
        return self.change(
            "put_plan", "PUT", f"plans/{name}", {"limits": limits, **more}, name=name
        )

    def workspace(self, workspace, **body):
        return self.change(
            "put_workspace", "PUT", f"workspaces/{workspace}", body, workspace=workspace
        )

    def delete_workspace(self, workspace):
        return self.change(
            "delete_workspace", "DELETE", f"workspaces/{workspace}", workspace=workspace
        )

    def restore(self, *flags, slots=(1,)):
        """Ends the old cluster, and restores into a new one."""
        kill(self.node)
        empty(slots)
        return restore(slots, self.work, self.changes, *flags)


def feed(node=0):
    """Every row that was made before this call."""
    rows, query, began = [], "", now()
    while True:
        page = must("GET", f"/v1/feed{query}", node=node)
        rows, query = rows + page["rows"], f"?cursor={page['next_cursor']}"
        if not page["has_more"]:
            if datetime.fromisoformat(page["complete_through"]) > datetime.fromisoformat(began):
                return rows
            time.sleep(0.3)
