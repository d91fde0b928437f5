"""`feed --into` must leave a real PostgreSQL with each row once, whatever is killed.

Two parts follow a split workspace while it is charged and refunded. They and the database are
killed in turn, and the database is once put back to an older copy, as after a failover. Its sums
must then equal the final row. It needs Debian's PostgreSQL.
"""

import atexit
import os
import shutil
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from harness import LAUNCHER, PORT, eventually, settle, tallyhall, verdict
from money_kit import Customer, ending_in, stamp
from operator_kit import found, require, url

PROGRAMS = max(Path("/usr/lib/postgresql").glob("*/bin"), default=None)
require(PROGRAMS, "PostgreSQL is not installed")
DATABASE = f"postgresql://books@127.0.0.1:{PORT + 11}/postgres"
SUBJECTS = ["ann", "Zoë", "'); drop table tallyhall.line_items; --", '\\u0000"\\']
FOLDER = Path(tempfile.mkdtemp())
OWNER = "nobody" if os.geteuid() == 0 else None


def run(program: str, *words: str, check: bool = True) -> str:
    command = [f"{PROGRAMS}/{program}", *words]
    done = subprocess.run(command, cwd=FOLDER, user=OWNER, capture_output=True, text=True)
    require(not check or done.returncode == 0, f"{program}: {done.stderr}")
    return done.stdout


def start_database(data: str) -> None:
    options = f"-p {PORT + 11} -h 127.0.0.1 -k {FOLDER}"
    run("pg_ctl", "start", "-D", data, "-o", options, "-l", "log")


def crash_database() -> None:
    for data in ("data", "copy"):
        run("pg_ctl", "stop", "-D", data, "-m", "immediate", check=False)


def ask(query: str) -> list[list[str]]:
    lines = run("psql", DATABASE, "-XAt", "-F", "\t", "-c", query).splitlines()
    return [line.split("\t") for line in lines]


def follow(part: int) -> subprocess.Popen[bytes]:
    words = ["feed", "--into", DATABASE, "--url", url(0), "--workspace", "acme", "--every", "1"]
    return subprocess.Popen([LAUNCHER, *words, "--part", f"{part}/2"], stderr=subprocess.DEVNULL)


def wait_for_both() -> None:
    query = f"select count(*) from tallyhall.feed_cursors where complete_through > '{stamp(time.time())}'"
    if not eventually(lambda: run("psql", DATABASE, "-XAtc", query, check=False) == "2\n", 90):
        verdict("a follower has stopped", True)


def work(round_number: int) -> None:
    calls = [
        {
            "op": "charge",
            "workspace": "acme",
            "key": f"{round_number}-{i}",
            "amounts": {"t": i + 1},
            "subject": SUBJECTS[i % len(SUBJECTS)],
            "labels": {"model": SUBJECTS[i % 3]},
        }
        for i in range(1000)
    ]
    while any(
        it["status"] != "allowed"
        for it in settle("POST", "/v1/batch", {"requests": calls})["answers"]
    ):
        time.sleep(0.2)
    for i in range(1000):
        billed[SUBJECTS[i % len(SUBJECTS)]] += i + 1
    acme.do("refund", f"{round_number}-4")


def clean_up() -> None:
    for follower in followers:
        follower.kill()
    crash_database()
    shutil.rmtree(FOLDER)


followers: list[subprocess.Popen[bytes]] = []
billed: Counter[str] = Counter()
atexit.register(clean_up)
if OWNER:
    shutil.chown(FOLDER, OWNER)
run("initdb", "-D", "data", "-U", "books", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync")
start_database("data")
found([0])
acme = Customer("acme", 3)
acme.limit(1_000_000, "minute", soft=True, anchor=ending_in(60))
acme.change(itemise=True)
period = acme.row()
followers += [follow(1), follow(2)]
work(0)
wait_for_both()
run("pg_basebackup", "-d", DATABASE, "-D", "copy", "-c", "fast", "--no-sync")
for number in range(1, 7):
    work(number)
    time.sleep(0.15 * number)
    if number % 3 == 1:
        followers[number % 2].kill()
        followers[number % 2] = follow(number % 2 + 1)
    elif number % 3 == 2:
        wait_for_both()
        crash_database()
        start_database("data" if number < 5 else "copy")

require(acme.row()["period_start"] == period["period_start"], "too slow")
require(eventually(lambda: acme.rows(f"at={period['period_start']}")[0]["final"], 90), "not final")
(row,) = acme.rows(f"at={period['period_start']}")
wait_for_both()
again = tallyhall("feed", "--into", DATABASE, "--url", url(0), "--once")
require(again.returncode == 0, f"a follower of all rows failed: {again.stderr}")
bounds = f"'{row['period_start']}', '{row['period_end']}'"
invoice = ask(f"select subject, billed from tallyhall.invoice_by_subject('acme', {bounds})")
((*sums,),) = ask("select sum(billed), sum(refunded) from tallyhall.daily_usage")
final = [str(row["used"] + row["overage"]), str(row["refunded"])]
((lags,),) = ask("select count(seconds) from tallyhall.feed_lag")
verdict(
    f"the database has {sums} from {lags} followers, and the final row {final}",
    sums != final or lags != "3" or {name: int(amount) for name, amount in invoice} != billed,
)
