"""Machines that can reboot or have wrong clocks, for the cases about recovery. Uses the ports of fleet.py."""

import atexit
import glob
import os
import shutil
import tempfile
from unittest import mock

from fleet import Fleet, status
from harness import eventually, is_healthy, require

NOTES = tempfile.mkdtemp(prefix="tallyhall-fault-", dir="/dev/shm")
atexit.register(shutil.rmtree, NOTES, ignore_errors=True)


class Machines(Fleet):
    def __init__(self, *flags, **how):
        super().__init__(*flags, **how)
        self.notes = {}

    def start(self, i, clock=None, **settings):
        """clock is in libfaketime's form, such as "-1d" or "+0 x1.1", and lasts for this run."""
        if i not in self.notes:
            self.notes[i] = tempfile.mkdtemp(dir=NOTES)
        wrong = {}
        if clock:
            libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
            require(libraries, "libfaketime is missing; install faketime")
            wrong = {"LD_PRELOAD": libraries[0], "FAKETIME": clock, "NO_FAKE_STAT": "1"}
            wrong["FAKETIME_DONT_FAKE_MONOTONIC"] = "0" if "x" in clock else "1"
            wrong["FAKETIME_FORCE_MONOTONIC_FIX"] = "0"
        with mock.patch.dict(os.environ, wrong):
            super().start(i, **settings, **{"boot-notes": self.notes[i]})

    def power_off(self, *slots):
        """Their next start finds no boot note."""
        self.kill(*slots)
        for i in slots:
            self.notes.pop(i, None)


def is_well(slots):
    return all(is_healthy("ready", i) for i in slots) and status(slots[0]).get("state") == "healthy"


def wait_well(slots, seconds=60):
    require(eventually(lambda: is_well(slots), seconds), f"not healthy: {status(slots[0])}")
