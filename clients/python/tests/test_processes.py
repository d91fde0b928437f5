"""A client that outlives its process or its event loop, over real connections."""

import asyncio
import json
import re
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import httpx
import pytest
from script import ALLOWED, COMMITTED, ONE, RELEASED, echo_of, start_of_logged
from tallyhall import Answer, AsyncClient, Bill, Client, record_key
from tallyhall._batching import batch

SETTLED: dict[str, Any] = {"commit": COMMITTED, "record": COMMITTED, "release": RELEASED}


class Node(ThreadingHTTPServer):
    """Agrees to everything, and notes each call with the port that it came from."""

    request_queue_size = 16

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.calls: list[tuple[str, str, int]] = []
        self.requests: list[tuple[str, str | None]] = []

    def run(self, program: str) -> None:
        start = f"import asyncio, httpx, os, sys, threading, tallyhall; url = {self.url!r}\n"
        subprocess.run([sys.executable, "-c", start + program], check=True, timeout=60)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Node

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["content-length"])))
        calls = request.get("requests") or [request | {"op": self.path.rpartition("/")[2]}]
        self.server.calls += [
            (f"/v1/{c['op']}", c["workspace"], self.client_address[1]) for c in calls
        ]
        self.server.requests.append((self.path, self.headers["authorization"]))
        answers = [
            SETTLED.get(call["op"], ALLOWED) | echo_of(call) | {"index": index}
            for index, call in enumerate(calls)
        ]
        body = "".join(json.dumps(answer) + "\n" for answer in answers).encode()
        self.send_response(200)
        if "requests" in request:
            self.send_header("Content-Type", "application/x-ndjson")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def node() -> Iterator[Node]:
    with Node() as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize(
    ("client", "finish"),
    [
        ("Client(url)", "lambda answer: answer"),
        ("Client(url, transport=httpx.HTTPTransport())", "lambda answer: answer"),
        ("AsyncClient(url)", "lambda answer: loop.run_until_complete(answer)"),
    ],
)
def test_a_forked_process_has_connections_of_its_own(node: Node, client: str, finish: str) -> None:
    node.run(f"""
client, finish, loop = tallyhall.{client}, {finish}, asyncio.new_event_loop()
assert finish(client.charge("parent", {ONE}))
if os.fork() == 0:
    inherited, loop = loop, asyncio.new_event_loop()
    os._exit(not finish(client.charge("child", {ONE})))
assert os.wait()[1] == 0
assert finish(client.charge("parent", {ONE}))
""")
    before, child, after = (port for _, _, port in node.calls)
    assert before == after != child


def test_a_forked_process_leaves_a_hold_to_its_parent(node: Node) -> None:
    node.run(f"""
with tallyhall.Client(url).reservation("w", {ONE}):
    if os.fork() == 0:
        sys.exit()
    assert os.wait()[1] == 0
""")
    assert [path for path, _, _ in node.calls] == ["/v1/reserve", "/v1/commit"]


def test_a_process_that_exits_settles_the_holds_of_its_daemon_threads(node: Node) -> None:
    node.run(f"""
started = threading.Event()
def work():
    with tallyhall.Client(url).reservation("w", {ONE}) as hold:
        hold.use("tokens", 1)
        started.set()
        threading.Event().wait()
threading.Thread(target=work, daemon=True).start()
started.wait()
""")
    assert [path for path, _, _ in node.calls] == ["/v1/reserve", "/v1/commit"]


def test_an_exit_from_inside_a_task_bills_every_stream(node: Node) -> None:
    """As when a signal handler calls `sys.exit`."""
    node.run(f"""
client, counted = tallyhall.AsyncClient(url), asyncio.Barrier(5)
async def stream(workspace):
    async with client.stream_reservation(workspace, {ONE}) as hold:
        hold.use("tokens", 1)
        if await counted.wait() == 0:
            sys.exit()
        await asyncio.Event().wait()
async def main():
    await asyncio.gather(*map(stream, "abcde"))
asyncio.run(main())
""")
    assert {name for path, name, _ in node.calls if path == "/v1/commit"} == set("abcde")


