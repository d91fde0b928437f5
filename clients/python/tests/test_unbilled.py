"""Work that cannot be billed is never dropped in silence."""

import asyncio
import json
import time
from dataclasses import asdict

import pytest
from script import ALLOWED, BUSY, COMMITTED, GONE, LOST, Script, agree, refusal, start_of_logged
from tallyhall import Bill, Refused, Unbilled, record_key

NINE = {"tokens": 9}
REPORT = Bill("report", "w", "k", {"tokens": 4})


@pytest.mark.parametrize("outcomes", [[BUSY], [LOST], [GONE, BUSY]])
def test_closing_raises_and_logs_what_it_gave_up(
    outcomes: list[object], caplog: pytest.LogCaptureFixture
) -> None:
    script = Script(ALLOWED, *outcomes)
    client = script.client(timeout=0.1)
    with pytest.raises(Refused), client.reservation("w", NINE, key="k") as hold:
        hold.use("tokens", 4)
    with pytest.raises(Unbilled) as raised:
        client.close()
    assert raised.value.bills == [REPORT]
    [dated] = raised.value.bills
    assert dated.first_sent_at == script.bodies()[1]["first_sent_at"]
    assert Bill(**json.loads(json.dumps(asdict(dated)))).first_sent_at == dated.first_sent_at
    assert [it.levelname for it in caplog.records if repr(dated) in it.message] == [
        "WARNING",
        "ERROR",
    ]
    client.close()


@pytest.mark.parametrize("closes", [True, False])
def test_the_async_client_tells_even_if_its_loop_just_ends(
    closes: bool, caplog: pytest.LogCaptureFixture
) -> None:
    async def work() -> None:
        client = Script(ALLOWED, BUSY).async_client(timeout=0.1)
        with pytest.raises(Refused):
            async with client.reservation("w", NINE, key="k") as hold:
                hold.use("tokens", 4)
        if closes:
            with pytest.raises(Unbilled) as raised:
                await client.aclose()
            assert raised.value.bills == [REPORT]

    asyncio.run(work())
    assert caplog.text.count(start_of_logged(REPORT)) == 1 + closes


def test_closing_does_not_replace_the_exception_that_ended_the_block() -> None:
    client = Script(ALLOWED, BUSY).client(timeout=0.1)
    with pytest.raises(Refused) as raised, client, client.reservation("w", NINE, key="k") as hold:
        hold.use("tokens", 4)
    assert start_of_logged(REPORT) in raised.value.__notes__[0]


def test_a_lost_release_is_no_bill(caplog: pytest.LogCaptureFixture) -> None:
    with Script(ALLOWED, BUSY).client(timeout=0.1) as client:  # noqa: SIM117
        with pytest.raises(KeyError), client.reservation("w", NINE):
            raise KeyError
    assert not caplog.records


def test_a_refused_bill_is_logged(caplog: pytest.LogCaptureFixture) -> None:
    client = Script(ALLOWED, refusal("unauthorized")).client()
    with pytest.raises(Refused), client.reservation("w", NINE, key="k") as hold:
        hold.use("tokens", 4)
    assert start_of_logged(REPORT) in caplog.text


def test_work_after_a_lost_report_is_billed_with_it() -> None:
    script = Script(ALLOWED, lambda body: BUSY if body["amounts"]["tokens"] == 4 else COMMITTED)
    client = script.client(timeout=0.1)
    with client.reservation("w", NINE, key="k") as hold:
        hold.use("tokens", 4)
        with pytest.raises(Unbilled):
            client.close()
        hold.use("tokens", 2)
    assert script.reports(final=True)[-1] == 6


NO_LIMIT = refusal("no_limit") | {"meter": "images"}
BOTH = NINE | {"images": 2}


def test_a_report_leaves_out_a_meter_that_lost_its_limit(caplog: pytest.LogCaptureFixture) -> None:
    script = Script(ALLOWED, NO_LIMIT, agree)
    with script.client().reservation("w", BOTH, key="k"):
        pass
    assert script.bodies()[-1]["amounts"] == NINE | {"images": 0}
    assert start_of_logged(Bill("report", "w", "k", BOTH)) in caplog.text


def test_a_record_leaves_out_a_meter_that_lost_its_limit(caplog: pytest.LogCaptureFixture) -> None:
    script = Script(ALLOWED, GONE, NO_LIMIT, agree)
    with script.client().reservation("w", BOTH, key="k"):
        pass
    last = script.bodies()[-1]
    assert (last["key"], last["amounts"]) == (record_key("k"), NINE)
    [bill] = [record.args[0] for record in caplog.records if isinstance(record.args, tuple)]
    assert isinstance(bill, Bill)
    assert (bill.call, bill.amounts) == ("record", {"images": 2})
    assert bill.key not in ("k", last["key"])


def test_an_empty_cluster_leaves_the_report_as_the_bill(caplog: pytest.LogCaptureFixture) -> None:
    """A record would bill again what the backup's hold had been told."""
    script = Script(ALLOWED, refusal("not_found"), refusal("no_limit") | {"meter": "tokens"})
    with pytest.raises(Refused), script.client().reservation("w", NINE, key="k") as hold:
        hold.use("tokens", 4)
    assert start_of_logged(REPORT) in caplog.text


def test_a_change_is_resent_under_the_key_of_its_answer() -> None:
    script = Script(LOST)
    client = script.client(timeout=0.2)
    key = client.put_limit("w", "tokens", 1, "month").key
    assert client.put_limit("w", "tokens", 1, "month", key=key).key == key
    assert {request.headers["idempotency-key"] for request in script.requests} == {key}


@pytest.mark.parametrize(("code", "message"), [(400, "the body ended early"), (408, "too slow")])
def test_a_report_that_arrived_in_part_is_resent(code: int, message: str) -> None:
    script = Script(ALLOWED, (code, {"status": "invalid", "message": message}), COMMITTED)
    with script.client().reservation("w", NINE):
        pass
    assert script.calls() == ["reserve", "report", "report"]


def test_work_does_not_start_on_a_hold_that_expired_on_the_way() -> None:
    def late(_: object) -> object:
        time.sleep(0.01)
        return ALLOWED

    client = Script(late, {"status": "expired"}).client()
    with pytest.raises(Refused, match="already ended"), client.reservation("w", NINE, ttl=0.01):
        pytest.fail("the work ran")


def test_the_record_for_a_voided_key_is_as_old_as_its_report() -> None:
    script = Script(ALLOWED, LOST, refusal("conflict"), COMMITTED)
    with script.client().reservation("w", NINE, key="k"):
        pass
    _, commit, _, record = script.bodies()
    assert (record["key"], record["first_sent_at"]) == (record_key("k"), commit["first_sent_at"])
