"""Machines whose clocks can be made wrong while they run. Needs a C compiler."""

import mmap
import os
import struct
import subprocess
from unittest import mock

from harness import SCRATCH, program, require
from recovery_kit import Machines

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


class ClockedMachines(Machines):
    def __init__(self, count: int, *flags: str) -> None:
        # This is the default, which --testing would raise.
        super().__init__("--max-clock-jump-hours=1", *flags)
        build = [
            program("cc", "a C compiler"),
            "-shared",
            "-fPIC",
            "-o",
            LIBRARY,
            "-xc",
            "-",
            "-ldl",
        ]
        built = subprocess.run(build, input=SOURCE, text=True)
        require(built.returncode == 0, "the library did not compile")
        self.offsets = []
        for i in range(count):
            with open(SCRATCH / f"clocks{i}", "w+b") as file:
                file.truncate(16)
                self.offsets.append(mmap.mmap(file.fileno(), 16))

    def start(self, i: int, **settings: object) -> None:
        with mock.patch.dict(
            os.environ, LD_PRELOAD=str(LIBRARY), WRONG_CLOCKS=str(SCRATCH / f"clocks{i}")
        ):
            super().start(i, **settings)

    def set_ahead(self, i: int, *, time_of_day: int, monotonic: int = 0) -> None:
        """Takes seconds."""
        self.offsets[i][:] = struct.pack("qq", monotonic * 10**9, time_of_day * 10**9)
