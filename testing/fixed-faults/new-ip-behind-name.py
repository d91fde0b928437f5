"""A node stops cleanly and starts 2 s later at a new IP address behind the same host name, as a
Kubernetes pod does.

Right: it is ready within 15 s, as at its old address. With DEAD=1 another node is dead meanwhile; a
charge must then be decided within 60 s with no operator. CONTROL=1 keeps the address.
JVM=-Dsun.net.inetaddr.ttl=1 shortens the JVM's cache of names, which shows the cause.
"""

import os
import time

from harness import (
    SCRATCH,
    Nodes,
    call,
    charge,
    end,
    eventually,
    init,
    is_healthy,
    put,
    require,
    verdict,
)

hosts, dead = SCRATCH / "hosts", os.environ.get("DEAD")


def publish(first):
    lines = "".join(f"127.0.0.{ip} node{i}.test\n" for i, ip in enumerate((first, 12, 13)))
    (SCRATCH / "next").write_text("127.0.0.1 localhost\n" + lines)
    (SCRATCH / "next").rename(hosts)


publish(11)
options = (
    f"-Xmx300m -XX:TieredStopAtLevel=1 -Djdk.net.hosts.file={hosts} {os.environ.get('JVM', '')}"
)
nodes = Nodes(
    3,
    ("--warm-up-seconds=0",),
    options,
    lambda kind, i: "127.0.0.1" if kind == "http" else f"node{i}.test",
)
for i in range(3):
    nodes.start(i)
init()
nodes.wait_ready()
put("w", 1000)
time.sleep(31)  # The look-ups made at the start expire, as in any cluster that has run for a while.
if dead:
    end(nodes.process[2])
require(charge("w", "before", node=1)["status"] == "allowed", "no decision before the restart")
time.sleep(3)
nodes.stop(0)
time.sleep(2)
publish(11 if os.environ.get("CONTROL") else 21)
began = time.time()
nodes.start(0)
if dead:
    status = charge("w", "after", node=1, seconds=60, timeout=2)["status"]
    took = time.time() - began
    print(str(call("GET", "/v1/admin/status", node=1))[:520])
    verdict(f"a charge got {status} {took:.1f} s after the restart", status != "allowed")
eventually(lambda: is_healthy("ready", 0), 60)
took = time.time() - began
verdict(f"ready {took:.1f} s after its start", took > 15)
