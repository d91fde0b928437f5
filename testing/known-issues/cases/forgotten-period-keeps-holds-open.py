"""After an outage, a split workspace must answer reads and grants again within 60 s. Needs a C
compiler.

A workspace of two ranges has a minute limit. In ten minutes it is spent by a hold of 24 hours on
the second range, with some overage. For 55 more minutes only keys of the first range (home) are
charged. 22 hours later the nodes are stopped cleanly for three hours. All clocks advance
together, only to save waiting. CONTROL=1 also reads usage in each of the 55 minutes. WAIT=600
waits longer.
"""

import hashlib
import itertools
import mmap
import os
import struct
import subprocess
import time

from harness import SCRATCH, Nodes, charge, program, put, require, settle, split, usage, verdict

AHEAD, LIBRARY = SCRATCH / "ahead", SCRATCH / "ahead.so"
CLOCKS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long *ahead; /* Seconds: the monotonic clock's, and the time of day's. */
static int (*read_clock)(clockid_t, struct timespec *);
static int (*wait_until)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
static void begin(void) {
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  wait_until = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  ahead = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("AHEAD"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *now) {
  if (!ahead) begin();
  int result = read_clock(clock, now);
  now->tv_sec += clock == CLOCK_MONOTONIC ? ahead[0] : clock == CLOCK_REALTIME ? ahead[1] : 0;
  return result;
}
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
  if (!ahead) begin();
  struct timespec real = *until;
  real.tv_sec -= ahead[real.tv_sec > 1000000000];
  return wait_until(condition, mutex, &real);
}
"""
compiler = [program("cc", "a C compiler"), "-shared", "-fPIC", "-o", LIBRARY, "-xc", "-", "-ldl"]
require(
    subprocess.run(compiler, input=CLOCKS, text=True).returncode == 0, "the library did not compile"
)
AHEAD.write_bytes(bytes(16))
ahead, shim, skipped = (
    mmap.mmap(os.open(AHEAD, os.O_RDWR), 16),
    {"LD_PRELOAD": str(LIBRARY), "AHEAD": str(AHEAD)},
    0,
)
nodes = Nodes(3, ("--warm-up-seconds=0",)).start_all(**shim)


def skip(seconds):
    global skipped
    skipped += seconds
    ahead[:] = struct.pack("qq", skipped, skipped)
    time.sleep(0.5)


def keys(half):
    """By docs/protocol.md's positions."""
    names = (f"k{i}" for i in itertools.count())
    return (
        k
        for k in names
        if hashlib.sha256(b"\x01w" + bytes([len(k)]) + k.encode()).digest()[0] >> 7 == half
    )


def post(op, key, amount, **more):
    return settle(
        "POST", f"/v1/{op}", {"workspace": "w", "key": key, "amounts": {"t": amount}, **more}
    )


home, other = keys(0), keys(1)
put("w", 100, "minute")
split("w", 2, pin=True)
for _ in range(10):
    skip(60)
    require(post("reserve", next(other), 100, ttl_ms=86_400_000)["status"] == "allowed", "no hold")
    require(post("record", next(home), 10)["status"] == "committed", "no record")
    time.sleep(0.3)
time.sleep(3)
for _ in range(55):
    skip(60)
    require(charge("w", next(home))["status"] == "allowed", "no charge")
    if os.environ.get("CONTROL"):
        usage("w")
skip(22 * 3600)
for i in range(3):
    nodes.stop(i)
skip(3 * 3600)
nodes.start_all(**shim)
began = time.time()
read = settle("GET", "/v1/workspaces/w/usage", seconds=int(os.environ.get("WAIT", 60)))["status"]
took = time.time() - began
grant = settle("POST", "/v1/workspaces/w/limits/t/grants", {"key": "g", "amount": 1}, seconds=3)[
    "status"
]
state = settle("GET", "/v1/admin/status").get("state")
verdict(
    f"{took:.0f} s after all nodes were ready: usage {read}, a grant {grant}, status {state}",
    read != "ok" or took > 60,
)
