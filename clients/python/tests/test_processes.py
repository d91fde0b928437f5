"""A client that outlives its process or its event loop, over real connections."""

import asyncio
import json
import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import httpx
import pytest
from script import ALLOWED, ONE, agree, echo_of, start_of_logged, until
from tallyhall import Answer, AsyncClient, Bill, Client, _scope
from tallyhall._batching import batch

# A crowded machine must add no running report.
IMPORT = "import tallyhall; tallyhall._scope.REPORT_SECONDS = 600"


class Node(ThreadingHTTPServer):
    """Agrees to everything, and notes each call with the port that it came from."""

    request_queue_size = 16

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.calls: list[tuple[str, str, int]] = []
        self.bills: list[dict[str, int]] = []
        self.requests: list[tuple[str, str | None]] = []

    def run(self, program: str) -> None:
        start = f"import asyncio, httpx, os, sys, threading; {IMPORT}; url = {self.url!r}\n"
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
        self.server.bills += [c["amounts"] for c in calls if c["op"] == "report"]
        self.server.requests.append((self.path, self.headers["authorization"]))
        answers = [
            (ALLOWED if call["op"] in ("charge", "reserve") else agree(call))
            | echo_of(call)
            | {"index": index}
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


@pytest.mark.parametrize("ending", ["client.close()", "del client"])
def test_a_client_that_is_closed_or_dropped_keeps_no_thread(node: Node, ending: str) -> None:
    node.run(f"""
tallyhall._http.blocking_sender.MAX_IDLE_SECONDS = 600
client = tallyhall.Client(url)
assert client.charge("w", {ONE}) and threading.active_count() > 1
{ending}
for thread in set(threading.enumerate()) - {{threading.main_thread()}}:
    thread.join()
""")


def test_a_forked_process_leaves_a_hold_to_its_parent(node: Node) -> None:
    node.run(f"""
with tallyhall.Client(url).reservation("w", {ONE}):
    if os.fork() == 0:
        sys.exit()
    assert os.wait()[1] == 0
""")
    assert [path for path, _, _ in node.calls] == ["/v1/reserve", "/v1/report"]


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
    assert [path for path, _, _ in node.calls] == ["/v1/reserve", "/v1/report"]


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
    assert {name for path, name, _ in node.calls if path == "/v1/report"} == set("abcde")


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
    assert {name for path, name, _ in node.calls if path == "/v1/report"} == {"first", "later"}


def test_a_worker_that_ends_with_os_exit_first_tries_its_delayed_bill_again(node: Node) -> None:
    node.run(f"""
import contextlib
class Transport(httpx.HTTPTransport):
    def handle_request(self, request):
        if is_down:
            raise httpx.ConnectError("down")
        return super().handle_request(request)
# The exit comes before any resend.
tallyhall._runner.Runner.start = lambda *_: None
if os.fork() == 0:
    client, is_down = tallyhall.Client(url, transport=Transport(), timeout=3), False
    with contextlib.suppress(tallyhall.Refused), client.reservation("w", {ONE}):
        is_down = True
    is_down = False
    os._exit(7)
assert os.waitstatus_to_exitcode(os.wait()[1]) == 7
""")
    assert [path for path, _, _ in node.calls] == ["/v1/reserve", "/v1/report"]


@pytest.mark.parametrize("is_async", [False, True])
def test_a_failed_handshake_is_followed_by_a_new_connection(is_async: bool) -> None:
    def charge() -> None:
        while not is_over.is_set():
            answer = client.charge("w", ONE)
            asyncio.run(answer) if is_async else answer

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(30)
        kind: Any = AsyncClient if is_async else Client
        client = kind(f"https://127.0.0.1:{listener.getsockname()[1]}", timeout=1)
        is_over = threading.Event()
        (caller := threading.Thread(target=charge)).start()
        try:
            for _ in range(5):
                with listener.accept()[0] as connection:
                    connection.recv(1)
        finally:
            is_over.set()
            caller.join()


def test_a_retired_celery_worker_bills_its_open_scopes(node: Node, tmp_path: Path) -> None:
    (tmp_path / "jobs.py").write_text(f"""
import celery; {IMPORT}
app, scopes = celery.Celery(broker="filesystem://"), []
app.conf.broker_transport_options = {{
    name: {str(tmp_path)!r} + "/queue"
    for name in ("data_folder_in", "data_folder_out", "control_folder")
}}
@app.task
def work():
    scopes.append(tallyhall.Client({node.url!r}).stream_reservation("w", {ONE}, ttl=600))
    scopes[-1].__enter__().use("tokens", 1)
""")
    (tmp_path / "queue").mkdir()
    celery = [sys.executable, "-m", "celery", "--workdir", str(tmp_path), "-A", "jobs"]
    source = os.environ | {"PYTHONPATH": str(Path(_scope.__file__).parents[1])}
    subprocess.run([*celery, "call", "jobs.work"], check=True, timeout=60, env=source)
    options = ["-c1", "--max-tasks-per-child=1", "--without-mingle", "--without-gossip"]
    with subprocess.Popen([*celery, "worker", *options], env=source) as worker:
        try:
            until(lambda: node.calls)
            until(lambda: node.calls[-1][0] == "/v1/report")
        finally:
            worker.terminate()


def test_a_later_exit_hook_does_not_wait_out_an_outage_for_each_use(node: Node) -> None:
    program = f"""
import atexit, httpx
atexit.register(lambda: [hold.use("tokens", 1) for _ in range(5)])
{IMPORT}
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
    assert set(run.stdout.split()) == {"/v1/reserve", "/v1/report"}
    assert [f"{{'tokens': {n}}}" in run.stderr for n in range(1, 6)] == [True] * 5


def test_an_exit_bills_all_its_clients_side_by_side(node: Node) -> None:
    node.run(f"""
all_commit = threading.Barrier(3)
class Transport(httpx.HTTPTransport):
    def handle_request(self, request):
        if request.url.path == "/v1/report":
            all_commit.wait()
        return super().handle_request(request)
clients = [tallyhall.Client(url, transport=Transport(), timeout=600) for _ in range(3)]
scopes = [client.stream_reservation("w", {ONE}, ttl=600) for client in clients]
for scope in scopes:
    scope.__enter__().use("tokens", 1)
""")
    assert [path for path, _, _ in node.calls].count("/v1/report") == 3


def test_an_exit_in_an_outage_tries_and_logs_every_clients_bill(node: Node) -> None:
    program = f"""
import asyncio, httpx; {IMPORT}
def refuse(line, endpoint, batch):
    print(endpoint.headers["Authorization"].split()[-1] + "\\n", end="")
    raise httpx.ConnectError("down")
tallyhall._http.lines.DirectLine._connect = refuse
clients = [tallyhall.AsyncClient({node.url!r}, token=f"t{{n}}", timeout=3) for n in range(4)]
scopes = [client.stream_reservation("w", {ONE}) for client in clients]
loop = asyncio.new_event_loop()
for scope in scopes:
    loop.run_until_complete(scope.__aenter__()).use("tokens", 1)
"""
    command = [sys.executable, "-c", program]
    run = subprocess.run(command, check=True, timeout=60, capture_output=True, text=True)
    assert len(set(run.stdout.split())) == 4
    assert run.stderr.count(f"amounts={ONE}") == 4


def test_what_a_later_exit_hook_counts_is_billed(node: Node) -> None:
    program = f"""
import atexit
atexit.register(lambda: hold.use("tokens", 1))
{IMPORT}
hold = (scope := tallyhall.Client({node.url!r}).stream_reservation("w", {ONE})).__enter__()
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=60)
    assert [path for path, _, _ in node.calls] == ["/v1/reserve", "/v1/report", "/v1/report"]


