"""A damaged rotated file must never add to the bill: each line is billed once.

A log of 500 lines is billed in full, and then rotated and gzipped. One bit of that file flips, so that
it fails gzip's checksum but still unpacks to the same length. The command runs, a good copy is put
beside the log as the manual says, and it runs again. Right is a bill that has not changed. CONTROL=1
flips no bit.
"""

import gzip
import hashlib
import json
import time
import zlib

from harness import SCRATCH, URL, put, require, tallyhall, usage, verdict
from operator_kit import CONTROL, found

LOGS = SCRATCH / "logs"
LOGS.mkdir()
found([0])
put("acme", 10**12, name="tokens")


def line(number, tokens, subject="ann"):
    fields = {
        "id": hashlib.md5(str(number).encode()).hexdigest(),
        "time": f"{time.time() - 60:.3f}",
    }
    fields |= {"workspace": "acme", "subject": subject, "amounts": {"tokens": str(tokens)}}
    return json.dumps(fields, separators=(",", ":"), ensure_ascii=False).encode("latin-1") + b"\n"


def bill(name):
    done = tallyhall("bill-log", LOGS / name, "--state", SCRATCH / "state", "--once", "--url", URL)
    print(f"exit {done.returncode}: {done.stdout.strip()} {done.stderr.strip()[-200:]}")
    return done


def billed():
    return usage("acme", "tokens")["used"]


def unpacked(packed):
    try:
        return zlib.decompressobj(-15).decompress(packed[10:-8])
    except zlib.error:
        return b""


def is_line(text):
    try:
        fields = json.loads(text)
        age = time.time() - float(fields["time"])
        return (
            fields["workspace"] == "acme"
            and 0 < age < 3600
            and fields["amounts"] == {"tokens": "10"}
        )
    except (ValueError, KeyError, TypeError):
        return False


def with_a_flipped_bit(packed):
    """The first flip that gives the last line another time, within the last hour."""
    for bit in range(8 * 10, 8 * (len(packed) - 8)):
        damaged = bytearray(packed)
        damaged[bit // 8] ^= 1 << bit % 8
        text = unpacked(damaged)
        if (
            len(text) == len(whole)
            and (last := text.splitlines()[-1]) != lines[-1].strip()
            and is_line(last)
        ) and json.loads(last)["time"] != json.loads(lines[-1])["time"]:
            return bytes(damaged)
    require(False, "no bit has that effect")


lines = [line(i, 10) for i in range(500)]
whole = b"".join(lines)
(LOGS / "tallyhall.log").write_bytes(whole)
require(bill("tallyhall.log").returncode == 0 and billed() == 5000, "the log was not billed")
packed = gzip.compress(whole, 6)
(LOGS / "tallyhall.log.1.gz").write_bytes(packed if CONTROL else with_a_flipped_bit(packed))
(LOGS / "tallyhall.log").write_bytes(b"")
bill("tallyhall.log")
(LOGS / "tallyhall.log.1.gz").write_bytes(packed)
bill("tallyhall.log")
verdict(f"{billed()} tokens billed for a log of 5000", billed() != 5000)
