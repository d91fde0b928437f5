"""Callers with a timeout of 100 ms, who resend, must get nearly what patient callers get.

C is the rate of first decisions for patient callers of the same kind. It is measured anew before
and after each cell, until three rounds agree. The cells are:

  freeze-0.5, freeze-5  At 0.7 C all nodes freeze for that many seconds. The backlog is gone within
                        backlog / (0.3 C) + 2 s, and stays gone.
  overload              At 2 C for 10 s, at least 0.7 C is heard in time. Then, at 0.5 C, the
                        backlog is gone within 22 s. Only here do programs give up, after 10 s.
  slow                  At 0.1 C with 60 ms added to each sync, nearly as much is heard as in 0.8.0.

In every cell the workspace's usage must also lie between what was heard and what is in doubt.
It exits with 0 if all is right, 1 if a cell is wrong, and 2 if the set-up failed or a cell is void.
A miss is void if the generator lagged, or if the nodes lost half the room that the cell leaves them
and goodput did not collapse.

The kinds java, http and http_batch are bench's callers. http_nowait has no queue for a connection,
and http_hangup closes the connection of a call that times out. java_charge is TallyhallClient, and
node and python are those clients; $PYTHON must have httpx. The mix is 60% charges and 40% reserves,
each committed 200 ms later. A program pauses at random for up to 10 ms, doubling to 1 s, and
resends its key. After `voided`, which is no goodput, it takes a new one.

It needs Linux, 9 ports and 3 to 5 cores, and takes 4 minutes for each kind. The three nodes share
the first core that it may use (choose with taskset), and the generator has up to four others.
"""

import argparse
import http.client
import json
import math
import os
import signal
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from shared_core import (
    CALLERS,
    ROOT,
    USUAL_SYNC_MS,
    CannotRun,
    Event,
    Order,
    Rig,
    Series,
    Times,
    require,
)

CELLS = ("slow", "freeze-0.5", "freeze-5", "overload")
# Behind slow syncs 0.8.0 hears 68 to 83% for http_batch, and all for the other kinds.
LEAST_HEARD = {"http_batch": 0.65}
PATIENT_MS, CALM_S, OVERLOAD_S, OVERLOAD_ALLOWED_S = 10_000, 2, 10, 22
# Half of the 0.3 C that a freeze leaves.
LEAST_PACE = 0.85
MOST_ROUNDS = 14
RIGHT, WRONG, VOID = 0, 1, 2


@dataclass
class Capacity:
    rate: float
    core_speed: float


@dataclass
class Outcome:
    is_right: bool
    is_broken: bool
    figure: str
    goodput: float
    window: tuple[float, float]
    series: Series
    times: Times
    whole: Times


def rate(values: list[int], start_s: float, end_s: float) -> float:
    return sum(values[round(start_s * 10) : round(end_s * 10)]) / (end_s - start_s)


def stolen(times: Times) -> str:
    nodes, load = (times[f"{name}_stolen"] / times["seconds"] for name in ("nodes", "load"))
    return f"stolen {max(0, nodes):.0%} and {load:.0%}"


def is_robbed(times: Times) -> bool:
    return max(times["nodes_stolen"], times["load_stolen"]) > 0.05 * times["seconds"]


def closed_loop(rig: Rig, in_flight: float, seconds: float = 2.4) -> float:
    series = rig.run(Order(seconds, PATIENT_MS, in_flight=max(24, round(in_flight))))
    return rate(series["decided"], 0.6, seconds)


def warm_up(rig: Rig, timeout_ms: int) -> float:
    """It compiles the paths of refusals too, and gives a first guess at the capacity."""
    rig.run(Order(2, timeout_ms, rates=[(0, 1.5 * closed_loop(rig, 600, 5))]))
    rig.used()
    return closed_loop(rig, closed_loop(rig, 1500) * 0.1)


def capacity(rig: Rig, guess: float) -> Capacity:
    """The rate of a closed loop of patient callers, which is deep enough for waits of 100 ms."""
    rates: list[float] = []
    marks: list[Times] = []
    while len(rates) < MOST_ROUNDS:
        marks.append(rig.times())
        rates.append(closed_loop(rig, max([guess, *rates[-3:]]) * 0.1))
        last, times = rates[-3:], rig.times(marks[-3:][0])
        if len(last) == 3 and min(last) > LEAST_PACE * max(last) and not is_robbed(times):
            break
    c, rounds = sorted(last)[1], ", ".join(f"{it:.0f}" for it in rates)
    print(f"{rig.kind}: C = {c:.0f}/s (of {rounds}); {stolen(times)}")
    require(c > 0, "patient callers get nothing")
    return Capacity(c, times["probes"] / times["probing"])


