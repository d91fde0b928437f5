"""Scopes that outlive a restore whose backup lacks their holds."""

from contextlib import ExitStack
from itertools import product
from pathlib import Path

from cluster import Cluster
from conftest import DRIVERS, Driver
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
