"""After a restore, `feed --into` must bring the views into step with any token that may read the feed.

docs/line-items.md: "Reading the feed takes the scope `read` or `billing`". The follower has `billing`.
A second backup's file of keys is damaged, so the restore counts 100 charges without their keys. Their rows
must stay, and only one later charge's may be set aside. CONTROL=1: the token has `read`.
SOUND=1: nothing is damaged.
"""

import os
import subprocess
import time

from connectors_kit import Api
from edge_kit import CONTROL, SMALL_HEAP, Database
from harness import LAUNCHER, PORT, SCRATCH, eventually, require, tallyhall, verdict
from operator_kit import BACKUP, kill, start

database = Database()
tallyhall("credentials", SCRATCH / "secrets", "--hosts", "127.0.0.1")
api, secure = Api(SCRATCH / "secrets"), f"--credentials={SCRATCH}/secrets/node"


def run(*words, token=api.admin, must=True):
    command = [LAUNCHER, *words, "--url", f"https://127.0.0.1:{PORT}", "--ca", api.ca]
    env = SMALL_HEAP | {"TALLYHALL_TOKEN": token}
    done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=60)
    require(not must or done.returncode == 0, f"{words[0]} failed: {done.stderr}")
    return done


def answers(kind):
    try:
        return api.call("GET", f"/health/{kind}", tries=1)["status"] == "ok"
    except (OSError, ValueError, KeyError):
        return False


def charge(key, amount):
    answer = api.call(
        "POST", "/v1/charge", {"workspace": "acme", "key": key, "amounts": {"t": amount}}
    )
    require(answer["status"] == "allowed", answer)


def total(table):
    return int(
        database.ask(f"select coalesce(sum((amounts->>'t')::int), 0) from tallyhall.{table}")
    )


start(0, (), secure)
require(eventually(lambda: answers("live"), 60), "no node")
run("init", "--single")
require(eventually(lambda: answers("ready"), 60), "not ready")
api.limit("acme", "t", 10**9)
api.must("PUT", "/v1/workspaces/acme", {"itemise": True})
token = api.token("books", "read" if CONTROL else "billing")
charge("kept", 10_000)
run("backup", BACKUP)
first_files = set(BACKUP.rglob("*.records"))
for i in range(100):
    charge(f"k{i}", 1)
time.sleep(1)
run("backup", BACKUP)
damaged = set(BACKUP.rglob("*.records")) - first_files
require(damaged, "the keys are not in two files")
for file in [] if os.environ.get("SOUND") else damaged:
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 0xFF
    file.write_bytes(data)
charge("lost", 300_000)
run("feed", "--into", database.url, "--once", token=token)
require(total("line_items") == 310_100, "the rows were not stored")

kill(0)
start(0, (), secure, data=SCRATCH / "restored")
require(eventually(lambda: answers("live"), 60), "no node")
time.sleep(2)
run("restore", BACKUP, "--single", "--accept-guesses", "--skip-damaged-keys")
require(eventually(lambda: answers("ready"), 60), "not ready")
done = run("feed", "--into", database.url, "--once", token=token, must=False)
owed, listed = api.usage("acme")["t"]["used"], total("line_items")
verdict(
    f"feed exits {done.returncode} {done.stderr.strip()[-300:]!r}; the cluster bills {owed} and the rows {listed}",
    done.returncode != 0 or owed != listed,
)
