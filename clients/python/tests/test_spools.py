"""Unchecked work and spools, in what real nodes cannot be made to do on demand."""

import json
import os
import subprocess
import sys
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pytest
from script import ALLOWED, BUSY, LOST, REPORTED, URLS, Script, agree, refusal, until
from tallyhall import Client, Refused, Unchecked, _spool
from tallyhall._http.proxies import proxies_for
from tallyhall._resending import Resender
from tallyhall._spool_folder import SpoolFolder
from tallyhall._unchecked import Denials

NINE = {"tokens": 9}
AWAY = BUSY | {"retry_after_ms": 10**7}


def leave_bills(folder: Path, workspaces: list[str]) -> None:
    bill = {
        "key": "k",
        "amounts": NINE,
        "began_at": datetime.now(UTC).isoformat(),
        "unchecked": True,
    }
    for index, workspace in enumerate(workspaces):
        text = json.dumps(bill | {"workspace": workspace}, ensure_ascii=False)
        (folder / f"{index}.json").write_bytes(text.encode())
        os.utime(folder / f"{index}.json", (0, 0))


def kept_in(folder: Path) -> list[int]:
    return [json.loads(it.read_bytes())["amounts"]["tokens"] for it in folder.glob("*.json")]


def idle_spool(folder: Path, monkeypatch: pytest.MonkeyPatch) -> _spool.Spool:
    monkeypatch.setattr(_spool, "_MAX_AT_ONCE", 0)
    return _spool.Spool(Unchecked(NINE, folder), Denials(), Resender(1), lambda _: None)


def output_of(program: str, folder: Path, **environment: str) -> str:
    command = [sys.executable, "-c", program]
    path = {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))}
    settings = os.environ | path | environment
    return subprocess.check_output(command, cwd=folder, env=settings, text=True, timeout=60).strip()


@pytest.mark.parametrize("status", ["no_limit", "unauthorized"])
def test_a_refusal_after_doubt_starts_no_unchecked_work(status: str) -> None:
    script = Script(LOST, refusal(status))
    client = Client(URLS, timeout=60, transport=script, unchecked=Unchecked(NINE, print))
    with pytest.raises(Refused), client.stream_reservation("w", NINE, ttl=1, unchecked_after=60):
        pytest.fail("the work ran")


def test_growth_outlasts_the_wait_if_the_cap_has_no_room() -> None:
    def grows(body: dict[str, Any]) -> dict[str, Any]:
        return REPORTED | {"grown": True} if "hold" in body else agree(body)

    script = Script(ALLOWED, AWAY, grows)
    client = Client(URLS, timeout=60, transport=script, unchecked=Unchecked({"tokens": 0}, print))
    with client.stream_reservation("w", NINE, grow_by=NINE, unchecked_after=8) as hold:
        assert len([*hold.until(range(2), lambda _: hold.use("tokens", 10))]) == 2


def test_a_left_bill_is_read_as_utf8_in_any_locale(tmp_path: Path) -> None:
    leave_bills(tmp_path, ["müller"])
    program = """
from script import Script, URLS, agree, until
from tallyhall import Client, Unchecked
client = Client(URLS, transport=(script := Script(agree)), unchecked=Unchecked({"t": 1}, "."))
until(script.calls)
print(ascii(script.bodies()[0]["workspace"]))"""
    ascii_only = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    assert output_of(program, tmp_path, **ascii_only) == ascii("müller")


def test_a_forked_process_has_its_imports_and_its_parents_folder(tmp_path: Path) -> None:
    (tmp_path / "elsewhere").mkdir()
    program = """
import os, sys, tallyhall
print("encodings.idna" in sys.modules, flush=True)
client = tallyhall.Client("http://a.invalid", unchecked=tallyhall.Unchecked({"t": 1}, "bills"))
if not os.fork():
    os.chdir("elsewhere")
    client._spool()
    os._exit(0)
os.wait()"""
    assert output_of(program, tmp_path) == "True"
    assert [*tmp_path.rglob("bills")] == [tmp_path / "bills"]


def test_a_scan_pauses_often_and_ends_with_its_runtime(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    leave_bills(tmp_path, ["w"] * 300)
    steps = (spool := idle_spool(tmp_path, monkeypatch))._watch()
    next(steps)
    assert spool._waiting == 100
    monkeypatch.setattr(_spool, "runtime", lambda: "patched for green threads")
    assert (len([*steps]), spool._waiting) == (1, 101)


def test_workspaces_take_turns(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    spool = idle_spool(tmp_path, monkeypatch)
    for workspace in "aaab":
        spool._add(_spool._Due(json.dumps({"workspace": workspace}), None))
    assert [json.loads(due.text)["workspace"] for due in iter(spool._next, None)] == [*"abaa"]


def test_a_file_stays_until_its_successor_is_synced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    folder = SpoolFolder(tmp_path)
    first = folder.write("1", None)
    until(folder.is_synced)
    synced = []
    monkeypatch.setattr(
        os, "fsync", lambda it: synced.append((os.fstat(it).st_ino, folder.has(first)))
    )
    second = folder.write("2", first)
    until(lambda: not folder.has(first))
    assert synced == [((tmp_path / second).stat().st_ino, True), (tmp_path.stat().st_ino, True)]


def test_a_close_hands_no_estimate_to_the_spool() -> None:
    queue: list[str] = []
    unchecked = Unchecked(NINE, queue.append)
    client = Client(URLS, timeout=60, transport=Script(AWAY), unchecked=unchecked)
    with client.stream_reservation("w", NINE, unchecked_after=8) as hold:
        hold.use("tokens", 2)
        hold.estimate({"tokens": 7})
        client.close()
        assert {json.loads(bill)["amounts"]["tokens"] for bill in queue} == {2}
        hold.set({"tokens": 4})
    assert {json.loads(bill)["amounts"]["tokens"] for bill in queue} == {2, 4}


def test_a_new_runtime_without_the_folder_still_charges(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    client = Client(URLS, transport=Script(ALLOWED), unchecked=Unchecked(NINE, tmp_path))
    monkeypatch.setattr("tallyhall._base.runtime", lambda: "forked, as another user")
    monkeypatch.setattr(os, "access", lambda *_: False)
    assert client.charge("w", NINE)


def test_only_a_nodes_own_proxy_matters(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("http_proxy", "proxy.invalid:1")
    monkeypatch.setenv("https_proxy", "socks5://unusable.invalid")
    monkeypatch.setenv("no_proxy", "fd00::/8, 10.0.0.0/8,.near.invalid")
    urls = [
        "http://[fd00::1]:1",
        "http://10.1.1.1",
        "http://a.near.invalid",
        "http://u:p@far.invalid",
    ]
    assert proxies_for(urls) == {"http://far.invalid": "http://proxy.invalid:1"}
    Client(urls)._line_maker()().close()