def test_a_forked_worker_settles_once_its_threads_have_ended(node: Node) -> None:
    node.run(f"""
import multiprocessing
client, scopes = tallyhall.Client(url), []
def open_scope(workspace):
    scopes.append(client.stream_reservation(workspace, {ONE}))
    scopes[-1].__enter__().use("tokens", 1)
def later():
    threading.main_thread().join()
    open_scope("later")
def work():
    open_scope("first")
    threading.Thread(target=later).start()
worker = multiprocessing.get_context("fork").Process(target=work)
worker.start()
worker.join()
""")
    assert {name for path, name, _ in node.calls if path == "/v1/commit"} == {"first", "later"}


def test_a_later_exit_hook_does_not_wait_out_an_outage_for_each_use(node: Node) -> None:
    program = f"""
import atexit, httpx
atexit.register(lambda: [hold.use("tokens", 1) for _ in range(5)])
import tallyhall
class Transport(httpx.HTTPTransport):
    def handle_request(self, request):
        print(request.url.path)
        if request.url.path != "/v1/reserve":
            raise httpx.ConnectError("down")
        return super().handle_request(request)
client = tallyhall.Client({node.url!r}, transport=Transport(), timeout=3)
hold = (scope := client.stream_reservation("w", {ONE})).__enter__()
"""
    command = [sys.executable, "-c", program]
    run = subprocess.run(command, check=True, timeout=60, capture_output=True, text=True)
    assert set(run.stdout.split()) == {"/v1/reserve", "/v1/commit"}
    assert run.stderr.count(f"amounts={ONE}") == 5


def test_an_exit_wakes_all_its_clients_before_it_waits_for_one(node: Node) -> None:
    node.run(f"""
all_commit = threading.Barrier(3)
class Transport(httpx.HTTPTransport):
    def handle_request(self, request):
        if request.url.path == "/v1/commit":
            all_commit.wait()
        return super().handle_request(request)
clients = [tallyhall.Client(url, transport=Transport(), timeout=600) for _ in range(3)]
scopes = [client.stream_reservation("w", {ONE}, ttl=600) for client in clients]
for scope in scopes:
    scope.__enter__().use("tokens", 1)
""")
    assert [path for path, _, _ in node.calls].count("/v1/commit") == 3


def test_an_exit_in_an_outage_waits_for_two_clients_and_logs_the_others(node: Node) -> None:
    program = f"""
import asyncio, httpx, tallyhall
def refuse(transport, request):
    print(request.headers["authorization"].split()[-1])
    raise httpx.ConnectError("down")
httpx.HTTPTransport.handle_request = refuse
clients = [tallyhall.AsyncClient({node.url!r}, token=f"t{{n}}", timeout=3) for n in range(4)]
scopes = [client.stream_reservation("w", {ONE}) for client in clients]
loop = asyncio.new_event_loop()
for scope in scopes:
    loop.run_until_complete(scope.__aenter__()).use("tokens", 1)
"""
    command = [sys.executable, "-c", program]
    run = subprocess.run(command, check=True, timeout=60, capture_output=True, text=True)
    assert len(set(run.stdout.split())) == 2
    assert run.stderr.count(f"amounts={ONE}") == 4


def test_what_a_later_exit_hook_counts_is_billed(node: Node) -> None:
    program = f"""
import atexit
atexit.register(lambda: hold.use("tokens", 1))
import tallyhall
hold = (scope := tallyhall.Client({node.url!r}).stream_reservation("w", {ONE})).__enter__()
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=60)
    assert [path for path, _, _ in node.calls] == ["/v1/reserve", "/v1/commit", "/v1/record"]


def test_a_daemon_threads_scope_that_succeeds_after_the_last_bills_is_logged(node: Node) -> None:
    """The process ends while the record is on its way."""
    program = f"""
