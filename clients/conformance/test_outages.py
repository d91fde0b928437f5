"""Every client's scopes through an outage of the whole cluster."""

import signal
from pathlib import Path

from cluster import Cluster
from conftest import DRIVERS, Driver
from test_scopes import HOLD, Gate

JOB = {"streams": True, "timeout_ms": 5_000}


def test_a_job_that_is_tried_again_leaves_its_first_trys_bill_whole(
    cluster: Cluster, workspace: str, tmp_path: Path
) -> None:
    drivers = {f"{workspace} {language}": Driver(language, cluster) for language in DRIVERS}
    gates = {name: Gate(tmp_path / name) for name in drivers}
    for name, driver in drivers.items():
        cluster.put(name, "tokens", 100, "lifetime", "tokens")
        gates[name].folder.mkdir()
        driver("usage", name)
        gates[name].start(driver, name, ["wait", "use", "use"], **JOB)
    with cluster.killed(*cluster.nodes):
        for gate in gates.values():
            gate.open()
        assert {driver.receive()["status"] for driver in drivers.values()} == {"unknown"}
        for name, driver in drivers.items():
            driver.send("scope", name, **HOLD | JOB | {"timeout_ms": 120_000}, steps=["use"])
    for name, driver in drivers.items():
        assert not driver.receive()["ran"], name
        driver.stop()
        assert cluster.figures(name) == (2, 0), name


def test_a_job_that_is_tried_again_in_another_process_is_billed_for_both_tries(
    cluster: Cluster, workspace: str, tmp_path: Path
) -> None:
    first, second, gate = Driver("python", cluster), Driver("python", cluster), Gate(tmp_path)
    first("usage", workspace)
    gate.start(first, workspace, ["wait", "use", "use"], **JOB)
    with cluster.killed(*cluster.nodes):
        gate.open()
        assert first.receive()["status"] == "unknown"
        # So that the second try comes before the first's resend.
        first.signal(signal.SIGSTOP)
    repeated = second("scope", workspace, **HOLD, steps=["use"])
    renamed = second("scope", workspace, **HOLD | {"key": "second try"}, steps=["use"])
    first.signal(signal.SIGCONT)
    first.stop()
    second.stop()
    assert repeated == {"status": "conflict", "ran": False}
    assert renamed["ran"]
    assert cluster.figures(workspace) == (3, 0)
