"""The example gateway as a shop: its limits, its payments, and its books after crashes."""

import base64
import json
import os
import random
import signal
import subprocess
import threading
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import httpx
import pytest
from cluster import Cluster, eventually, free_ports
from conftest import INSTALLED
from gateway import Gateway
from receiver import webhook


class Shop(Gateway):
    def __init__(self, cluster: Cluster, folder: Path) -> None:
        super().__init__(cluster, folder)
        self.settings = {
            "PORT": str(free_ports(1)),
            "SHOP_SECRET": "whsec_" + base64.b64encode(os.urandom(32)).decode(),
            "MODEL_URL": self.model_url,
        }

    def back_office(self, *arguments: str) -> str:
        """Repeats it until it succeeds, as a payment provider does."""
        command = ["node", str(INSTALLED / "llm-gateway" / "back-office.js"), *arguments]
        runs: list[subprocess.CompletedProcess[str]] = []

        def succeeds() -> bool:
            environment = os.environ | self.settings
            runs.append(
                subprocess.run(
                    command, env=environment, capture_output=True, text=True, check=False
                )
            )
            return runs[-1].returncode == 0

        eventually(succeeds)
        return runs[-1].stdout.strip()

    def api_key(self, workspace: str, user: str, name: str) -> dict[str, str]:
        return {"Authorization": "Bearer " + self.back_office("key", workspace, user, name)}

    def sent(self, workspace: str, kind: str) -> list[Any]:
        """Its mails or invoices, each once."""
        messages = {each["id"]: each for each in map(json.loads, list(self.output))}
        return [it[kind] for it in messages.values() if it["to"] == workspace and kind in it]


@pytest.fixture
def shop(cluster: Cluster, tmp_path: Path) -> Iterator[Shop]:
    with (
        closing(Shop(cluster, tmp_path)) as made,
        webhook(cluster, f"http://127.0.0.1:{made.settings['PORT']}/alerts") as secret,
    ):
        made.settings["ALERTS_SECRET"] = secret
        made.start(**made.settings)
        yield made
    # Other tests need a cluster without a default plan.
    cluster.ask("DELETE", "/v1/plans/free")


def test_each_limit_of_a_plan_refuses_by_name(shop: Shop, cluster: Cluster) -> None:
    acme = uuid.uuid4().hex
    laptop, phone = shop.api_key(acme, "ann", "laptop"), shop.api_key(acme, "ann", "phone")

    def chat(key: dict[str, str], max_tokens: int = 1) -> str:
        query = {"prompt": "word", "max_tokens": str(max_tokens)}
        return httpx.get(shop.chat, params=query, headers=key, timeout=60).text.strip()

    def elsewhere(op: str, key: str, member: str, **amounts: int) -> None:
        call = {"workspace": acme, "key": key, "subject": "ann", "member": member}
        lasting = {"ttl_ms": 3_600_000} if op == "reserve" else {}
        answer = cluster.ask("POST", f"/v1/{op}", call | lasting | {"amounts": amounts})
        assert answer["status"] == "allowed"

    assert chat({"Authorization": laptop["Authorization"] + "x"}).startswith("the API key")
    assert httpx.post(f"{shop.url}/payments", json={"type": "credit"}).status_code == 400
    assert (chat(laptop), chat(laptop, 300)) == ("word", "denied by tokens")
    eventually(lambda: shop.sent(acme, "mail") == ["Buy credit or a plan to go on."])

    for _ in range(2):
        shop.back_office("credit", acme, "payment-1", "5000")
    account = httpx.get(f"{shop.url}/account", headers=laptop, timeout=60).json()
    assert (account["plan"], [each["left"] for each in account["credit"]]) == ("free", [5000])
    assert (chat(laptop, 300), chat(laptop, 700)) == ("word", "denied by key-budget")
    elsewhere("reserve", "long", "tablet", tokens=600)
    assert chat(laptop, 500) == "denied by user-budget"
    cluster.ask(
        "PUT", f"/v1/workspaces/{acme}/subjects/ann/members/phone/limits/rate", {"limit": 1}
    )
    elsewhere("reserve", "first", "phone", requests=1)
    assert (chat(phone), chat(laptop)) == ("denied by rate", "word")
    elsewhere("reserve", "second", "tablet", requests=1)
    assert chat(laptop) == "denied by streams"

    def taken_back() -> int:
        return int(json.loads(shop.back_office("chargeback", acme, "payment-1"))["amount"])

    # The open hold of 600 may still spend 403 of the credit.
    eventually(lambda: taken_back() == 5000 - 403)
    cluster.ask("POST", "/v1/release", {"workspace": acme, "key": "long"})
    eventually(lambda: taken_back() == 5000)
    shop.back_office("plan", acme, "payment-2", "pro")
    assert chat(laptop, 5000) == "word"


