"""Every client gives each call a span under its caller's. traces.csv has the cases."""

from collections.abc import Iterator

import pytest
from cluster import Cluster
from remote import COMMANDS, Remote, table

CALLERS = 60


@pytest.fixture(scope="module", params=COMMANDS)
def remote(
    request: pytest.FixtureRequest, cluster: Cluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Remote]:
    started = Remote(request.param, cluster, tmp_path_factory.mktemp("traces") / "log")
    started("client", client="c", timeout_ms=60_000, traced=True)
    yield started
    started.kill()


@pytest.mark.parametrize("row", table("traces.csv"), ids=lambda row: row[0])
def test_the_table(remote: Remote, workspace: str, row: list[str]) -> None:
    work, _, amount = row[1].partition(" ")
    amounts = {"tokns" if work == "typo" else "tokens": int(amount or 1)}
    spans = remote(
        "trace", client="c", workspace=workspace, work=work, amounts=amounts, callers=CALLERS
    )
    callers = {span["id"]: span["name"] for span in spans if span["name"].startswith("caller")}
    seen: dict[str, set[str]] = {key: set() for key in callers.values()}
    calls = [span for span in spans if span["id"] not in callers]
    for span in calls:
        caller, attributes = callers[span["parent"]], span["attributes"]
        assert span["is_client"]
        assert attributes["tallyhall.workspace"] == workspace
        assert attributes.get("tallyhall.key") == (None if work == "usage" else caller)
        seen[caller].add(f"{span['name']} {attributes['tallyhall.status']}{'!' * span['failed']}")
    wanted = {f"tallyhall {each}" for each in row[2].split("; ")}
    assert len(seen) == CALLERS
    if work == "scope":
        # A slow machine adds extensions and reports.
        assert all(wanted <= each for each in seen.values())
    else:
        assert [*seen.values()] == [wanted] * CALLERS
        assert len(calls) == CALLERS
