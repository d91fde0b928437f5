"""Lines of a --config file that the node must read as they were meant, or refuse."""

import subprocess
import tempfile
from pathlib import Path

from harness import (
    LAUNCHER,
    PORT,
    SCRATCH,
    end,
    eventually,
    init,
    is_healthy,
    prepare,
    require,
    settle,
    spawn,
    verdict,
)

ADDRESSES = f"http=127.0.0.1:{PORT}\nbinary=127.0.0.1:{PORT + 1}\npeer=127.0.0.1:{PORT + 2}\n"
MEANT = ("n1", "a", "store")
FILES = (
    "name=n1  # first\nzone=a  # rack 4\ndata=store  # the fast disk\n",
    'name="n1"\nzone="a"\ndata="store"\n',
    "name=n1\nzone=a\ndata=store\nzone=b\n",
)


def read(lines):
    """The name, zone and data folder that a node takes from these lines, or None if it refuses them."""
    folder = Path(tempfile.mkdtemp(dir=SCRATCH))
    (folder / "node.conf").write_text(ADDRESSES + lines)
    node = spawn([LAUNCHER, "node", "--config", "node.conf"], cwd=folder, stderr=subprocess.DEVNULL)
    require(
        eventually(lambda: node.poll() is not None or is_healthy("live"), 90),
        "a node neither started nor ended",
    )
    if node.poll() is not None:
        return None
    init("--single")
    require(eventually(lambda: is_healthy("ready"), 90), "a node is not ready")
    listed = settle("GET", "/v1/admin/nodes")["nodes"][0]
    end(node)
    return (
        listed["name"],
        listed["zone"],
        next(path.name for path in folder.iterdir() if path.is_dir()),
    )


prepare()
require(read("name=n1\nzone=a\ndata=store\n") == MEANT, "a plain file was not read")
misread = 0
for lines in FILES:
    taken = read(lines)
    print(repr(lines), "->", taken or "refused")
    misread += taken not in (None, MEANT)
verdict(f"files of {len(FILES)} misread without a word: {misread}", misread)
