"""The joining rules, from the table that all clients share."""

import asyncio
from datetime import UTC, datetime
from typing import Any

import pytest
from script import ALLOWED, AT, BUSY, COMMITTED, ONE, refusal, table
from tallyhall import Answer
from test_batching import Node, Request

FIRST = {
    "first_sent_at": datetime(2027, 1, 1, tzinfo=UTC),
    "subject": "first",
    "member": "first",
    "labels": {"model": "first"},
}
ARGUMENTS: dict[str, dict[str, Any]] = {
    "charge": {"key": "k", "amounts": ONE, **FIRST},
    "reserve": {"key": "k", "amounts": ONE, **FIRST},
    "record": {"key": "k", "amounts": ONE, **FIRST},
    "commit": {"key": "k", "amounts": ONE},
    "release": {"key": "k"},
    "extend": {"key": "k", "ttl": 1},
    "check": {"amounts": ONE},
    "lookup": {"key": "k"},
}
DIFFERENCES: dict[str, dict[str, Any]] = {
    "identical": {},
    "record_instead": {},
    "other_key": {"key": "other"},
    "other_workspace": {"workspace": "elsewhere"},
    "other_amounts": {"amounts": {"tokens": 2}},
    "other_owner": {"owner": "other"},
    "other_subject": {"subject": "other"},
    "other_member": {"member": "other"},
    "other_labels": {"labels": {"model": "other"}},
    "other_ttl": {"ttl": 2},
    "other_first_sent_at": {"first_sent_at": datetime(2027, 1, 2, tzinfo=UTC)},
    "finish_only": {"finish_only": True},
}


def body_of(call: str, status: str) -> dict[str, Any]:
    bodies: dict[str, dict[str, Any]] = {
        "allowed": ALLOWED if call == "reserve" else {"decided_at": AT},
        "denied": {"decided_at": AT, "limit": "tokens"},
        "committed": COMMITTED,
    }
    # A pause beyond the timeout ends the call, so its answer can be seen.
    undecided = BUSY | {"retry_after_ms": 10**7}
    is_undecided = status in ("moving", "busy", "unknown")
    return (undecided if is_undecided else bodies.get(status, refusal(status))) | {"status": status}


@pytest.mark.parametrize(("call", "second", "first_is", "said", "outcome"), table("joins.csv"))
def test_the_table(call: str, second: str, first_is: str, said: str, outcome: str) -> None:
    node, body = Node(), body_of(call, said)

    def start(difference: str) -> asyncio.Task[Answer]:
        method = getattr(node.client, "record" if difference == "record_instead" else call)
        arguments = {"workspace": "w"} | ARGUMENTS[call] | DIFFERENCES[difference]
        return asyncio.create_task(method(**arguments))

    async def run() -> None:
        first = start("identical")
        requests: list[Request] = [await node.arrived.get()] if first_is == "sent" else []
        joined = [start(second) for _ in range(1 if outcome == "travels" else 2)]
        if first_is == "waiting" or outcome == "travels":
            requests.append(await node.arrived.get())
        assert sum(len(each.calls) for each in requests) == (2 if outcome == "travels" else 1)
        if outcome == "travels":
            return
        await node.assert_nothing_else_waits()
        requests[0].answer(body)
        if outcome == "asks_again" or said == "unknown":
            # After `unknown`, each of the three resends finish-only.
            resent = 0
            while resent < (3 if said == "unknown" else 1):
                again = await node.arrived.get()
                assert all(("finish_only" in each) == (said == "unknown") for each in again.calls)
                assert said == "unknown" or (len(again.calls), joined[0].done()) == (1, False)
                resent += len(again.calls)
                again.answer(body)
        answers = [await each for each in (first, *joined)]
        assert [each.status for each in answers] == [said] * 3
        assert [each.replayed for each in answers[:2]] == [False, outcome == "replay"]
        assert node.arrived.empty()

    asyncio.run(asyncio.wait_for(run(), 60))
