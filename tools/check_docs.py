"""Check the links of all Markdown files, and the known issues against the expected failures.

In the README's known issues, the title of each link to a test file lists the tests that must fail.
"""

import re
import subprocess
import sys
from pathlib import Path

import pytest
from markdown_it import MarkdownIt

ROOT = Path(__file__).resolve().parents[1]
KNOWN_ISSUES_PATH = ROOT / "README.md"
PARSER = MarkdownIt("js-default")  # CommonMark with tables.


def list_links(path):
    """Return the (target, title) of each link and image that points into the repository."""
    tokens = (child for token in PARSER.parse(path.read_text()) for child in token.children or ())
    links = (
        (each.attrGet("href") or each.attrGet("src"), each.attrGet("title")) for each in tokens
    )
    return [(target, title or "") for target, title in links if target and ":" not in target]


def list_anchors(path):
    tokens = PARSER.parse(path.read_text())
    headings = (
        tokens[index + 1].content
        for index, each in enumerate(tokens)
        if each.type == "heading_open"
    )
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(path):
    for target, title in list_links(path):
        name, _, anchor = target.partition("#")
        target_path = path.parent / name if name else path
        location = f"{path.relative_to(ROOT)}: {target}"
        if not target_path.exists():
            yield f"{location} does not exist"
        elif anchor and anchor not in list_anchors(target_path):
            yield f"{location} names no heading"
        else:
            for test_name in re.findall(r"test_\w+", title):
                if f"def {test_name}(" not in target_path.read_text():
                    yield f"{location} has no {test_name}"


class ExpectedFailureCollector:
    def pytest_collection_finish(self, session):
        marked_items = (item for item in session.items if item.get_closest_marker("xfail"))
        self.test_names = {item.originalname for item in marked_items}


def compare_known_issues():
    collector = ExpectedFailureCollector()
    if pytest.main(
        ["--collect-only", "-p", "no:terminal", str(ROOT / "tests")], plugins=[collector]
    ):
        yield "pytest could not collect the tests"
        return
    listed_names = {name for _, title in list_links(KNOWN_ISSUES_PATH) for name in title.split()}
    for name in sorted(collector.test_names - listed_names):
        yield f"{KNOWN_ISSUES_PATH.name} lacks the expected failure {name}"
    for name in sorted(listed_names - collector.test_names):
        yield f"{KNOWN_ISSUES_PATH.name} lists {name}, which is no expected failure"


def main():
    names = subprocess.check_output(["git", "ls-files", "*.md"], cwd=ROOT, text=True).splitlines()
    errors = [error for name in names for error in find_broken_links(ROOT / name)]
    errors += compare_known_issues()
    print("\n".join(errors) or f"{len(names)} files have no broken link or unlisted issue.")
    sys.exit(bool(errors))


if __name__ == "__main__":
    main()
