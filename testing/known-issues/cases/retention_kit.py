"""Three unchanged nodes on which days pass in seconds, so that keys' records are really dropped.

A preloaded library moves all the nodes' clocks on together, the monotonic ones too. To the nodes that
is a long pause. (/v1/testing/skew is not enough: a record is also kept until it has aged.) Needs cc.
"""

import itertools
import signal
import struct
import subprocess
import time
from datetime import UTC, datetime

from harness import SCRATCH, Nodes, batch, eventually, program, put, require, settle

LIBRARY = r"""
/* Adds the nanoseconds in the file LEAP_FILE to all of a process's clocks. To the process, a rise is a pause of that length. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile long none, *leap = &none;
__attribute__((constructor)) static void begin(void) { int f = open(getenv("LEAP_FILE"), O_RDONLY); leap = mmap(0, 8, PROT_READ, MAP_SHARED, f, 0); close(f); }
static struct timespec plus(const struct timespec *t, long ns) { long s = t->tv_sec * 1000000000 + t->tv_nsec + ns; if (s < 0) s = 0; return (struct timespec){s / 1000000000, s % 1000000000}; }
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
int clock_gettime(clockid_t c, struct timespec *t) { REAL(clock_gettime); int r = real(c, t); if (c == CLOCK_REALTIME || c == CLOCK_MONOTONIC) *t = plus(t, *leap); return r; }
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *t) { REAL(pthread_cond_timedwait); struct timespec u = plus(t, -*leap); return real(c, m, &u); }
int sem_timedwait(sem_t *s, const struct timespec *t) { REAL(sem_timedwait); struct timespec u = plus(t, -*leap); return real(s, &u); }
"""


class AgingNodes(Nodes):
    def __init__(self, *flags, count=3):
        flags = (
            "--max-clock-jump-hours=20000",
            "--warm-up-seconds=0",
            "--io-threads=1",
            "--lanes=1",
            *flags,
        )
        super().__init__(count, flags, "-Xmx500m -XX:+UseSerialGC -XX:TieredStopAtLevel=1")
        (SCRATCH / "leap.c").write_text(LIBRARY)
        made = subprocess.run(
            [
                program("cc", "gcc"),
                "-shared",
                "-fPIC",
                "-o",
                SCRATCH / "leap.so",
                SCRATCH / "leap.c",
            ]
        )
        require(made.returncode == 0, "the library did not compile")
        (SCRATCH / "leap").write_bytes(bytes(8))
        self.ahead, self.serial = 0, itertools.count()
        self.environment = {
            "LD_PRELOAD": str(SCRATCH / "leap.so"),
            "LEAP_FILE": str(SCRATCH / "leap"),
        }
        self.start_all(**self.environment)
        put("others", 10**15, "lifetime")

    def now(self):
        return time.time() + self.ahead

    def instant(self, hours=0):
        return datetime.fromtimestamp(int(self.now() + hours * 3600), UTC).isoformat()

    def move_clocks(self, hours):
        self.ahead += int(hours * 3600)
        for process in self.process.values():
            process.send_signal(signal.SIGSTOP)
        with open(SCRATCH / "leap", "r+b") as file:
            file.write(struct.pack("q", self.ahead * 10**9))
        for process in self.process.values():
            process.send_signal(signal.SIGCONT)

    def pass_hours(self, hours):
        self.move_clocks(hours)
        time.sleep(1)
        self.wait_ready()
        self.traffic(1)

    def traffic(self, thousands=40):
        """Other customers' keys, which push the earlier ones from memory into files. Returns the first."""
        keys = [f"k{next(self.serial)}" for _ in range(thousands * 1000)]
        for at in range(0, len(keys), 1000):
            batch("charge", "others", keys[at : at + 1000], amounts={"t": 1})
        return keys[0]

    def forget(self, hours=30):
        """Lets that long pass, and makes sure that the earlier records have been dropped."""
        witness = self.traffic()
        self.pass_hours(hours - 1)
        self.pass_hours(0.5)
        self.pass_hours(0.5)

        def look():
            return settle("POST", "/v1/lookup", {"workspace": "others", "key": witness})["status"]

        require(eventually(lambda: look() == "not_found", 30), "no record was dropped")
