"""The server and clients must not carry the previous release's number. While they do, the docs'
`pip install git+...`, even with --upgrade, succeeds and leaves the old client in place, and
`--version` cannot tell the releases apart.
"""

import json
import re
import tomllib
from pathlib import Path

from harness import tallyhall, verdict

changelog = Path("CHANGELOG.md").read_text() + Path("journal/earlier-releases.md").read_text()
previous = re.findall(r"^## (\d\S*)", changelog, re.MULTILINE)[1]
versions = {
    "server": tallyhall("--version").stdout.split()[-1],
    "python": tomllib.loads(Path("clients/python/pyproject.toml").read_text())["project"][
        "version"
    ],
    "typescript": json.loads(Path("clients/typescript/package.json").read_text())["version"],
}
print(versions)
stale = [name for name, version in versions.items() if version == previous]
verdict(f"packages of 3 that still say {previous}: {len(stale)}", stale)
