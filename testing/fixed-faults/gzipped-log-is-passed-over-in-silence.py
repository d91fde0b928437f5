"""`bill-log --once` must bill the lines of the log that it is given, or end with an error.

The log is a gzipped file of 100 lines, such as an archived day or what nginx writes with `gzip`. The
manual says that a log may be gzipped. Right is 1,000 tokens billed, or an exit that is not 0. CONTROL=1
gives the same lines unpacked.
"""

import gzip
import hashlib
import json
import time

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


lines = b"".join(line(i, 10) for i in range(100))
name = "tallyhall.log-20270109" + ("" if CONTROL else ".gz")
(LOGS / name).write_bytes(lines if CONTROL else gzip.compress(lines))
require((LOGS / name).stat().st_size, "no log was written")
done = bill(name)
verdict(
    f"{billed()} of 1000 tokens billed, and exit {done.returncode}",
    done.returncode == 0 and billed() != 1000,
)
