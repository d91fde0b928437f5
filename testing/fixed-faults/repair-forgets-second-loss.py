"""One node of three has a failing disk: a read of a record file fails, and while those records are
fetched again a second read fails, in a merge. The disk also stalls, so that the syncs which end the
merge and the fetch return together. Right: with one bad disk of three every key is charged once.

An LD_PRELOAD shim fails the two reads and delays syncs on node2, and delays one read on the node
that sends the records, so that charges come meanwhile. To make the race sure, node2's decision
thread is also kept off its core for 200 ms as the stall ends (PAUSE=0 leaves that out). CONTROL=1
has the same faults, but the merge's sync returns 300 ms before the other.
"""

import mmap
import os
import struct
import subprocess
import time

from harness import (
    SCRATCH,
    URL,
    Nodes,
    batch,
    call,
    eventually,
    program,
    put,
    require,
    split,
    tallyhall,
    usage,
    verdict,
)

CONTROL, SHIM = os.environ.get("CONTROL") == "1", SCRATCH / "shim.so"
FIELDS = [
    "fail_read",
    "least_bytes",
    "slow_read",
    "reads_waiting",
    "slow_merge",
    "merge_waiting",
    "slow_flush",
    "flush_waiting",
    "pause",
]
SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>
static volatile struct { long FIELDS; } *plan;
__attribute__((constructor)) static void load(void) { plan = mmap(0, 4096, 3, MAP_SHARED, open(getenv("PLAN"), O_RDWR), 0); }
static int is(int fd, const char *part) {
  char link[40], name[400] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  return readlink(link, name, 399) > 0 && strstr(name, part);
}
static int on(const char *thread) { char name[17]; prctl(PR_GET_NAME, name); return !strncmp(name, thread, strlen(thread)); }
#define NEXT(name) ((__typeof__(&name)) dlsym(RTLD_NEXT, #name))
ssize_t pread64(int fd, void *b, size_t n, off_t at) {
  /* Zeros, since a read that only fails is tried again and begins no repair. */
  if (plan->fail_read && n >= plan->least_bytes && (!plan->slow_merge || on("merge")) && is(fd, "/records-")) { plan->fail_read = 0; memset(b, 0, n); return n; }
  if (plan->slow_read && on("export")) for (plan->reads_waiting = 1; plan->slow_read;) usleep(1000);
  return NEXT(pread64)(fd, b, n, at);
}
int fsync(int fd) {  /* Of the folder, as the last step of making a file. */
  int result = NEXT(fsync)(fd);
  if (plan->slow_merge && on("merge")) for (plan->merge_waiting = 1; plan->slow_merge;) usleep(50);
  if (plan->slow_flush && on("export")) for (plan->flush_waiting = 1; plan->slow_flush;) usleep(50);
  return result;
}
int epoll_wait(int fd, void *events, int most, int ms) {  /* The decision thread is off its core as the stall ends. */
  if (plan->pause && on("decision")) { plan->pause = plan->slow_merge = 0; usleep(100000); plan->slow_flush = 0; usleep(100000); }
  return NEXT(epoll_wait)(fd, events, most, ms);
}
""".replace("FIELDS", ", ".join(FIELDS))


class Plan:
    def __init__(self, i):
        self.path = SCRATCH / f"plan{i}"
        self.path.write_bytes(bytes(4096))
        with open(self.path, "r+b") as file:
            self.memory = mmap.mmap(file.fileno(), 4096)

    def set(self, **values):
        for name, value in values.items():
            struct.pack_into("q", self.memory, 8 * FIELDS.index(name), value)

    def __getitem__(self, name):
        return struct.unpack_from("q", self.memory, 8 * FIELDS.index(name))[0]


def charge_all(keys, node):
    return {
        key: answer
        for at in range(0, len(keys), 1000)
        for key, answer in zip(
            keys[at:],
            batch("charge", "w", keys[at : at + 1000], node, amounts={"t": 1}),
            strict=False,
        )
    }


nodes, plans = Nodes(3, flags=("--warm-up-seconds=0", "--lanes=1")), [Plan(i) for i in range(3)]
require(
    subprocess.run(
        [program("gcc", "gcc"), "-w", "-shared", "-fPIC", "-xc", "-", "-o", SHIM],
        input=SOURCE,
        text=True,
    ).returncode
    == 0,
    "no shim",
)
for i in range(3):
    nodes.start(i, LD_PRELOAD=str(SHIM), PLAN=str(plans[i].path))
nodes.wait_ready()
bad, senders = plans[2], plans[:2]
put("w", 10**9)
split("w", 1, pin=True)

first = {}
while (
    len(list(nodes.data(2).glob("records-*"))) < 7
):  # Each backup makes a small file, and the eighth starts a merge.
    first.update(charge_all([f"old{len(first)}"], 0))
    require(
        tallyhall("backup", SCRATCH / "backup", f"--url={URL}").returncode == 0 and len(first) < 30,
        "the backups failed",
    )
time.sleep(21)  # Keys stay in memory for 10 to 20 s more.
nodes.lead(2, "w")

for plan in senders:
    plan.set(slow_read=1)
bad.set(fail_read=1)
call(
    "POST",
    "/v1/charge",
    {"workspace": "w", "key": "old0", "amounts": {"t": 1}},
    node=2,
    timeout=0.3,
)
require(eventually(lambda: any(plan["reads_waiting"] for plan in senders), 10), "no repair began")
bad.set(least_bytes=20_000, fail_read=1, slow_merge=1)
first.update(charge_all([f"new{n}" for n in range(4100)], 0))
require(
    eventually(lambda: bad["merge_waiting"], 15) and not bad["fail_read"],
    f"no merge met the fault: { {name: bad[name] for name in FIELDS} } {nodes.log(2)[-5:]}",
)
time.sleep(0.3)
bad.set(slow_flush=1)
for plan in senders:
    plan.set(slow_read=0)
require(eventually(lambda: bad["flush_waiting"], 3), "the fetched records were not written")
if CONTROL:
    bad.set(slow_merge=0)
    time.sleep(0.3)
if os.environ.get("PAUSE") == "0":
    bad.set(slow_merge=0, slow_flush=0)
else:
    bad.set(pause=1)
require(eventually(lambda: not bad["slow_flush"], 3), "the stall did not end")

time.sleep(21)
require(
    all(answer["status"] == "allowed" for answer in first.values()), "not every charge was allowed"
)
before = usage("w")["used"]
nodes.lead(2, "w")
again = charge_all(list(first), 2)
twice = sum(
    again[key]["status"] == "allowed" and again[key]["decided_at"] != first[key]["decided_at"]
    for key in first
)
print(*nodes.errors(2), tallyhall("status", f"--url={URL}").stdout.splitlines()[0], sep="\n")
verdict(
    f"{twice} of {len(first)} keys were charged twice; used went from {before} to {usage('w')['used']}",
    twice,
)
