"""Every client prices work, grows holds and meters models' streams. prices.csv has the cases."""

import uuid
from collections.abc import Iterator
from typing import Any

import pytest
from cluster import Cluster, eventually
from mock_model import MockModel
from remote import COMMANDS, Remote, options_in, table

KINDS = ("input_tokens", "cached_tokens", "output_tokens")
PER_MILLION = dict(zip(KINDS, (2_000_000, 500_000, 10_000_001), strict=True))
# What the README's lines for `openai-java` do not read, and what the AI SDK's provider drops.
UNREAD = {
    ("java", "openai"): ("empty_usage", "mirrored", "beside", "audio", "responses"),
    ("typescript", "ai"): ("audio", "responses"),
}
CASES = [
    pytest.param(language, sdk, row, id=f"{language}-{sdk}-{row[0]}")
    for language, sdk in [*((each, "openai") for each in COMMANDS), ("typescript", "ai")]
    for row in table("prices.csv")
    if sdk == "openai" or "chat" in row[1]
    if not any(f"chat {how}" in row[1] for how in UNREAD.get((language, sdk), ()))
]


def amounts(text: str) -> dict[str, int]:
    return {kind: int(n) for kind, n in zip(KINDS, text.split("/"), strict=True) if n != "-"}


@pytest.fixture(scope="module")
def remotes(
    cluster: Cluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[dict[str, Remote]]:
    logs = tmp_path_factory.mktemp("prices")
    started = {language: Remote(language, cluster, logs / language) for language in COMMANDS}
    yield started
    for remote in started.values():
        remote.kill()


@pytest.fixture(scope="module")
def model() -> Iterator[MockModel]:
    with MockModel() as server:
        yield server
        server.shutdown()


class Steps:
    def __init__(self, remote: Remote, sdk: str, cluster: Cluster, model: MockModel) -> None:
        self._remote, self._sdk, self._cluster, self._model = remote, sdk, cluster, model
        self._id = uuid.uuid4().hex
        self._streams: list[tuple[str, str]] = []
        remote("client", client=self._id, timeout_ms=60_000)
        for meter in (*KINDS, "money"):
            cluster.put(self._id, meter, 1_000, "lifetime", meter)

    def take(self, words: list[str]) -> None:
        remote, scope = self._remote, self._id
        match words:
            case ["open", reserved, result, *rest]:
                options = options_in(rest)
                opened = remote(
                    "open",
                    client=self._id,
                    scope=scope,
                    workspace=scope,
                    amounts=amounts(reserved),
                    plain="plain" in options,
                    per_million=PER_MILLION,
                    model=options.get("model", "large"),
                    grow_by={"output_tokens": int(options["grow"])} if "grow" in options else None,
                )
                assert opened["result"] == result
                self._key = {"workspace": scope, "key": opened.get("key")}
            case ["close"]:
                assert remote("close", client=self._id) == []
            case ["reported", counted]:
                wanted = amounts(counted).items()
                eventually(lambda: wanted <= self._lookup().get("reported", {}).items())
            case ["commit"]:
                ending = {"amounts": dict.fromkeys((*KINDS, "money"), 0), "final": True}
                ended = self._cluster.ask("POST", "/v1/report", self._key | ending)
                assert ended["status"] == "committed"
            case ["call", prompt]:
                assert remote("call", scope=scope, prompt="word" * int(prompt)) == "ok"
            case ["used", counted, *result]:
                usage = [*amounts(counted).values()]
                assert [remote("used", scope=scope, usage=usage)] == (result or ["ok"])
            case ["use" | "estimate" | "set" as how, counted, *result]:
                assert [remote(how, scope=scope, amounts=amounts(counted))] == (result or ["ok"])
            case ["money"]:
                assert remote("use", scope=scope, amounts={"money": 1}) == "error"
            case ["stopped", counted, *why]:
                stop, totals = (why or ["reported"])[0], amounts(counted)
                eventually(lambda: remote("estimate", scope=scope, amounts=totals) == stop)
            case ["held", money]:
                eventually(lambda: self._cluster.usage(scope)["money"]["held"] == int(money))
            case ["end" | "fail" as how]:
                assert remote(how, scope=scope) == "ok"
            case ["chat", how]:
                self._streams.append((stream := uuid.uuid4().hex, how))
                call = {"url": f"{self._model.url}/{stream}", "model": how, "prompt": "word" * 10}
                assert remote("chat", scope=scope, stream=stream, sdk=self._sdk, **call) == "ok"
            case ["read", "all", result]:
                stream, how = self._streams.pop()
                self._model.may_go_on.add(stream)
                assert remote("read", stream=stream, count=1_000) == result
                eventually(lambda: stream + how in self._model.hung_up)
            case ["read", count]:
                assert remote("read", stream=self._streams[-1][0], count=int(count)) == "ok"
            case ["hang_up"]:
                stream, how = self._streams.pop()
                assert remote("hang_up", stream=stream) == "ok"
                eventually(lambda: stream + how in self._model.hung_up)
            case _:
                pytest.fail(f"no step is called {words}")

    def _lookup(self) -> Any:
        return self._cluster.ask("POST", "/v1/lookup", self._key)

    def billed(self) -> str:
        eventually(lambda: not any(it["held"] for it in self._cluster.usage(self._id).values()))
        rows = self._cluster.usage(self._id)
        work = [rows[meter]["used"] + rows[meter]["overage"] for meter in (*KINDS, "money")]
        return "{}/{}/{} {}".format(*work)


@pytest.mark.parametrize(("language", "sdk", "row"), CASES)
def test_the_table(
    language: str,
    sdk: str,
    row: list[str],
    remotes: dict[str, Remote],
    cluster: Cluster,
    model: MockModel,
) -> None:
    steps = Steps(remotes[language], sdk, cluster, model)
    for step in row[1].split("; "):
        steps.take(step.split())
    assert steps.billed() == row[2]
    steps.take(["close"])