@pytest.mark.parametrize(
    "ending",
    ["sys.exit()", "os._exit(0)", "signal.raise_signal(15)", "os.kill(os.getpid(), 15)"],
)
def test_a_close_leaves_estimates_to_the_exit(node: Node, ending: str) -> None:
    program = f"""
import os, signal, sys
{IMPORT}
url = {node.url!r}
client = tallyhall.Client(url)
hold = (scope := client.stream_reservation("w", {ONE})).__enter__()
hold.estimate({{"tokens": 7}})
client.close()
signal.signal(signal.SIGINT, lambda *_: None)
signal.raise_signal(signal.SIGINT)
hold.estimate({{"tokens": 6}})
{ending}
"""
    code = subprocess.run([sys.executable, "-c", program], timeout=60).returncode
    assert code == (-15 if "15" in ending else 0)
    assert node.bills == [{"tokens": 0}, {"tokens": 6}]


def test_an_estimate_that_begins_after_the_close_is_left_to_the_exit_too(node: Node) -> None:
    program = f"""
import signal
{IMPORT}
client = tallyhall.Client({node.url!r})
hold = (scope := client.stream_reservation("w", {ONE})).__enter__()
client.close()
hold.estimate({{"tokens": 6}})
signal.raise_signal(15)
"""
    assert subprocess.run([sys.executable, "-c", program], timeout=60).returncode == -15
    assert node.bills == [{"tokens": 0}, {"tokens": 6}]


