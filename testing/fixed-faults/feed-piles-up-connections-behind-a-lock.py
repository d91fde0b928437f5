"""A follower uses four connections, also while it waits for the database.

The owner builds an index on `line_items`, as the manual allows, and that holds its lock for 60 s. The URL
cuts the follower's timeout from 120 s to 2 s, so this stands for an hour. The server takes 20 connections.
Right is that the follower never has over 8, and that others can still connect. CONTROL=1 has the server
look for callers that have gone, which it does not do by default. It needs Debian's PostgreSQL.
"""

import atexit
import os
import shutil
import subprocess
import tempfile
import time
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
with open(FOLDER / "data/postgresql.conf", "a") as settings:
    settings.write(
        f"max_connections = 20\nclient_connection_check_interval = {200 if CONTROL else 0}\n"
    )
start_database()
ask("create database books", database="postgres")
found([0])
put("acme", 10**9)
must("PUT", "/v1/workspaces/acme", {"itemise": True})

work("first")
follow(at(DATABASE) + "?socketTimeout=2")
require(eventually(lambda: stored() == 10, 30), f"the first rows did not come: {last_words()}")
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
owner = spawn([PROGRAMS / "psql", at(DATABASE), "-XAtq"], cwd=FOLDER, user=OWNER, **pipes)
owner.stdin.write("begin; create index on tallyhall.line_items (workspace);\n")
work("second")
most = refused = 0
for _ in range(60):
    time.sleep(1)
    owner.stdin.write(
        "select pg_stat_clear_snapshot(); select count(*) from pg_stat_activity where application_name = 'tallyhall feed';\n"
    )
    owner.stdout.readline()
    most = max(most, int(owner.stdout.readline()))
    refused += ask("select 1") != "1"
owner.stdin.write("commit;\n")
require(eventually(lambda: stored() == 20, 30), f"the rows never came: {last_words()}")
verdict(
    f"the follower had up to {most} of 20 connections; another user was refused in {refused} of 60 tries",
    most > 8 or refused > 0,
)
