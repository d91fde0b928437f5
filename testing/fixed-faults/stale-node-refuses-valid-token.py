"""A token is made while one node of three is away, and an app begins to use it. The other two nodes
are healthy throughout.

| Argument | The node | The app streams through |
| `nginx` (the default) | is cut off from its peers | the nginx of deploy/nginx.conf |
| `direct` | is cut off from its peers | clients that have all three URLs |
| `restart` | was stopped with SIGTERM, and is started again on its own disk | clients that have its URL alone |

Right: a valid token is never answered `unauthorized`, which is final, and every token that a stream
counted is billed. A node that cannot tell says `busy`, as one that is joining does. CONTROL=1 makes
the token before the node goes away.
"""

import asyncio
import collections
import importlib.util
import logging
import os
import shutil
import ssl
import subprocess
import sys
import time
from pathlib import Path

from clients_kit import python
from harness import PORT, SCRATCH, SPARE_PORT, Nodes, program, require, spawn, verdict
from harness import tallyhall as command

if not importlib.util.find_spec("httpx"):
    sys.exit(subprocess.run([python(), "-B", *sys.argv]).returncode)
sys.path.insert(0, "clients/python/src")
httpx, tallyhall = map(importlib.import_module, ("httpx", "tallyhall"))

how = sys.argv[1] if sys.argv[1:] else "nginx"
keys = SCRATCH / "keys"
nodes = Nodes(3, flags=("--testing", f"--credentials={keys}/node"))
require(command("credentials", keys).returncode == 0, "no credentials were made")
urls = [f"https://127.0.0.1:{PORT + i}" for i in range(3)]
bearer = {"Authorization": "Bearer " + (keys / "admin.token").read_text().strip()}
admin = httpx.Client(
    headers=bearer, verify=ssl.create_default_context(cafile=keys / "ca.pem"), timeout=15
)


def ask(method, path, body=None, node=0):
    ticket = {}
    for _ in range(200):
        try:
            if (
                answer := admin.request(method, urls[node] + path, json=body, headers=ticket).json()
            )["status"] == "ok":
                return answer
            if "ticket" in answer:
                ticket = {"Tallyhall-Ticket": answer["ticket"]}
        except httpx.TransportError as error:
            answer = error
        time.sleep(0.3)
    require(False, f"{path} failed: {answer}")


def start_nginx():
    shutil.copy(keys / "ca.pem", SCRATCH)
    shutil.copy(keys / "node/node.pem", SCRATCH / "proxy.pem")
    shutil.copy(keys / "node/node-key.pem", SCRATCH / "proxy.pem.key")
    site = Path("deploy/nginx.conf").read_text().replace("/etc/tallyhall", str(SCRATCH))
    site = site.replace("listen 443", f"listen 127.0.0.1:{SPARE_PORT}")
    for i in range(3):
        site = site.replace(f"10.0.0.{i + 1}:7400", f"127.0.0.1:{PORT + i}")
    folders = "".join(
        f"{kind}_temp_path {SCRATCH}/{kind};"
        for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (SCRATCH / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {SCRATCH}/nginx.pid; events {{}}\nhttp {{ access_log off; {folders}\n{site}\n}}"
    )
    spawn([program("nginx", "nginx"), "-e", SCRATCH / "nginx.log", "-c", SCRATCH / "nginx.conf"])
    time.sleep(1)


for i in range(3):
    nodes.start(i)
for i in range(3):
    ask("GET", "/health/ready", node=i)
ask("PUT", "/v1/workspaces/w/limits/t", {"limit": 10**12, "period": "month"})


def new_token(name):
    return ask("POST", "/v1/admin/tokens", {"name": name, "scopes": ["decide"]})["token"]


seen, counted, given_up = collections.Counter(), 0, []
handler = logging.Handler()
handler.emit = lambda record: given_up.append(record.getMessage())
logging.getLogger("tallyhall").addHandler(handler)


async def stream(client, stop):
    global counted
    while not stop.is_set():
        try:
            async with client.stream_reservation("w", {"t": 100}, ttl=30) as hold:
                for _ in range(5):
                    await asyncio.sleep(0.02)
                    hold.use("t", 1)
                    counted += 1
            seen["billed"] += 1
        except tallyhall.Refused as refusal:
            seen[f"{refusal.args[0]}: {refusal.answer.status}"] += 1
            await asyncio.sleep(0.05)


async def app(addresses, token, meanwhile):
    stop = asyncio.Event()
    clients = [tallyhall.AsyncClient(addresses, token=token, ca=keys / "ca.pem") for _ in range(12)]
    streams = [asyncio.create_task(stream(client, stop)) for client in clients for _ in range(4)]
    await asyncio.to_thread(meanwhile)
    stop.set()
    await asyncio.gather(*streams)
    for client in clients:
        await client.aclose()


def come_back():
    time.sleep(2)
    nodes.start(2)
    ask("GET", "/health/ready", node=2)
    time.sleep(2)


if how == "nginx":
    start_nginx()
for round_ in range(int(os.environ.get("ROUNDS", 4 if how == "restart" else 1))):
    if os.environ.get("CONTROL"):
        token = new_token(f"app{round_}")
        time.sleep(3)
    if how == "restart":
        nodes.stop(2)
    else:
        ask("POST", "/v1/testing/partition", {"from": "servers", "for_ms": 25_000}, node=2)
        time.sleep(2)
    if not os.environ.get("CONTROL"):
        token = new_token(f"app{round_}")
        time.sleep(3)
    if how == "restart":
        asyncio.run(app(urls[2], token, come_back))
    else:
        asyncio.run(
            app(
                urls if how == "direct" else f"https://127.0.0.1:{SPARE_PORT}",
                token,
                lambda: time.sleep(15),
            )
        )
    print(f"after round {round_ + 1}: {dict(seen)}")
billed = ask("GET", "/v1/workspaces/w/usage")["usage"][0]["used"]
print(*given_up[:1])
refused = sum(count for what, count in seen.items() if "unauthorized" in what)
verdict(
    f"scopes refused as unauthorized: {refused}; counted {counted}, billed {billed}; bills given up: {len(given_up)}",
    refused or billed != counted,
)
