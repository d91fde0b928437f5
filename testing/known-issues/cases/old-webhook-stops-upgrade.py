"""Data of every format is read (core/formats.md). Release 0.6.0 takes a webhook on port 0, such as a placeholder.
The upgraded node must start and decide. CONTROL=1 gives another port of the script's own. No alert is ever sent.
"""

from harness import PORT, charge, eventually, is_healthy, put, verdict
from operator_kit import CONTROL, log, process
from upgrade_kit import found_old, old_command, upgrade

found_old()
put("acme", 1000)
old_command("webhook", "set", f"http://127.0.0.1:{PORT + 11 if CONTROL else 0}/alerts")
upgrade()
eventually(lambda: is_healthy("ready") or process[0].poll() is not None, 60)
status = charge("acme", "k", seconds=5)["status"]
print(
    *[line[:200] for line in log(0) if "ERROR" in line or "Exception" in line or "port in" in line][
        :4
    ],
    sep="\n",
)
verdict(
    f"the node's exit code is {process[0].poll()}, and a charge is {status}", status != "allowed"
)
