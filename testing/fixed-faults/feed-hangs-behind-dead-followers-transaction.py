"""`feed --into` must go on from its cursor after the machine of the last follower has died.

A follower has sent a page's rows, and its machine is lost before the commit, so the database hears no
end of those connections. A relay that falls silent and keeps its sockets stands in for that. A new
follower starts at once. Right is that it has every row within 90 s. CONTROL=1 closes the sockets, as
a kill on a living machine does. It needs Debian's PostgreSQL.
"""

import atexit
import os
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from contextlib import suppress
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

is_dark, links = threading.Event(), []


def relay(source, target):
    with suppress(OSError):
        while (data := source.recv(1 << 16)) and not is_dark.is_set():
            if b"second-0" in data:
                is_dark.set()
            target.sendall(data)


def accept(server):
    while True:
        pair = server.accept()[0], socket.create_connection(("127.0.0.1", DATABASE))
        links.extend(pair)
        for ends in (pair, pair[::-1]):
            threading.Thread(target=relay, args=ends, daemon=True).start()


threading.Thread(
    target=accept, args=[socket.create_server(("127.0.0.1", OTHER))], daemon=True
).start()
work("first")
old = follow(at(OTHER))
require(eventually(lambda: stored() == 10, 30), f"the first rows did not come: {last_words()}")
work("second")
require(is_dark.wait(20), "the follower sent no further page")
old.kill()
open_page = "select count(*) from pg_stat_activity where state = 'idle in transaction' and backend_xid is not null"
require(eventually(lambda: ask(open_page) == "1", 5), "no page was under way")
if CONTROL:
    for link in links:
        with suppress(OSError):
            link.shutdown(socket.SHUT_RDWR)
work("third")
follow(at(DATABASE))
began = time.time()
while stored() < 30 and time.time() < began + 90:
    time.sleep(1)
waiting = ask("select count(*) from pg_stat_activity where wait_event_type = 'Lock'")
verdict(
    f"{stored()} of 30 rows after {time.time() - began:.0f} s; {waiting} connections wait for a lock; it said {last_words()}",
    stored() != 30,
)
