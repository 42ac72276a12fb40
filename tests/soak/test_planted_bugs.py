import pytest

from tools.planted_bugs.bugs import PLANTED_BUGS
from tools.planted_bugs.search import SOURCE_DIRECTORY, get_target_path


@pytest.mark.parametrize("bug", PLANTED_BUGS, ids=lambda bug: bug.name)
def test_planted_bug_still_applies_to_the_source(bug):
    for path, original, replacement in bug.edits:
        text = get_target_path(SOURCE_DIRECTORY, path).read_text(encoding="utf-8")
        assert original in text
        compile(text.replace(original, replacement), path, "exec")