import atexit, httpx, threading
started, may_end, recording = threading.Event(), threading.Event(), threading.Event()
atexit.register(lambda: (may_end.set(), recording.wait()))
import tallyhall
class Transport(httpx.HTTPTransport):
    def handle_request(self, request):
        if request.url.path == "/v1/record":
            recording.set()
            threading.Event().wait()
        return super().handle_request(request)
def work():
    with tallyhall.Client({node.url!r}, transport=Transport()).reservation("w", {ONE}, key="k"):
        started.set()
        may_end.wait()
threading.Thread(target=work, daemon=True).start()
started.wait()
"""
    command = [sys.executable, "-c", program]
    log = subprocess.run(command, check=True, timeout=60, capture_output=True, text=True).stderr
    assert start_of_logged(Bill("record", "w", record_key("k"), ONE)) in log


def test_a_daemon_threads_use_after_the_last_bills_is_logged_as_a_new_record(node: Node) -> None:
    program = f"""
import atexit, threading
atexit.register(lambda: (may_use.set(), thread.join(), print(*hold.log_lines)))
import tallyhall
scope = tallyhall.Client({node.url!r}).stream_reservation("w", {ONE}, key="k")
hold, may_use = scope.__enter__(), threading.Event()
thread = threading.Thread(target=lambda: (may_use.wait(), hold.use("tokens", 1)), daemon=True)
thread.start()
"""
    command = [sys.executable, "-c", program]
    run = subprocess.run(command, check=True, timeout=60, capture_output=True, text=True)
    (key,) = re.findall(r"call='record', workspace='w', key='([^']+)'", run.stderr)
    assert key != "k"
    assert key in run.stdout


def test_a_green_thread_leaves_the_processs_signals_alone(node: Node) -> None:
    """As under gevent, the client's thread runs on the main one."""
    node.run("""
import signal
from tallyhall._threads import _leave_signals_to_main_thread
_leave_signals_to_main_thread()
assert not signal.pthread_sigmask(signal.SIG_BLOCK, ())
""")


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells the main thread by its id")
def test_the_clients_threads_leave_sigterm_to_the_main_thread(node: Node) -> None:
    node.run(f"""
import signal
masks = []
class Transport(httpx.HTTPTransport):
    def handle_request(self, request):
        masks.append(signal.pthread_sigmask(signal.SIG_BLOCK, ()))
        return super().handle_request(request)
with tallyhall.Client(url, transport=Transport()).reservation("w", {ONE}):
    pass
assert masks == [{{signal.SIGTERM, signal.SIGINT}}] * 2, masks
assert not signal.pthread_sigmask(signal.SIG_BLOCK, ())
""")


def test_expected_to_fail_a_scope_on_another_thread_cannot_take_sigterm(node: Node) -> None:
    """A known issue: once the caller's thread starts none, this fails, and should demand that."""
    node.run(f"""
starters, start = [], threading.Thread.start
threading.Thread.start = lambda new: starters.append(threading.current_thread()) or start(new)
client = tallyhall.Client(url)
def work():
    with client.reservation("w", {ONE}):
        pass
caller = threading.Thread(target=work)
caller.start()
caller.join()
assert caller in starters
""")


def test_a_signal_at_any_step_of_a_call_leaves_the_client_working(node: Node) -> None:
    node.run(f"""
import itertools
from concurrent.futures import ThreadPoolExecutor
client, other = tallyhall.Client(url, timeout=30), ThreadPoolExecutor(1)
assert client.charge("w", {ONE})
for step in itertools.count():
    left = itertools.count(step, -1)
    def interrupt(frame, event, _):
        if event in ("call", "c_return") and next(left) == 0:
            raise SystemExit
    try:
        sys.setprofile(interrupt)
        client.charge("w", {ONE})
        sys.setprofile(None)
        break
    except SystemExit:
        assert other.submit(client.charge, "w", {ONE}).result(40), step
assert step > 10
""")