def gone_after(backlog: list[int], c: float, end_s: float) -> float | None:
    """Seconds from the trouble's end until a quarter second's arrivals wait at most, for good."""
    calm = [min(backlog[i : i + 3]) <= 0.25 * c for i in range(round(end_s * 10), len(backlog))]
    last = max((i + 1 for i, is_calm in enumerate(calm) if not is_calm), default=0)
    return None if last > len(calm) - 10 else last / 10


def neighbour(port: int, seconds: float, waits_ms: list[float]) -> None:
    """Patient single charges of another workspace. One that is not allowed counts as infinite."""
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=5)
    until = time.monotonic() + seconds
    while (sent := time.monotonic()) < until:
        charge = {"workspace": "quiet", "key": os.urandom(8).hex(), "amounts": {"t": 1}}
        try:
            link.request("POST", "/v1/charge", json.dumps(charge).encode())
            is_allowed = json.loads(link.getresponse().read())["status"] == "allowed"
        except (OSError, http.client.HTTPException):
            is_allowed = False
            link.close()
        waits_ms.append(1000 * (time.monotonic() - sent) if is_allowed else math.inf)
        time.sleep(0.05)


def run_cell(rig: Rig, cell: str, c: float, timeout_ms: int) -> Outcome:
    waits: list[float] = []
    events: list[Event]
    window: tuple[float, float]
    end_s: float = CALM_S + OVERLOAD_S
    if cell == "slow":
        window, order = (3, 7), Order(7, timeout_ms, rates=[(0, 0.1 * c)])
        events = [(1, lambda: rig.set_syncs(60 + USUAL_SYNC_MS))]
    elif cell == "overload":
        window = (CALM_S + 1, end_s)
        rates = [(0, 0.2 * c), (0.5, 0.5 * c), (CALM_S, 2 * c), (end_s, 0.5 * c)]
        order = Order(end_s + OVERLOAD_ALLOWED_S + 1, timeout_ms, give_up_ms=10_000, rates=rates)
        quiet = (
            threading.Thread(target=neighbour, args=(rig.port + node, 9, waits), daemon=True)
            for node in range(3)
        )
        events = [(window[0], thread.start) for thread in quiet]
    else:
        frozen_s = float(cell.partition("-")[2])
        end_s = CALM_S + frozen_s
        after_s = (1, 1 + 2 * frozen_s) if frozen_s > 1 else (0.2, 1.2)
        window = (end_s + after_s[0], end_s + after_s[1])
        seconds = round(end_s + 0.8 * frozen_s / 0.3 + 4)
        order = Order(seconds, timeout_ms, rates=[(0, 0.2 * c), (0.5, 0.7 * c)])
        events = [(CALM_S, lambda: rig.signal(signal.SIGSTOP))]
        events += [(end_s, lambda: rig.signal(signal.SIGCONT))]
    used, began = rig.used(), rig.times()
    marks: list[Times] = []
    events += [(window[0], lambda: marks.append(rig.times()))]
    events += [(window[1], lambda: marks.append(rig.times(marks[0])))]
    series = rig.run(order, events)
    whole = rig.times(began)
    rig.set_syncs(USUAL_SYNC_MS)
    used = rig.used() - used

    goodput = rate(series["decided"], *window) / c
    if cell == "slow":
        offered = rate(series["offered"], *window)
        heard, soon = goodput * c / offered, rate(series["within_100ms"], *window) / offered
        is_right = heard >= LEAST_HEARD.get(rig.kind, 0.9)
        figure = f"{heard:.0%} heard, {soon:.0%} within 100 ms"
    else:
        backlog = series["backlog"][round(end_s * 10) - 1] / c
        allowed = OVERLOAD_ALLOWED_S if cell == "overload" else backlog / 0.3 + 2
        gone = gone_after(series["backlog"], c, end_s)
        is_right = gone is not None and gone <= allowed and (cell != "overload" or goodput >= 0.7)
        left = f"still {series['backlog'][-1] / c:.1f} after {order.seconds - end_s:.0f} s"
        ending = left if gone is None else f"gone after {gone} s"
        figure = f"goodput {goodput:.2f} C; a backlog of {backlog:.1f} C x 1 s is {ending}"
        figure += f" ({allowed:.1f} allowed)"
        if series["backlog"][CALM_S * 10 - 2] > 0.25 * c:
            figure += "; it was not calm before"
    if waits := sorted(waits):
        figure += f"; a neighbour's median is {waits[len(waits) // 2]:.0f} ms"
        figure += f", and {waits.count(math.inf)} of its {len(waits)} calls failed"
    billed, doubt, odd = (sum(series[name]) for name in ("billed", "doubt", "odd"))
    if is_broken := not billed <= used <= billed + doubt or odd > 0:
        figure += f"; USED {used}, HEARD {billed}, IN DOUBT {doubt}, ODD ANSWERS {odd}"
    return Outcome(is_right, is_broken, figure, goodput, window, series, marks[1], whole)


