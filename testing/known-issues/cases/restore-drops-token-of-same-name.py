"""The new cluster already has a token with the name of one in the backup, as when the usual set-up
script has run. Right: after `restore` the callers' old token works, or the command says that it
was left out.

CONTROL=1 gives the new cluster's token another name.
"""

import os
import shutil
import subprocess

from harness import LAUNCHER, PORT, SCRATCH, Nodes, eventually, require, tallyhall, verdict

SECRETS = SCRATCH / "secrets"
nodes = Nodes(flags=("--warm-up-seconds=0", f"--credentials={SECRETS / 'node'}"))
require(tallyhall("credentials", SECRETS, "--hosts", "127.0.0.1").returncode == 0, "no credentials")


def run(*words, token=None):
    environment = {
        "TALLYHALL_URL": f"https://127.0.0.1:{PORT}",
        "TALLYHALL_CA": str(SECRETS / "ca.pem"),
    }
    environment["TALLYHALL_TOKEN"] = token or (SECRETS / "admin.token").read_text().strip()
    return subprocess.run(
        [LAUNCHER, *map(str, words)],
        env={**os.environ, **environment},
        capture_output=True,
        text=True,
    )


def start(token_name):
    nodes.start(0)
    require(
        eventually(lambda: run("status").stdout.startswith("healthy"), 60),
        "the node does not start",
    )
    made = run("tokens", "create", token_name, "--scopes", "decide,read")
    require(made.returncode == 0, made.stderr)
    return made.stdout.strip()


old = start("gateway")
require(run("limits", "set", "w", "t", 100, "--period", "month").returncode == 0, "no limit")
require(run("usage", "w", token=old).returncode == 0, "the token does not work in the old cluster")
require(run("backup", SCRATCH / "backup").returncode == 0, "the backup failed")
nodes.stop(0)
shutil.rmtree(nodes.data(0))

start("other" if os.environ.get("CONTROL") == "1" else "gateway")
restore = run("restore", SCRATCH / "backup")
require(restore.returncode == 0, restore.stderr)
said = restore.stdout + restore.stderr
used = run("usage", "w", token=old)
print(said, used.stderr)
verdict(
    f"the old token works: {used.returncode == 0}; restore names it: {'gateway' in said}",
    used.returncode and "gateway" not in said,
)