def test_the_feed_adds_up_to_the_invoices_after_crashes(shop: Shop, cluster: Cluster) -> None:
    """One customer only buys credit. The other is split, changes its plan, and ends a month."""
    prepaid, growing = uuid.uuid4().hex, uuid.uuid4().hex
    owners = [(prepaid, "ann"), (growing, "ann"), (growing, "bob")]
    keys = [shop.api_key(workspace, user, "laptop") for workspace, user in owners]
    stopped = threading.Event()

    def call(dice: random.Random) -> None:
        with httpx.Client(timeout=60) as http:
            while not stopped.wait(0.02):
                query = {"prompt": "w " * dice.randrange(5, 80), "max_tokens": "30"}
                with suppress(httpx.TransportError):
                    http.get(shop.chat, params=query, headers=dice.choice(keys))

    def crash_gateway() -> None:
        shop.stop(signal.SIGKILL)
        shop.start(**shop.settings)

    def crash_everything() -> None:
        with cluster.killed(*cluster.nodes):
            shop.stop(signal.SIGKILL)
        shop.start(**shop.settings)

    def buy_without_the_leader() -> None:
        with cluster.killed(cluster.leader_of(growing)):
            shop.back_office("credit", growing, "payment-3", "100")

    def after_more_work(step: Callable[[], object], tokens: int = 300) -> None:
        before = shop.delivered().total()
        eventually(lambda: shop.delivered().total() >= before + tokens)
        step()

    shop.back_office("credit", prepaid, "payment-1", "50")
    month_end = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=15)
    cluster.ask(
        "PUT", f"/v1/workspaces/{growing}", {"plan": "free", "anchor": month_end.isoformat()}
    )
    cluster.ask("POST", "/v1/admin/split", {"workspace": growing, "ways": 3})
    with ThreadPoolExecutor(12) as threads:
        callers = [threads.submit(call, random.Random()) for _ in range(12)]
        try:
            after_more_work(lambda: shop.back_office("plan", growing, "payment-2", "pro"), 100)
            for step in (buy_without_the_leader, crash_gateway, crash_everything, stopped.set):
                after_more_work(step)
            for caller in callers:
                caller.result()
        finally:
            stopped.set()

    eventually(lambda: datetime.now(UTC) > month_end)
    check_books(shop, cluster, prepaid, [])
    items = check_books(shop, cluster, growing, [month_end - timedelta(seconds=1)])
    assert {item["subject"] for item in items} <= {"ann", "bob"}
    last_month = sum(
        item["amounts"].get("tokens", 0)
        for item in items
        if datetime.fromisoformat(item["decided_at"]) < month_end
    )
    eventually(lambda: work_of(shop.sent(growing, "invoice")) == last_month)
    print(f"the month that ended has {last_month} tokens: {shop.sent(growing, 'invoice')}")


def check_books(shop: Shop, cluster: Cluster, workspace: str, past: list[datetime]) -> list[Any]:
    """Gives its line items, which must match what was delivered, and the usage of those periods."""
    delivered = Counter(
        {key: n for (owner, key), n in shop.delivered().items() if owner == workspace}
    )

    def rows() -> list[Any]:
        path = f"/v1/workspaces/{workspace}/usage?include_deleted=true"
        reads = [path, *(f"{path}&at={at:%FT%TZ}" for at in past)]
        return [
            row
            for read in reads
            for row in cluster.ask("GET", read)["usage"]
            if row["name"] == "tokens"
        ]

    eventually(
        lambda: work_of(rows()) >= delivered.total() and not any(row["held"] for row in rows())
    )
    items = line_items(cluster, workspace)
    billed: Counter[str] = Counter()
    for item in items:
        billed[item["key"]] += item["amounts"].get("tokens", 0)
    print(f"{len(items)} line items have {billed.total()} tokens")
    assert billed == delivered
    assert billed.total() == work_of(rows())
    return items


def work_of(rows: list[Any]) -> int:
    return sum(row["used"] + row["overage"] for row in rows)


def line_items(cluster: Cluster, workspace: str) -> list[Any]:
    until = datetime.now(UTC) + timedelta(seconds=0.5)
    pages = [cluster.ask("GET", f"/v1/feed?workspace={workspace}")]

    def is_complete() -> bool:
        cursor = pages[-1]["next_cursor"]
        pages.append(cluster.ask("GET", f"/v1/feed?workspace={workspace}&cursor={cursor}"))
        return datetime.fromisoformat(pages[-1]["complete_through"]) >= until

    eventually(is_complete)
    return [row for page in pages for row in page["rows"]]
