"""A cluster that is down to two nodes gets a third again under load, and the last node's time of
day is two hours ahead, as on a machine whose hardware clock is in local time. One wrong clock of
three must change nothing: every stamp stays within a second of the true time, and no hold of 30
minutes expires. Needs a C compiler. CONTROL=1 gives that node a right clock.
"""

import itertools
import os
import shutil
import struct
import subprocess
import threading
import time

from harness import (
    SCRATCH,
    Nodes,
    at_once,
    call,
    charge,
    end,
    eventually,
    instant,
    program,
    put,
    require,
    settle,
    verdict,
)

LAG, LIBRARY = SCRATCH / "ahead", SCRATCH / "ahead.so"
WRONG_CLOCKS = """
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
    subprocess.run(compiler, input=WRONG_CLOCKS, text=True).returncode == 0,
    "the library did not compile",
)
LAG.write_bytes(struct.pack("qq", 0, 0 if os.environ.get("CONTROL") else 7200))


def caller(me):
    for n in itertools.count():
        requests = [
            {"op": "charge", "workspace": w, "key": f"{me}-{n}-{i}", "amounts": {"t": 1}}
            for w in workspaces
            for i in range(5)
        ]
        call("POST", "/v1/batch", {"requests": requests})
        time.sleep(0.05)


nodes = Nodes(3, flags=()).start_all()
end(nodes.process[2])
removed = eventually(
    lambda: call("POST", "/v1/admin/remove", {"node": "node2"})["status"] == "ok", 40
)
require(removed, "node2 was not removed")
shutil.rmtree(nodes.data(2))
workspaces = [f"w{n}" for n in range(40)]
for workspace in workspaces:
    put(workspace, 10**9)
    hold = {"workspace": workspace, "key": "hold", "amounts": {"t": 5}, "ttl_ms": 1_800_000}
    require(settle("POST", "/v1/reserve", hold).get("hold") == "open", "no hold")
for me in range(2):
    threading.Thread(target=caller, args=(me,), daemon=True).start()
time.sleep(5)
nodes.start(2, LD_PRELOAD=str(LIBRARY), AHEAD=str(LAG))
nodes.wait_ready()
time.sleep(20)
print(
    *(line[11:160] for line in nodes.log(2) if "MajorityClock" in line or "serves HTTP" in line),
    sep="\n",
)
stamps = at_once(lambda w: instant(charge(w, "last")["decided_at"]) - time.time(), workspaces, 8)
ends = [settle("POST", "/v1/commit", {"workspace": w, "key": "hold"})["status"] for w in workspaces]
wrong = [ahead for ahead in stamps if ahead > 1]
figure = f"20 s after the join, {len(wrong)} of 40 workspaces stamp ahead, by up to {max(wrong, default=0):.0f} s"
verdict(
    f"{figure}; holds of 30 minutes that expired: {ends.count('expired')}",
    wrong or "expired" in ends,
)
