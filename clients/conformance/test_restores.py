"""Scopes that outlive a restore whose backup lacks their holds."""

import json
from contextlib import ExitStack
from datetime import UTC, datetime
from itertools import product
from pathlib import Path

from cluster import Cluster
from conftest import DRIVERS, Driver
from remote import Remote
from test_alerts import an_unsent_alert
from test_scopes import HOLD, Gate


def test_work_is_recorded_once_its_key_is_voided_or_denied(tmp_path: Path) -> None:
    with ExitStack() as stack:
        cluster = Cluster(tmp_path)
        stack.callback(cluster.stop)
        stack.enter_context(an_unsent_alert(cluster))
        cases = {"-".join(case): case for case in product(DRIVERS, ["voided", "denied"])}
        for workspace in cases:
            cluster.put(workspace, "tokens", 100, "lifetime", "tokens")
        cluster.command("backup", tmp_path / "backup")
        jobs = {}
        for workspace, (language, _) in cases.items():
            client, gate = jobs[workspace] = Driver(language, cluster), Gate(tmp_path / workspace)
            gate.folder.mkdir()
            stack.callback(client.stop)
            stack.callback(gate.open)
            gate.start(client, workspace, ["use", "wait"])

        began_at = datetime.now(UTC).isoformat()
        cluster.start_empty()
        cluster.command("restore", tmp_path / "backup", "--with-webhook")
        outcomes = {}
        for workspace, (_, decision) in cases.items():
            again = HOLD | {"amounts": {"tokens": 101}, "finish_only": decision == "voided"}
            assert cluster.post("/v1/reserve", workspace=workspace, **again)["status"] == decision
            client, gate = jobs[workspace]
            gate.open()
            outcomes[workspace] = client.receive()["status"], cluster.figures(workspace)
        assert outcomes == dict.fromkeys(cases, ("returned", (1, 0)))

        # What a spool kept through the outage is older than the restore, and was never sent.
        for language in DRIVERS:
            remote, workspace = Remote(language, cluster, tmp_path / language), f"{language}-voided"
            stack.callback(remote.kill)
            remote("client", client="c", timeout_ms=60_000)
            for unchecked in (True, False, True, False):
                bill = {
                    "workspace": workspace,
                    "key": f"kept {unchecked}",
                    "amounts": {"tokens": 4},
                }
                text = json.dumps(bill | {"began_at": began_at, "unchecked": unchecked})
                assert remote("settle", client="c", bill=text) == "committed"
            assert cluster.figures(workspace) == (9, 0)
