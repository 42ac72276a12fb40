"""The output directory of a run. An earlier run's files are never overwritten."""

import itertools
import re
from pathlib import Path

from cellmesh.analysis.history.schema import SCENARIO_DIRECTORY_NAME
from cellmesh.errors import InputError
from cellmesh.scenario.loading import decode_file_name
from cellmesh.scenario.model import Scenario
from cellmesh.scenario.writing import write_scenario

DEFAULT_PARENT_DIRECTORY = Path("out")


def create_default_output_directory(scenario_name: str) -> Path:
    """Create out/NAME, or out/NAME-2 and so on if it exists."""
    name = re.sub(r"[^\w-]+", "-", scenario_name).strip("-") or "run"
    paths = (
        DEFAULT_PARENT_DIRECTORY / (name if index == 1 else f"{name}-{index}")
        for index in itertools.count(1)
    )
    while True:
        path = next(paths)
        try:
            path.mkdir(parents=True)
        except FileExistsError:
            continue
        except OSError as error:
            raise InputError(f"cannot create {path}: {error.strerror}") from error
        return path


def create_empty_directory(output_directory: Path) -> None:
    """Accept a new or empty directory, and raise `InputError` for any other."""
    if (name := decode_file_name(str(output_directory))) != str(output_directory):
        raise InputError(f"{name}: the output path is not UTF-8, which Parquet files need")
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
        if any(output_directory.iterdir()):
            raise InputError(
                f"{output_directory}: the output directory is not empty; "
                "remove it or choose another with --output"
            )
    except OSError as error:
        raise InputError(f"cannot write to {output_directory}: {error.strerror}") from error


def prepare_output_directory(output_directory: Path, scenario: Scenario) -> None:
    """Write the scenario into a new or empty directory. Of two concurrent runs, one fails here."""
    create_empty_directory(output_directory)
    scenario_directory = output_directory / SCENARIO_DIRECTORY_NAME
    try:
        scenario_directory.mkdir()
    except OSError as error:
        raise InputError(f"cannot create {scenario_directory}: {error.strerror}") from error
    write_scenario(scenario, scenario_directory)
