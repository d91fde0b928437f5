"""Nodes whose own clocks can be wrong, through a preloaded library. Needs a C compiler."""

import mmap
import os
import struct
import subprocess

from harness import SCRATCH, Nodes, program, require

LIBRARY = SCRATCH / "clocks.so"
SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
/* Nanoseconds ahead: the monotonic clock, the time of day. */
static volatile long *wrong;
static int (*read_clock)(clockid_t, struct timespec *);
static int (*wait_until)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
static void begin(void) {
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  wait_until = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  wrong = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("WRONG_CLOCKS"), O_RDONLY), 0);
}
static void add(struct timespec *time, int of_day, int sign) {
  long sum = time->tv_sec * 1000000000 + time->tv_nsec + sign * wrong[of_day];
  time->tv_sec = sum / 1000000000;
  time->tv_nsec = sum % 1000000000;
}
int clock_gettime(clockid_t clock, struct timespec *now) {
  if (!wrong) begin();
  int result = read_clock(clock, now);
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME) add(now, clock == CLOCK_REALTIME, 1);
  return result;
}
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
  if (!wrong) begin();
  struct timespec real = *until;
  add(&real, real.tv_sec > 1000000000, -1);
  return wait_until(condition, mutex, &real);
}
"""


class ClockedNodes(Nodes):
    """Every clock is right until it is made wrong."""

    def __init__(self, count=3, flags=(), **more):
        super().__init__(count, ("--warm-up-seconds=0", *flags), **more)
        compiler = [
            program("cc", "a C compiler"),
            "-shared",
            "-fPIC",
            "-o",
            LIBRARY,
            "-xc",
            "-",
            "-ldl",
        ]
        require(
            subprocess.run(compiler, input=SOURCE, text=True).returncode == 0,
            "the library did not compile",
        )
        self.wrong = {}
        for i in range(count):
            (SCRATCH / f"clocks{i}").write_bytes(bytes(16))
            self.wrong[i] = mmap.mmap(os.open(SCRATCH / f"clocks{i}", os.O_RDWR), 16)

    def start(self, i, *flags, **environment):
        super().start(
            i,
            *flags,
            LD_PRELOAD=str(LIBRARY),
            WRONG_CLOCKS=str(SCRATCH / f"clocks{i}"),
            **environment,
        )

    def set_time_of_day(self, i, ahead_seconds):
        self.wrong[i][8:16] = struct.pack("q", int(ahead_seconds * 1e9))

    def leap(self, i, seconds):
        """Moves both clocks together."""
        self.wrong[i][:16] = struct.pack(
            "qq", *(was + int(seconds * 1e9) for was in struct.unpack("qq", self.wrong[i][:16]))
        )
