"""node0 freezes while the links are slow, or node2 is starved of CPU. In every row, every range must have a leader
again within 15 s. Takes 5 minutes.
"""

import asyncio
import contextlib
import http.client
import signal
import threading
import time

from harness import PORT, Nodes, at_once, charge, put, verdict

# Seconds: the round trip between peers, and how often node2 gets 30 ms to run.
# The first row meets nodes that have just started, which is the hardest.
ROWS = ((0, 2.0), (0, 0), (0.3, 0), (0.6, 0), (1.0, 0), (0, 0.5), (0, 1.0), (0, 2.0))
ALLOWED_SECONDS, WATCHED_SECONDS = 15, 24
PROXY_HOST = "127.0.0.2"
one_way_delay = 0.0


async def relay(reader, writer):
    """Delays bytes, but keeps their order and loses none."""
    queue = asyncio.Queue()

    async def deliver():
        while True:
            due, chunk = await queue.get()
            if not chunk:
                return writer.close()
            await asyncio.sleep(max(0, due - time.time()))
            writer.write(chunk)

    delivering = asyncio.create_task(deliver())
    with contextlib.suppress(OSError):
        while chunk := await reader.read(1 << 16):
            queue.put_nowait((time.time() + one_way_delay, chunk))
    queue.put_nowait((0, b""))
    await delivering


async def connect(reader, writer):
    try:
        far_reader, far_writer = await asyncio.open_connection(
            "127.0.0.1", writer.get_extra_info("sockname")[1]
        )
    except OSError:
        return writer.close()
    await asyncio.gather(relay(reader, far_writer), relay(far_reader, writer))


async def proxy(ports):
    servers = [await asyncio.start_server(connect, PROXY_HOST, port) for port in ports]
    await asyncio.gather(*(server.serve_forever() for server in servers))


def leaderless():
    """As node1 sees it, which is the one node that runs freely."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PORT + 1, timeout=5)) as link:
        link.request("GET", "/metrics")
        lines = link.getresponse().read().decode().splitlines()
    return next(
        int(float(line.split()[-1]))
        for line in lines
        if line.startswith("tallyhall_leaderless_replicas")
    )


def starve(process, turn, over):
    while turn and not over.is_set():
        process.send_signal(signal.SIGSTOP)
        time.sleep(turn - 0.03)
        process.send_signal(signal.SIGCONT)
        time.sleep(0.03)


def seconds_to_recover(counts):
    """A count of 0 before the loss was noticed proves nothing. None if the count never came back to 0."""
    noticed = next((second for second, count in enumerate(counts) if count), 0)
    return next((second + 1 for second in range(noticed, len(counts)) if counts[second] == 0), None)


nodes = Nodes(
    3,
    ["--bind=127.0.0.1"],
    "-Xmx1g",
    host=lambda kind, _: PROXY_HOST if kind == "peer" else "127.0.0.1",
)
threading.Thread(
    target=lambda: asyncio.run(proxy([nodes.port("peer", i) for i in range(3)])), daemon=True
).start()
for i in range(3):
    nodes.start(i, f"--host=h{i}")
nodes.wait_ready()
workspaces = [f"w{n}" for n in range(60)]
for workspace in workspaces:
    put(workspace, 10**9, node=1)

late = 0
for trip, turn in ROWS:
    over = threading.Event()
    starving = threading.Thread(target=starve, args=(nodes.process[2], turn, over), daemon=True)
    nodes.process[0].send_signal(signal.SIGSTOP)
    one_way_delay, began, counts = trip / 2, time.time(), []
    starving.start()
    for second in range(1, WATCHED_SECONDS + 1):
        time.sleep(max(0, began + second - time.time()))
        counts.append(leaderless())
    seconds = seconds_to_recover(counts)
    late += seconds is None or seconds > ALLOWED_SECONDS
    outcome = "never all led" if seconds is None else f"all led after {seconds} s"
    print(
        f"round trip {trip} s, node2 runs every {turn} s: {outcome}; leaderless by second: {counts}"
    )

    over.set()
    starving.join()
    one_way_delay = 0
    nodes.process[0].send_signal(signal.SIGCONT)
    time.sleep(15)
    answers = at_once(
        lambda workspace: charge(workspace, f"{trip}-{turn}", node=1, seconds=0), workspaces, 60
    )
    print(
        "  healed; workspaces of 60 that decide:",
        sum(answer["status"] == "allowed" for answer in answers),
    )
verdict(
    f"rows of {len(ROWS)} in which some range had no leader after {ALLOWED_SECONDS} s: {late}", late
)
