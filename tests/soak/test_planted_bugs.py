import pytest

from tools.planted_bugs.bugs import PLANTED_BUGS
from tools.planted_bugs.search import SOURCE_DIRECTORY, get_target_path


@pytest.mark.parametrize("bug", PLANTED_BUGS, ids=lambda bug: bug.name)
def test_planted_bug_still_applies_to_the_source(bug):
    text = get_target_path(SOURCE_DIRECTORY, bug).read_text(encoding="utf-8")
    assert bug.original in text
    compile(text.replace(bug.original, bug.replacement), bug.path, "exec")
