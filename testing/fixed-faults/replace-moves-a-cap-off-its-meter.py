"""In `limits import`, `meter` is optional and "an empty field keeps its value"; in `limits set`, "what you
leave out stays as it is" (cli/README.md; LM9).

A customer has a soft limit on tokens, and the hard limit "cap" on that meter (docs/alerts.md). A file
with an empty `meter` moves the cap's billing day, with `--replace`. With CONTROL=1 it names the meter.
"""

from harness import SCRATCH, put, require, settle, tallyhall, verdict
from operator_kit import CONTROL, found, url

found([0])
put("acme", 1000, name="tokens", soft=True)
put("acme", 2000, name="cap", meter="tokens")
(SCRATCH / "limits.csv").write_text(
    "workspace,name,limit,period,meter,anchor\n"
    f"acme,cap,2000,month,{'tokens' if CONTROL else ''},2026-01-15\n"
)
done = tallyhall("limits", "import", SCRATCH / "limits.csv", "--replace", "--url", url(0))
print(f"exit {done.returncode}: {done.stdout.strip()} {done.stderr.strip()}")
cap = settle("GET", "/v1/workspaces/acme/limits/cap")
require(cap["status"] == "ok", cap)
work = {"workspace": "acme", "key": "big", "amounts": {"tokens": 10**6}}
answer = settle("POST", "/v1/charge", work)["status"]
verdict(
    f"the cap of 2,000 is on the meter {cap['meter']}, and a charge of 1,000,000 tokens is {answer}",
    answer == "allowed",
)
