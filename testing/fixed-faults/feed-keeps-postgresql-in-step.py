"""`feed --into` must leave a real PostgreSQL with each row once, whatever is killed.

Two parts follow a split workspace while it is charged and refunded. They and the database are
killed in turn, and the database is once put back to an older copy, as after a failover. A trigger
delays and then fails every third page, while later ones wait to commit. The database's sums must
equal the final rows, also after a third follower has overlapped both. It needs Debian's PostgreSQL.
"""

import atexit
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from urllib.request import urlopen

from harness import LAUNCHER, PORT, eventually, settle, tallyhall, verdict
from money_kit import Customer, ending_in, stamp
from operator_kit import found, require, url

PROGRAMS = max(Path("/usr/lib/postgresql").glob("*/bin"), default=None)
require(PROGRAMS, "PostgreSQL is not installed")
DATABASE = f"postgresql://books@127.0.0.1:{PORT + 11}/postgres"
SUBJECTS = ["ann", "Zoë", "'); drop table tallyhall.line_items; --", '\\u0000"\\']
HINDRANCE = """
create sequence pages;
create function hinder() returns trigger language plpgsql as $$
begin
  if not exists (select from added) then return null; end if;
  if nextval('pages') % 3 = 0 then
    perform pg_sleep(2);
    raise deadlock_detected;
  end if;
  return null;
end $$;
create trigger hinder after insert on tallyhall.line_items
referencing new table as added execute function hinder()
"""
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
    words += ["--part", f"{part}/2", "--metrics", f"127.0.0.1:{PORT + 8 + part}"]
    return subprocess.Popen([LAUNCHER, *words], stderr=subprocess.DEVNULL)


def lag_of(part: int) -> float:
    with urlopen(f"http://127.0.0.1:{PORT + 8 + part}/metrics") as page:
        (seconds,) = re.findall(r"^tallyhall_feed_lag_seconds (.+)", page.read().decode(), re.M)
    return float(seconds)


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


def final_rows(first: str, last: str) -> list[dict]:
    """Of the periods from the one that starts at `first` to the one that starts at `last`."""
    require(eventually(lambda: acme.rows(f"at={first}")[0]["final"], 90), "not final")
    (row,) = acme.rows(f"at={first}")
    return [row, *([] if first == last else final_rows(row["period_end"], last))]


def compare(rows: list[dict], when: str) -> None:
    by_subject: Counter[str] = Counter()
    for row in rows:
        invoice = (
            f"tallyhall.invoice_by_subject('acme', '{row['period_start']}', '{row['period_end']}')"
        )
        lines = ask(f"select subject, billed, refunded from {invoice}")
        by_subject.update({subject: int(amount) for subject, amount, _ in lines})
        sums = [sum(int(line[column]) for line in lines) for column in (1, 2)]
        if sums != [row["used"] + row["overage"], row["refunded"]]:
            verdict(f"{when}, the database has {sums} for the final row {row}", True)
    ((daily,),) = ask("select sum(billed) from tallyhall.daily_usage")
    if (rows and by_subject != billed) or int(daily) != billed.total():
        verdict(f"{when}, the database has {by_subject} and {daily}, not {billed}", True)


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
acme.limit(1_000_000, "minute", soft=True, anchor=ending_in(40))
acme.change(itemise=True)
first_start = acme.row()["period_start"]
followers += [follow(1), follow(2)]
work(0)
wait_for_both()
ask(HINDRANCE)
run("pg_basebackup", "-d", DATABASE, "-D", "copy", "-c", "fast", "--no-sync")
for number in range(1, 10):
    work(number)
    time.sleep(0.4)
    if number % 4 == 2:
        part = number // 4
        followers[part].kill()
        followers[part].wait()
        followers[part] = follow(part + 1)
    elif number % 4 == 3:
        # A follower gives up if the database is away at its start, and an older copy heals a gap.
        wait_for_both()
        compare([], f"after round {number}")
    elif number % 4 == 0:
        crash_database()
        crashed_at = time.time()
        time.sleep(1)
        if time.time() - crashed_at > lag_of(1):
            verdict("the lag does not grow while the database is away", True)
        start_database("data" if number == 4 else "copy")

rows = final_rows(first_start, acme.row()["period_start"])
caught_up_from = time.time()
wait_for_both()
compare(rows, "after the kills")
if not eventually(lambda: lag_of(1) < time.time() - caught_up_from + 0.5, 90):
    verdict("the lag stays high though the follower has caught up", True)
# The next follower fills these gaps. It meets a deadlock, which even `--once` must try again.
ask("delete from tallyhall.line_items where key like '%7'; select setval('pages', 2)")
again = tallyhall("feed", "--into", DATABASE, "--url", url(0), "--once")
require(again.returncode == 0, f"a follower of all rows failed: {again.stderr}")
compare(rows, "after a follower of all rows")
((lags,),) = ask("select count(seconds) from tallyhall.feed_lag")
verdict(f"the sums of {lags} followers equal those of {len(rows)} final rows", lags != "3")
