"""After a database's switchover, `feed --into` must fill the new primary, or have refused its URL.

The URL names both servers and `target_session_attrs=read-write`, as PostgreSQL's manual says to, and
`psql` follows it. The two servers then swap roles. Right is that the new primary has every row within
40 s. CONTROL=1 has the JDBC driver's own `targetServerType=primary`. It needs Debian's PostgreSQL.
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

run("pg_basebackup", "-d", at(DATABASE), "-D", "copy", "-R", "-c", "fast", "--no-sync")
start_database("copy", OTHER)
both = f"postgresql://books@127.0.0.1:{DATABASE},127.0.0.1:{OTHER}/books?"
work("first")
follower = follow(
    both + ("targetServerType=primary" if CONTROL else "target_session_attrs=read-write")
)
eventually(lambda: stored(OTHER) == 10 or follower.poll() is not None, 30)
if follower.poll() == 2:
    verdict("the URL was refused", False)
require(stored(OTHER) == 10, f"the first rows did not come: {last_words()}")

run("pg_ctl", "stop", "-D", "data", "-m", "fast")
(FOLDER / "data/standby.signal").touch()
with open(FOLDER / "data/postgresql.auto.conf", "a") as settings:
    settings.write(f"primary_conninfo = 'host=127.0.0.1 port={OTHER} user=books'\n")
start_database()
run("pg_ctl", "promote", "-D", "copy")
port = run("psql", both + "target_session_attrs=read-write", "-XAtc", "show port")
require(port == str(OTHER), "psql does not find the new primary")
work("second")
eventually(lambda: stored(OTHER) == 20, 40)
verdict(
    f"the new primary has {stored(OTHER)} of 20 rows; the follower said {last_words()}",
    stored(OTHER) != 20,
)
