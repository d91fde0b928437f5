"""Machines that can reboot or have wrong clocks. Uses the ports of fleet.py."""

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


def offset_by(clock: str) -> dict[str, str]:
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    require(libraries, "libfaketime is missing; install faketime")
    return {
        "LD_PRELOAD": libraries[0],
        "FAKETIME": clock,
        "NO_FAKE_STAT": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


class Machines(Fleet):
    def __init__(self, *flags, **how):
        super().__init__(*flags, **how)
        self.notes = {}

    def start(self, i, clock: str | None = None, **settings):
        """clock is an offset of the time of day, such as "+1d", and lasts for this run."""
        if i not in self.notes:
            self.notes[i] = tempfile.mkdtemp(dir=NOTES)
        with mock.patch.dict(os.environ, offset_by(clock) if clock else {}):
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
