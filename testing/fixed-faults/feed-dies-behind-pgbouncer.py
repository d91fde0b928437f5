"""`feed --into` must keep running, and store every row, behind PgBouncer's pooling by transaction.

The customer is charged for 25 s, and nothing fails. Right is a follower that is still running with all
250 rows, or one that refuses the pooler at its start. CONTROL=1 pools by session. It needs Debian's
PostgreSQL and pgbouncer. The pooler tracks no prepared statements, which was its default before 1.24.
"""

import atexit
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from harness import (
    LAUNCHER,
    PORT,
    SCRATCH,
    URL,
    batch,
    eventually,
    program,
    put,
    require,
    spawn,
    verdict,
)
from operator_kit import CONTROL, found, must

PROGRAMS = max(Path("/usr/lib/postgresql").glob("*/bin"), default=None)
require(PROGRAMS, "PostgreSQL is not installed")
DATABASE, OTHER = PORT + 20, PORT + 21
FOLDER, OWNER = Path(tempfile.mkdtemp()), "nobody" if os.geteuid() == 0 else None
if OWNER:
    shutil.chown(FOLDER, OWNER)
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)


def run(name, *words, check=True):
    done = subprocess.run(
        [PROGRAMS / name, *words], cwd=FOLDER, user=OWNER, capture_output=True, text=True
    )
    require(not check or done.returncode == 0, f"{name}: {done.stderr}")
    return done.stdout.strip()


def start_database(data="data", port=DATABASE):
    atexit.register(run, "pg_ctl", "stop", "-D", data, "-m", "immediate", check=False)
    run(
        "pg_ctl",
        "start",
        "-D",
        data,
        "-o",
        f"-p {port} -h 127.0.0.1 -k {FOLDER}",
        "-l",
        f"{data}.log",
    )


def at(port, database="books"):
    return f"postgresql://books@127.0.0.1:{port}/{database}"


def ask(query, port=DATABASE, database="books"):
    return run("psql", at(port, database), "-XAtc", query, check=False)


def stored(port=DATABASE):
    return int(ask("select count(*) from tallyhall.line_items", port) or 0)


def follow(url):
    with open(SCRATCH / "feed.log", "a") as log:
        return spawn([LAUNCHER, "feed", "--into", url, "--url", URL, "--every", "1"], stderr=log)


def last_words():
    lines = (SCRATCH / "feed.log").read_text().splitlines()
    return next((line for line in reversed(lines) if "PostgreSQL" in line), "nothing")


def work(name, count=10):
    answers = batch("charge", "acme", [f"{name}-{i}" for i in range(count)], amounts={"t": 1})
    require(all(it["status"] == "allowed" for it in answers), f"not charged: {answers[0]}")


run("initdb", "-D", "data", "-U", "books", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync")
start_database()
ask("create database books", database="postgres")
found([0])
put("acme", 10**9)
must("PUT", "/v1/workspaces/acme", {"itemise": True})

pooler = program("pgbouncer", "pgbouncer")
version = subprocess.run([pooler, "-V"], capture_output=True, text=True).stdout.split()[1]
(FOLDER / "users").write_text('"books" ""\n')
(FOLDER / "pooler.ini").write_text(f"""
[databases]
books = host=127.0.0.1 port={DATABASE}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {OTHER}
unix_socket_dir =
auth_type = trust
auth_file = users
pool_mode = {"session" if CONTROL else "transaction"}
{"max_prepared_statements = 0" if int(version.split(".")[1]) >= 21 else ""}
""")
spawn([pooler, "-q", "pooler.ini"], cwd=FOLDER, user=OWNER)
require(eventually(lambda: ask("select 1", OTHER) == "1", 10), "the pooler did not start")
follower = follow(at(OTHER))
for second in range(25):
    work(second)
    time.sleep(1)
eventually(lambda: stored() == 250 or follower.poll() is not None, 20)
refused = (
    follower.poll() is not None and "pool" in (SCRATCH / "feed.log").read_text() and not stored()
)
state = "runs" if follower.poll() is None else f"exited with {follower.poll()}"
verdict(
    f"{stored()} of 250 rows; the follower {state}; it said {last_words()}",
    not refused and (stored() != 250 or follower.poll() is not None),
)
