"""A preloaded library that makes a node's syncs of chosen files fail with EIO."""

import mmap
import struct
import subprocess

from harness import SCRATCH, program, require

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
static struct { long is_on, hits; char pattern[400]; } *plan;
__attribute__((constructor)) static void load(void) {
  int fd = open(getenv("FAULT_PLAN"), O_RDWR);
  plan = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  close(fd);
}
static int fails(int fd) {
  char link[40], name[400] = {0};
  if (!plan || !plan->is_on) return 0;
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, name, 399) < 0 || fnmatch(plan->pattern, name, 0)) return 0;
  __sync_fetch_and_add(&plan->hits, 1);
  errno = EIO;
  return 1;
}
#define NEXT(name) ((__typeof__(&name)) dlsym(RTLD_NEXT, #name))
int fsync(int fd) { return fails(fd) ? -1 : NEXT(fsync)(fd); }
int fdatasync(int fd) { return fails(fd) ? -1 : NEXT(fdatasync)(fd); }
"""


class FailingSyncs:
    """Start the node with its `environment`."""

    def __init__(self):
        library, plan = SCRATCH / "syncs.so", SCRATCH / "syncs.plan"
        compiler = [program("gcc", "gcc"), "-w", "-shared", "-fPIC", "-xc", "-", "-o", library]
        built = subprocess.run(compiler, input=SOURCE, text=True)
        require(built.returncode == 0, "the library did not compile")
        plan.write_bytes(bytes(4096))
        with open(plan, "r+b") as file:
            self.plan = mmap.mmap(file.fileno(), 4096)
        self.environment = {"LD_PRELOAD": str(library), "FAULT_PLAN": str(plan)}

    def fail(self, pattern):
        self.plan[16:416] = struct.pack("400s", str(pattern).encode())
        self.plan[0:8] = struct.pack("q", 1)

    @property
    def hits(self):
        return struct.unpack("q", self.plan[8:16])[0]
