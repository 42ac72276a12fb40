"""The example scenarios that are installed with the package."""

from pathlib import Path

EXAMPLES_DIRECTORY = Path(__file__).parent / "examples"
DEFAULT_SCENARIO_NAME = "millbrook"


def list_bundled_names() -> list[str]:
    return sorted(path.name for path in EXAMPLES_DIRECTORY.iterdir() if path.is_dir())
