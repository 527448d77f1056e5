"""Reads the commands of a page under docs/operating, so that a test types what the page says."""

import re
from pathlib import Path

PAGES = Path(__file__).resolve().parents[3] / "docs/operating"


def blocks(page, section=None, **words):
    """The lines of each fenced block, with each placeholder among `words` filled in."""
    text = (PAGES / page).read_text()
    if section:
        text = text.split(f"\n## {section}\n")[1].split("\n## ")[0]
    for placeholder, word in words.items():
        text = re.sub(rf"\b{placeholder}\b", str(word), text)
    return [it.splitlines() for it in re.findall(r"(?s)```\w+\n(.*?)```", text)]
