"""Right: one damaged disk of three makes no key count twice (P9, P1, P3, BR1, OP13).

A block of records has a checksum of its own bytes only. Nothing ties it to its file or its place, and
the reader does not compare it with the index. Here the first three sectors of one record file on
node2 come back with the content of another of its record files, as after a misdirected write or a
cross-linked extent. The two first blocks are equally long, as about one pair in 20 is.

CONTROL=1 takes a pair whose first blocks differ in length. Uses PORT to PORT + 29.
"""

import collections
import itertools
import time

from core_kit import charge_thousands, read_until_checkpoint
from fleet import CONTROL, Fleet, say, status
from full_kit import lead, record_files, resend
from harness import at_once, eventually, put, require, split, usage, verdict

SECTORS = 3 * 4096


def first_block_length(file):
    """Where the CRC-32C of all the bytes before it stands."""
    data, crc = file.read_bytes()[:SECTORS], 0xFFFFFFFF
    for at, byte in enumerate(data):
        if at >= 8192 and (crc ^ 0xFFFFFFFF).to_bytes(4, "big") == data[at : at + 4]:
            return at + 4
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return None


def pair():
    files = [file for file in record_files(fleet, 2) if file.stat().st_size > 50_000]
    lengths = {file: first_block_length(file) for file in files}
    pairs = itertools.permutations([file for file in files if lengths[file]], 2)
    return next((each for each in pairs if (lengths[each[0]] == lengths[each[1]]) != CONTROL), None)


fleet = Fleet("--lanes=1")
fleet.found([0, 1, 2])
put("acme", 10**9)
split("acme", 1, pin=True)
rounds, found = 0, None
while not found:
    require(rounds < 45, "no two files had first blocks of one length")
    rounds += 1
    charge_thousands(["acme"], rounds, 33)
    time.sleep(0.5)
    if rounds >= 4 and pair():
        # Or else the restart would take the keys from the log again.
        read_until_checkpoint(fleet, "acme", [2], time.time())
        fleet.stop(2)
        found = pair()
        if not found:
            fleet.start(2)
            fleet.wait_ready(2)
keys = [[f"{r}-{n}-{i}" for i in range(1000)] for r in range(1, rounds + 1) for n in range(33)]
before = usage("acme")["used"]
require(before == 1000 * len(keys), "the usage is wrong before any damage")

victim, source = min(found), max(found)
with open(victim, "r+b") as opened:
    opened.write(source.read_bytes()[:SECTORS])
say(f"{before:,} keys are charged; {victim.name} has three sectors of {source.name}")
fleet.start(2)
fleet.wait_ready(2)

seen = collections.Counter()
# The first pass meets the torn second block, which is mended.
for _ in range(2):
    require(
        eventually(lambda: status().get("state") == "healthy", 30), "the cluster is not healthy"
    )
    lead(2, "acme")
    seen += sum(at_once(lambda some: resend("acme", some, 2), keys, 3), collections.Counter())
say(*fleet.log(2, "Block"), *fleet.log(2, "Mended"), sep="\n      ")
twice = usage("acme")["used"] - before
verdict(
    f"{twice} keys were charged twice; resends: {dict(seen)}; the cluster is {status()['state']}",
    twice,
)
