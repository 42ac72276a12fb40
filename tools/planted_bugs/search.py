"""Measures how many seeds `cellmesh soak` needs to find each planted bug.

Run `python -m tools.planted_bugs.search` in the repository. Each bug is applied to a temporary
copy of the source. A seed that also gives a wrong answer without the bug does not count.
The exit status is 1 if a bug is not found.
"""

import itertools
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from pathlib import Path

import click

from cellmesh.cli.soak import iterate_seeds
from cellmesh.soak.findings import TIMING_KINDS
from tools.planted_bugs.bugs import PLANTED_BUGS, PlantedBug

SOURCE_DIRECTORY = Path(__file__).parents[2] / "src"
SIZE_CLASS = "tiny"  # Every size runs the same code, and this one is the fastest.


def get_target_path(source_directory: Path, path: str) -> Path:
    return source_directory / "cellmesh" / "protocol" / path


def plant_bug(source_directory: Path, bug: PlantedBug) -> None:
    for path, original, replacement in bug.edits:
        target_path = get_target_path(source_directory, path)
        text = target_path.read_text(encoding="utf-8")
        if original not in text:
            raise click.ClickException(f"{path} does not contain {original!r}")
        target_path.write_text(text.replace(original, replacement), encoding="utf-8")


def find_first_failure(
    source_directory: Path, first_seed: int, seed_count: int, soak_options: tuple[str, ...]
) -> tuple[int, list[str]] | None:
    """Return the first failing seed and its kinds of finding."""
    import_path = os.pathsep.join([str(source_directory), *sys.path])
    options = f"--seed {first_seed} --seeds {seed_count} --sizes {SIZE_CLASS} --max-failures 1"
    process = subprocess.run(
        [sys.executable, "-m", "cellmesh", "soak", "--jobs", "1", *options.split(), *soak_options],
        env={**os.environ, "PYTHONPATH": import_path},
        capture_output=True,
        text=True,
    )
    if match := re.search(r"^FAILED seed (\d+)", process.stdout, re.MULTILINE):
        return int(match[1]), re.findall(r"^  \d+ x (.+?):", process.stdout, re.MULTILINE)
    if process.returncode:
        raise click.ClickException(f"cellmesh soak failed: {process.stderr}")
    return None


@cache
def list_kinds(source_directory: Path, seed: int, soak_options: tuple[str, ...]) -> list[str]:
    failure = find_first_failure(source_directory, seed, 1, soak_options)
    return failure[1] if failure else []


def search_bug(clean_directory: Path, max_seed_count: int, bug: PlantedBug) -> str:
    """Return a row of a Markdown table."""
    with tempfile.TemporaryDirectory() as temporary_directory:
        source_directory = shutil.copytree(clean_directory, Path(temporary_directory) / "src")
        plant_bug(source_directory, bug)
        seeds, count = list(itertools.islice(iterate_seeds(1, SIZE_CLASS), max_seed_count)), 0
        while count < max_seed_count and (
            failure := find_first_failure(
                source_directory, seeds[count], max_seed_count - count, bug.soak_options
            )
        ):
            seed, kinds = failure
            count = seeds.index(seed) + 1
            if not bug.only_delays:  # Any change can delay a seed.
                kinds = [kind for kind in kinds if kind not in TIMING_KINDS]
            # A seed with a wrong answer of its own may show it as another kind after any change.
            if kinds and set(list_kinds(clean_directory, seed, bug.soak_options)) <= (
                set() if bug.only_delays else TIMING_KINDS
            ):
                return f"| {bug.name} | {count} | {', '.join(f'`{kind}`' for kind in kinds)} |"
    return f"| {bug.name} | not in {max_seed_count} | |"


@click.command()
@click.option("--seeds", "max_seed_count", type=click.IntRange(1), default=1000, show_default=True)
@click.option("--match", "name_part", default="", help="Only the bugs whose name contains this.")
@click.option("--jobs", "job_count", type=click.IntRange(1), default=os.cpu_count())
def main(max_seed_count: int, name_part: str, job_count: int) -> None:
    click.echo("| Planted bug | Seeds to find it | Found as |\n|---|---|---|")
    bugs = [bug for bug in PLANTED_BUGS if name_part in bug.name]
    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        clean_directory = shutil.copytree(SOURCE_DIRECTORY, Path(directory) / "src")
        with ThreadPoolExecutor(job_count) as executor:
            for row in executor.map(partial(search_bug, clean_directory, max_seed_count), bugs):
                click.echo(row)
                missed_count += "| not in " in row
    sys.exit(bool(missed_count))


if __name__ == "__main__":
    main()
