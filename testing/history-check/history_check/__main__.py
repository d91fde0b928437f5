"""The command line."""

import argparse
import shutil
import signal
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path

from . import history
from .backups import rules as backup_rules
from .backups import session as backup_session
from .check import check
from .clients import rules as client_rules
from .clients import session as client_session
from .features import rules as feature_rules
from .features import session as feature_session
from .record.faults import FAULTS
from .record.session import Settings, record


def _faults(text: str) -> list[str]:
    if unknown := set(text.split(",")) - set(FAULTS):
        raise argparse.ArgumentTypeError(f"no fault is named {', '.join(sorted(unknown))}")
    return text.split(",")


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="testing/history-check/run",
        description="Records a cluster under faults, and checks the history against each promise.",
    )
    add = parser.add_argument
    add("--history", type=Path, help="only check this file, which an earlier run wrote")
    add("--seed", type=int, default=1, help="of the calls and the faults (1)")
    add("--seconds", type=int, default=180, help="of load; longer if a fault is still due (180)")
    add("--nodes", type=int, default=3, choices=range(3, 10), metavar="3..9", help="(3)")
    add("--processes", type=int, default=4, help="of callers, with 8 threads each (4)")
    add("--faults", type=_faults, help=f"some of {', '.join(FAULTS)} (all)")
    add("--lulls", type=float, default=0.25, help="the share of faults that meet no load (0.25)")
    add("--port", type=int, help="the first of 3 x nodes ports (any that are free)")
    add("--keep", action="store_true", help="keep the history and logs of a clean run too")
    add("--launcher", type=Path, default=Path(__file__).parents[3] / "tallyhall")
    add(
        "--upgrade-from",
        type=Path,
        help="an earlier release's launcher: upgrade in place of faults",
    )
    add("--old-clients", type=Path, help="that release's clients, as testing/upgrade/run installs")
    add(
        "--restores",
        type=int,
        default=0,
        help="check backups taken under the faults, by this many restores; 8 cover each kind",
    )
    add("--features", action="store_true", help="check plans, credits, alerts and the like instead")
    add("--clients", type=Path, help="check the clients instead, as run-all installs them here")
    return parser


def _judge(file: Path) -> bool:
    recorded = history.read(file)
    ops = {attempt.op for attempt in recorded.attempts}
    if "admin/webhook" in ops:
        report = feature_rules.check(recorded)
    elif "scope" in ops:
        report = client_rules.check(recorded)
    else:
        report = backup_rules.check(recorded) if "backup" in ops else check(recorded)
    print(report)
    print(report.verdict(recorded.faults))
    return report.passed


def main() -> int:
    options = _parser().parse_args()
    if options.history:
        return 0 if _judge(options.history) else 1
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="history-check-"))
    print(f"Seed {options.seed} on {options.nodes} nodes, in {folder}", flush=True)
    deck: Iterable[str] = feature_session.DECK if options.features else FAULTS
    deck = client_session.DECK if options.clients else deck
    settings = Settings(
        launcher=options.launcher,
        folder=folder,
        nodes=options.nodes,
        port=options.port,
        seed=options.seed,
        seconds=options.seconds,
        processes=options.processes,
        faults=options.faults or list(deck),
        lulls=options.lulls,
        upgrade_from=options.upgrade_from,
        old_clients=options.old_clients,
    )
    if options.restores:
        passed = _judge(backup_session.record(settings, options.restores))
    elif options.clients:
        passed = _judge(client_session.record(settings, options.clients))
    else:
        passed = _judge(feature_session.record(settings) if options.features else record(settings))
    if passed and not options.keep:
        shutil.rmtree(folder)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
