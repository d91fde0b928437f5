"""What every client must do with labels, the feed, histories and invoices, on a real cluster."""

import json
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from cluster import Cluster, eventually
from conftest import Driver
from test_scopes import RECORD_KEY, Gate

LARGE = {"model": "große"}


def test_labels_reach_the_feed_the_history_and_a_scopes_log(
    client: Driver, cluster: Cluster, workspace: str, tmp_path: Path
) -> None:
    path = f"/v1/workspaces/{workspace}"
    eventually(lambda: cluster.http.put(path, json={"itemise": True}).is_success)
    assert client("charge", workspace, amounts={"tokens": 10}, key="k", labels=LARGE)["allowed"]
    assert client("charge", workspace, amounts={"tokens": 10}, key="k")["status"] == "mismatch"
    gate = Gate(tmp_path)
    gate.start(client, workspace, ["use", "wait", "use"], labels=LARGE, logs=True)
    release = {"workspace": workspace, "key": "clé"}
    eventually(lambda: cluster.post("/v1/release", **release)["status"] == "released")
    gate.open()
    assert [json.loads(line)["labels"] for line in client.receive()["log"]] == [LARGE, LARGE]

    rows: list[Any] = []
    place: dict[str, str] = {}

    def has_both_rows() -> bool:
        page = client("feed", workspace, **place)
        place["cursor"] = page["next_cursor"]
        rows.extend((row["key"], row["amounts"]["tokens"], row["labels"]) for row in page["rows"])
        return len(rows) >= 2

    eventually(has_both_rows)
    assert sorted(rows) == [("k", 10, LARGE), (RECORD_KEY, 2, LARGE)]
    days = client("history", workspace, by="day", group="model")["history"]
    assert sum(day["amounts"]["tokens"] for day in days if day["labels"] == LARGE) == 12


def test_an_invoice_has_the_periods_that_end_in_its_window(
    client: Driver, cluster: Cluster, workspace: str
) -> None:
    cluster.put(workspace, "yearly", 100, "year", "tokens")
    now = datetime.now(UTC)
    assert client("charge", workspace, amounts={"tokens": 10})["allowed"]
    window = {"ended_from": now, "ended_before": now + timedelta(days=366)}
    answer = client("invoice", workspace, **{name: at.isoformat() for name, at in window.items()})
    assert [(row["name"], row["used"]) for row in answer["usage"]] == [("yearly", 10)]


def test_a_key_is_refunded_once(client: Driver, workspace: str) -> None:
    assert client("charge", workspace, amounts={"tokens": 10}, key="k")["allowed"]
    for _ in range(2):
        answer = client("refund", workspace, key="k", amounts={"tokens": 4})
        assert (answer["status"], answer["amounts"]) == ("refunded", {"tokens": 4})
        assert list(answer["returned"].values()) == [4]
    assert client("refund", workspace, key="k", amounts={"tokens": 5})["status"] == "mismatch"
    assert client("refund", workspace, key="no", amounts={"tokens": 5})["status"] == "not_found"
    (usage,) = (row for row in client("usage", workspace)["usage"] if row["name"] == "tokens")
    assert (usage["used"], usage["refunded"]) == (10, 4)
