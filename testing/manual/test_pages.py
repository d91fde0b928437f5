"""Checks the pages' links, and the part that is generated."""

import re
import subprocess
from pathlib import Path

import list_calls

ROOT = Path(__file__).resolve().parents[2]


def prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.S)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def test_every_link_leads_somewhere() -> None:
    pages = subprocess.check_output(["git", "ls-files", "*.md"], cwd=ROOT, text=True).split()
    dead = [
        f"{page}: {link}"
        for page in pages
        for link in re.findall(r"\]\(([^):\s]+)\)", prose(ROOT / page))
        if not leads_somewhere(ROOT / page, link)
    ]
    assert pages
    assert not dead, "\n".join(dead)


def test_the_table_of_calls_is_current() -> None:
    is_current = list_calls.PAGE.read_text() == list_calls.current_page()
    assert is_current, "run testing/manual/list_calls.py"
