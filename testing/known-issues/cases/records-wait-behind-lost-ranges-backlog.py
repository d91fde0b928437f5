"""Envoy's stored records for a workspace that is well get billed, however many wait for another workspace's range.

The range of one workspace loses its majority, and a node takes 120,000 records for it. In a pause of two other nodes, it
then takes 100 records for a second workspace. 32 hours pass on all clocks, one by one, and the range returns.
CONTROL=1 sends only 3,000 records for the first. It uses 16 ports, and needs a C compiler."""

import os
import signal
import socket
import struct
import subprocess
import time

os.environ["SLOTS"] = "5"
from connectors_kit import rate_limit_request
from harness import (
    PORT,
    SCRATCH,
    at_once,
    eventually,
    first_range,
    program,
    put,
    require,
    settle,
    tallyhall,
    usage,
    verdict,
)
from operator_kit import CONTROL, kill, log, process, start, url, wait

CLOCKS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
#include <pthread.h>
#include <stdlib.h>
#include <fcntl.h>
#include <unistd.h>
#include <sys/mman.h>
/* Both clocks are ahead by the seconds in the file $AHEAD. */
static volatile long *off; static int (*cg)(clockid_t,struct timespec*); static int (*tw)(pthread_cond_t*,pthread_mutex_t*,const struct timespec*);
__attribute__((constructor)) static void init(void){ if(cg)return; cg=dlsym(RTLD_NEXT,"clock_gettime"); tw=dlvsym(RTLD_NEXT,"pthread_cond_timedwait","GLIBC_2.3.2"); int f=open(getenv("AHEAD"),O_RDONLY); off=mmap(0,8,PROT_READ,MAP_SHARED,f,0); close(f);}
int clock_gettime(clockid_t c,struct timespec*t){ init(); int r=cg(c,t); if(c==CLOCK_MONOTONIC||c==CLOCK_REALTIME) t->tv_sec+=*off; return r;}
int pthread_cond_timedwait(pthread_cond_t*c,pthread_mutex_t*m,const struct timespec*t){ struct timespec u=*t; u.tv_sec-=*off; if(u.tv_sec<0)u.tv_sec=0; return tw(c,m,&u);}
"""
GRPC, SLOTS = PORT + 15, range(5)
HEADERS = {
    ":method": "POST",
    ":scheme": "http",
    ":authority": "t",
    ":path": "/envoy.service.ratelimit.v3.RateLimitService/ShouldRateLimit",
    "content-type": "application/grpc",
    "te": "trailers",
    "grpc-timeout": "300m",
}


def frame(kind, flags, stream, data=b""):
    return len(data).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + data


def records(workspace):
    """Sends 100 as Envoy does, and waits for their answers."""
    message = rate_limit_request({"workspace": workspace, "meter": "t", "op": "record", "hits": 1})
    body = b"\0" + struct.pack(">I", len(message)) + message
    head = b"".join(
        bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode()
        for name, value in HEADERS.items()
    )
    streams = set(range(1, 200, 2))
    with socket.create_connection(("127.0.0.1", GRPC), timeout=30) as link:
        link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0))
        link.sendall(b"".join(frame(1, 4, i, head) + frame(0, 1, i, body) for i in sorted(streams)))
        answers = link.makefile("rb")
        while streams:
            size, kind, flags, stream = struct.unpack(">3sBBI", answers.read(9))
            answers.read(int.from_bytes(size, "big"))
            if kind == 3 or (kind in (0, 1) and flags & 1):
                streams.discard(stream)


def place(workspace, wanted):
    while extra := set((now := first_range(workspace))["replicas"]) - wanted:
        to = min(wanted - set(now["replicas"]) or wanted)
        settle("POST", "/v1/admin/move", {"range": now["id"], "from": min(extra), "to": to})


def send(number, *nodes):
    for i in nodes:
        process[i].send_signal(number)


compiler = [program("cc", "a C compiler"), "-shared", "-fPIC", "-o", SCRATCH / "clocks.so"]
built = subprocess.run([*compiler, "-xc", "-", "-ldl"], input=CLOCKS, text=True)
require(built.returncode == 0, "the library did not compile")
ahead = os.open(SCRATCH / "ahead", os.O_WRONLY | os.O_CREAT)
os.pwrite(ahead, bytes(8), 0)
os.environ |= {"LD_PRELOAD": str(SCRATCH / "clocks.so"), "AHEAD": str(SCRATCH / "ahead")}
for i in SLOTS:
    grpc = [f"--grpc=127.0.0.1:{GRPC}"] if i == 0 else []
    start(i, SLOTS, "--lanes=1", *grpc, java="-Xmx160m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC")
del os.environ["LD_PRELOAD"]
wait("live", *SLOTS)
require(tallyhall("init", "--url", url(0)).returncode == 0, "init failed")
wait("ready", *SLOTS)
put("gone", 10**6, "lifetime")
well = next(f"w{i}" for i in range(99) if first_range(f"w{i}")["id"] != first_range("gone")["id"])
put(well, 10**6, "lifetime")
place("gone", {"node2", "node3", "node4"})
place(well, {"node0", "node1", "node2"})
kill(3, 4)
time.sleep(2)
COUNT = 3_000 if CONTROL else 120_000
at_once(records, ["gone"] * (COUNT // 100), 10)
time.sleep(2)
send(signal.SIGSTOP, 1, 2)
time.sleep(4)
records(well)
time.sleep(3)
send(signal.SIGCONT, 1, 2)
time.sleep(5)
require(not any("Gave up" in line for line in log(0)), "the node could not store every record")


def begun():
    return set((SCRATCH / "slot0/follow-ups").glob("*.begun.calls"))


def pass_hour(hour):
    """Says whether the node has put other calls into its memory."""
    before = begun()
    os.pwrite(ahead, (3610 * hour).to_bytes(8, "little"), 0)
    turned = eventually(lambda: not before & begun(), 6)
    time.sleep(1)
    return bool(turned)


turns = 0
for hour in range(1, 33):
    turns += pass_hour(hour)
    if usage(well)["used"] == 100:
        break
os.environ["LD_PRELOAD"] = str(SCRATCH / "clocks.so")
for i in (3, 4):
    start(i, SLOTS, "--lanes=1")
eventually(lambda: not list((SCRATCH / "slot0/follow-ups").glob("*.calls")), 60)
used = usage(well)["used"]
given_up = sum("Gave up" in line and f"workspace={well} " in line for line in log(0))
verdict(
    f"of 100 records, {used} billed and {given_up} given up after {hour} hours and {turns} turns",
    used != 100,
)