def test_the_first_process_of_a_container_bills_no_estimate_at_its_own_signal(node: Node) -> None:
    """It outlives that signal, which the stand-in here ignores too."""
    node.run(f"""
import signal
os.getpid, signal.raise_signal = lambda: 1, lambda number: None
client = tallyhall.Client(url)
with client.stream_reservation("w", {ONE}) as hold:
    hold.estimate({{"tokens": 7}})
    client.close()
    signal.raise_signal(signal.SIGTERM)
    hold.estimate({{"tokens": 6}})
""")
    assert {"tokens": 7} not in node.bills
    assert node.bills[-1] == {"tokens": 6}


@pytest.mark.parametrize(
    ("hook", "bill"),
    [
        ("call.used(8, 6, 5)", [2, 6, 5]),
        ("None", [10, 0, 0]),
        ("os._exit(0)", [10, 0, 0]),
        ("1 / 0", [10, 0, 0]),
    ],
)
def test_estimates_wait_for_the_last_exit_hook(node: Node, hook: str, bill: list[int]) -> None:
    amounts = {"input_tokens": 10, "cached_tokens": 0, "output_tokens": 9}
    program = f"""
import atexit, os
atexit.register(lambda: {hook})
{IMPORT}
hold = (scope := tallyhall.Client({node.url!r}).stream_reservation("w", {amounts})).__enter__()
call = tallyhall.ModelCall(hold, "word" * 10)
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=60)
    assert node.bills == [dict(zip(amounts, bill, strict=True))]


def test_a_usage_after_a_workers_last_bills_bills_no_token_twice(node: Node) -> None:
    amounts = {"input_tokens": 10, "cached_tokens": 0, "output_tokens": 9}
    program = f"""
{IMPORT}
hold = (scope := tallyhall.Client({node.url!r}).stream_reservation("w", {amounts})).__enter__()
call = tallyhall.ModelCall(hold, "word" * 10)
tallyhall._exit._settle_at_exit()
call.used(12, 8, 5)
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=60)
    assert node.bills[-1] == {"input_tokens": 10, "cached_tokens": 2, "output_tokens": 5}


def test_a_daemon_threads_scope_that_succeeds_after_the_last_bills_is_logged(node: Node) -> None:
    """The process ends while the report is on its way."""
    program = f"""
import atexit, httpx, threading
started, may_end, recording = threading.Event(), threading.Event(), threading.Event()
atexit.register(lambda: (may_end.set(), recording.wait()))
{IMPORT}
class Transport(httpx.HTTPTransport):
    def handle_request(self, request):
        if may_end.is_set():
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
    assert start_of_logged(Bill("report", "w", "k", ONE)) in log


def test_a_daemon_threads_use_after_the_last_bills_is_logged(node: Node) -> None:
    program = f"""
import atexit, threading
atexit.register(lambda: (may_use.set(), thread.join(), print(*hold.log_lines)))
{IMPORT}
scope = tallyhall.Client({node.url!r}).stream_reservation("w", {ONE}, key="k")
hold, may_use = scope.__enter__(), threading.Event()
thread = threading.Thread(target=lambda: (may_use.wait(), hold.use("tokens", 1)), daemon=True)
thread.start()
"""
    command = [sys.executable, "-c", program]
    run = subprocess.run(command, check=True, timeout=60, capture_output=True, text=True)
    assert start_of_logged(Bill("report", "w", "k", ONE)) in run.stderr
    assert '"amounts": {"tokens": 1}' in run.stdout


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


def test_a_caller_keeps_its_own_mask_of_signals(node: Node) -> None:
    node.run(f"""