def judge(rig: Rig, cell: str, outcome: Outcome, before: Capacity, after: Capacity) -> int:
    series, window, times = outcome.series, outcome.window, outcome.times
    # A generator that is late by a quarter of the timeout makes timeouts of its own.
    lag_ms = rate(series["lag_ms"], *window) / 1000 / len(rig.load_cores)
    speed = times["probes"] / times["probing"] / before.core_speed
    pace = min(speed * (1 - times["nodes_stolen"] / times["seconds"]), after.rate / before.rate)
    lost_room = is_robbed(outcome.whole) or pace < LEAST_PACE
    is_excused = lag_ms > 25 or (lost_room and (cell == "slow" or outcome.goodput >= pace / 2))
    code = RIGHT if outcome.is_right else VOID if is_excused else WRONG
    code = WRONG if outcome.is_broken else code
    nodes, load = (times[f"{name}_busy"] / times["seconds"] for name in ("nodes", "load"))
    print(
        f"{rig.kind}/{cell}: {('right', 'WRONG', 'VOID')[code]}: {outcome.figure}; "
        f"busy: nodes {nodes:.0%}, generator {load:.0%}, lag {lag_ms:.0f} ms; "
        f"pace {pace:.0%}; {stolen(outcome.whole)}"
    )
    tried = ("tries", "unsent", "refused", "unknown", "late_charge", "late_reserve", "late_commit")
    shown = [name for name in (*tried, "voided", "confirmed") if any(series[name])]
    shares = (f"{name} {rate(series[name], *window) / before.rate:.2f}" for name in shown)
    print("    a second, over C:", ", ".join(shares))
    return code


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("only", nargs="*", metavar="KIND | CELL | KIND/CELL")
    parser.add_argument("--port", type=int, default=8400)
    parser.add_argument("--timeout-ms", type=int, default=100, help="10000 gives the control")
    parser.add_argument("--node-cores", type=int, default=1)
    parser.add_argument("--launcher", type=Path, default=ROOT / "tallyhall")
    parser.add_argument("--report", type=Path, help="appends every count, as lines of JSON")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    node_cores, load_cores = cores[: options.node_cores], cores[options.node_cores :][:4]
    require(load_cores, "it needs a core for the generator")
    every = [(kind, cell) for kind in CALLERS for cell in CELLS]
    chosen = [it for it in every if not options.only or {*it, "/".join(it)} & set(options.only)]
    require(chosen, f"the kinds are {list(CALLERS)}, and the cells {CELLS}")
    built = subprocess.run([options.launcher, "--version"], capture_output=True)
    require(built.returncode == 0, "the build failed")
    os.sched_setaffinity(0, load_cores)
    codes = set()
    for kind in dict.fromkeys(kind for kind, _ in chosen):
        rig = Rig(kind, options.port, node_cores, load_cores)
        try:
            rig.start(options.launcher)
            after = capacity(rig, warm_up(rig, options.timeout_ms))
            for cell in (cell for of, cell in chosen if of == kind):
                outcome = run_cell(rig, cell, (before := after).rate, options.timeout_ms)
                after = capacity(rig, before.rate)
                codes.add(code := judge(rig, cell, outcome, before, after))
                if options.report:
                    row = {"kind": kind, "cell": cell, "c": before.rate, "code": code}
                    with options.report.open("a") as report:
                        print(json.dumps(row | vars(outcome)), file=report)
        finally:
            rig.close()
    return WRONG if WRONG in codes else max(codes)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(VOID))
    try:
        sys.exit(main())
    except CannotRun as problem:
        print(f"cannot run: {problem}")
        sys.exit(VOID)