def test_holds_are_settled_even_if_no_thread_can_start(node: Node) -> None:
    """As while Python 3.12 exits."""
    node.run(f"""
import contextlib
client, holds = tallyhall.Client(url), contextlib.ExitStack()
for _ in range(20):
    holds.enter_context(client.reservation("w", {ONE})).use("tokens", 1)
def refuse(thread):
    raise RuntimeError("can't create new thread at interpreter shutdown")
threading.Thread.start = refuse
client.close()
""")
    assert [path for path, _, _ in node.calls].count("/v1/commit") == 20


def test_the_async_client_keeps_a_urls_path_and_password_and_obeys_a_proxy(
    node: Node, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def charge(url: str) -> Answer:
        async with AsyncClient(url) as client:
            return await client.charge("w", ONE)

    assert asyncio.run(charge(f"{node.url}/quota/"))
    assert asyncio.run(charge(node.url.replace("//", "//a:b@")))
    monkeypatch.setenv("http_proxy", node.url)
    assert asyncio.run(charge("http://a.invalid"))
    assert node.requests == [
        ("/quota/v1/charge", None),
        ("/v1/charge", "Basic YTpi"),
        ("http://a.invalid/v1/charge", None),
    ]


@pytest.mark.parametrize("login", ["", "a:b@"], ids=["direct", "through httpx"])
def test_a_look_up_that_outlasts_an_attempt_only_delays_the_async_client(
    node: Node, monkeypatch: pytest.MonkeyPatch, login: str
) -> None:
    look_up = socket.getaddrinfo

    def look_up_slowly(_: object, *more: Any, **options: Any) -> object:
        time.sleep(0.6)
        return look_up("127.0.0.1", *more, **options)

    async def charge() -> Answer:
        async with AsyncClient(f"http://{login}localhost:{node.server_port}", timeout=30) as client:
            return await client.charge("w", ONE)

    monkeypatch.setattr(batch, "_MAX_SECONDS", 0.4)
    monkeypatch.setattr(socket, "getaddrinfo", look_up_slowly)
    assert asyncio.run(charge())


@pytest.mark.parametrize("kind", ["blocking", "direct", "through httpx"])
def test_a_name_whose_first_address_is_silent_is_reached_at_its_next(
    node: Node, monkeypatch: pytest.MonkeyPatch, kind: str
) -> None:
    look_up, silent = socket.getaddrinfo, ("127.0.0.2", node.server_port)
    url = f"http://{'a:b@' * (kind == 'through httpx')}localhost:{node.server_port}"

    def look_up_both(_: object, *more: Any, **options: Any) -> object:
        return look_up(silent[0], *more, **options) + look_up("127.0.0.1", *more, **options)

    async def charge() -> Answer:
        async with AsyncClient(url, timeout=20) as client:
            return await client.charge("w", ONE)

    # A listener whose queue is full answers nobody else.
    with socket.create_server(silent, backlog=0), socket.create_connection(silent):
        monkeypatch.setattr(socket, "getaddrinfo", look_up_both)
        if kind == "blocking":
            assert Client(url, timeout=20).charge("w", ONE)
        else:
            assert asyncio.run(charge())


@pytest.mark.parametrize("kind", [Client, AsyncClient])
def test_an_authority_that_a_transport_would_ignore_is_refused(kind: Any) -> None:
    transport = httpx.HTTPTransport() if kind is Client else httpx.AsyncHTTPTransport()
    with pytest.raises(ValueError, match="ignores ca"):
        kind("https://a.invalid", ca="ca.pem", transport=transport)


def test_an_async_client_serves_one_loop_after_another(node: Node) -> None:
    client = AsyncClient(node.url)

    async def burst() -> bool:
        return all(await asyncio.gather(*(client.charge("w", ONE) for _ in range(12))))

    assert asyncio.run(burst())
    assert asyncio.run(burst())
    asyncio.run(client.aclose())