import signal
from concurrent.futures import ThreadPoolExecutor
def work():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
    with tallyhall.Client(url).reservation("w", {ONE}):
        return signal.pthread_sigmask(signal.SIG_BLOCK, ())
assert ThreadPoolExecutor().submit(work).result() == {{signal.SIGINT}}
""")


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells the main thread by its id")
@pytest.mark.parametrize(
    ("is_idle", "after", "waits_for_main"),
    [
        (False, "threading.Thread.start", False),
        (True, "threading.Thread.start", False),
        # No system call both looks for a signal and unblocks it. The manual says what follows.
        (True, "signal.sigpending", True),
    ],
)
def test_a_scope_on_another_thread_leaves_sigterm_to_the_main_one(
    node: Node, is_idle: bool, after: str, waits_for_main: bool
) -> None:
    """Linux can give a process's signal to a thread that starts another, so this test does.

    The handler then waits until the main thread wakes by itself, and the work is still billed.
    """
    program = f"""
import os, signal, sys, threading, time; {IMPORT}
tallyhall._http.blocking_sender.MAX_IDLE_SECONDS = 600
signal.signal(signal.SIGTERM, lambda *_: print(has_woken_by_itself.is_set()) or sys.exit())
client, has_woken_by_itself = tallyhall.Client({node.url!r}), threading.Event()
if {not is_idle}:
    with client.reservation("w", {ONE}):
        pass
step, takers = {after}, []
def step_and_take_signal(*arguments):
    result = step(*arguments)
    if threading.current_thread() is caller and not takers:
        takers.append(signal.pthread_kill(caller.ident, signal.SIGTERM))
    return result
def work():
    while sys._current_frames()[threading.main_thread().ident].f_code.co_name != "sleep":
        time.sleep(0.01)
    time.sleep(0.2)
    {after} = step_and_take_signal
    with client.stream_reservation("w", {ONE}) as hold:
        hold.use("tokens", 1)
        if not takers:
            os.kill(os.getpid(), signal.SIGTERM)
        time.sleep(5)
        has_woken_by_itself.set()
        asleep.release()
        threading.Event().wait()
def sleep():
    asleep.acquire()
asleep, caller = threading.Lock(), threading.Thread(target=work, daemon=True)
asleep.acquire()
caller.start()
sleep()
"""
    command = [sys.executable, "-c", program]
    run = subprocess.run(command, check=True, timeout=60, capture_output=True, text=True)
    assert (run.stdout.split(), node.calls[-1][0]) == ([str(waits_for_main)], "/v1/report")


@pytest.mark.parametrize("turns", range(20))
def test_a_loop_that_ends_leaves_its_reserve_to_the_background(node: Node, turns: int) -> None:
    async def stream() -> None:
        async with AsyncClient(node.url).reservation("w", ONE, key="left"):
            await asyncio.Event().wait()

    async def leave() -> object:
        task = asyncio.create_task(stream())
        for _ in range(turns):
            await asyncio.sleep(0)
        return task

    asyncio.run(leave())
    until(lambda: all(scope.key != "left" for scope in _scope.unsettled.copy()))
    assert not node.calls or "/v1/release" in [path for path, _, _ in node.calls]


def test_a_first_report_does_not_wait_for_httpxs_imports(node: Node) -> None:
    node.run("tallyhall.AsyncClient(url); assert 'httpcore' in sys.modules")


def test_work_is_reported_while_its_event_loop_is_blocked(
    node: Node, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def work() -> None:
        async with AsyncClient(node.url).stream_reservation("w", ONE) as hold:
            hold.use("tokens", 1)
            until(lambda: node.calls[-1][0] == "/v1/report")

    monkeypatch.setattr(_scope, "REPORT_SECONDS", 0.01)
    asyncio.run(work())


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
    assert [path for path, _, _ in node.calls].count("/v1/report") == 20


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
