"""Once running, `feed --into` must wait through a time in which the database takes no rows.

The database has a `lock_timeout` of 2 s. Its owner adds an index to `line_items`, as the manual allows,
and that takes 6 s. Right is a follower that goes on afterwards. CONTROL=1 has a `statement_timeout` of
2 s instead. It needs Debian's PostgreSQL.
"""

import atexit
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness import LAUNCHER, PORT, SCRATCH, URL, batch, eventually, put, require, spawn, verdict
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

ask(f"alter database books set {'statement' if CONTROL else 'lock'}_timeout = '2s'")

work("first")
follower = follow(at(DATABASE))
require(eventually(lambda: stored() == 10, 30), f"the first rows did not come: {last_words()}")

slowly = "set statement_timeout = 0; create index on tallyhall.line_items (workspace); select pg_sleep(6)"
run("psql", at(DATABASE), "-Xc", slowly)
work("second")

eventually(lambda: stored() == 20 or follower.poll() is not None, 30)
state = "runs" if follower.poll() is None else f"exited with {follower.poll()}"
verdict(
    f"{stored()} of 20 rows; the follower {state}; it said {last_words()}",
    stored() != 20 or follower.poll() is not None,
)
