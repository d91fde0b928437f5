"""Machines that can reboot, for the cases about recovery. Uses the ports of fleet.py."""

import atexit
import shutil
import tempfile

from fleet import Fleet, status
from harness import eventually, is_healthy, require

NOTES = tempfile.mkdtemp(prefix="tallyhall-fault-", dir="/dev/shm")
atexit.register(shutil.rmtree, NOTES, ignore_errors=True)


class Machines(Fleet):
    def __init__(self, *flags, **how):
        super().__init__(*flags, **how)
        self.notes = {}

    def start(self, i, **settings):
        if i not in self.notes:
            self.notes[i] = tempfile.mkdtemp(dir=NOTES)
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
