"""Finding the files of a scenario directory. No input file is ignored without a warning."""

import difflib
import logging
import re
from pathlib import Path
from typing import NamedTuple

from cellmesh.errors import InputError
from cellmesh.scenario.elevation_file import is_elevation_file
from cellmesh.scenario.formats.selection import (
    GPX_SUFFIX,
    NODE_LIST_SUFFIXES,
    TABLE_SUFFIXES,
    UNSUPPORTED_SHEET_SUFFIXES,
)

# File stem -> the suffixes that it may have, the usual one first.
FILE_SUFFIXES = {
    "scenario": (".toml",),
    "nodes": NODE_LIST_SUFFIXES,
    **dict.fromkeys(("links", "tracks", "messages", "events"), TABLE_SUFFIXES),
}
FILE_NAMES = {stem: stem + suffixes[0] for stem, suffixes in FILE_SUFFIXES.items()}
INPUT_SUFFIXES = (*NODE_LIST_SUFFIXES, *UNSUPPORTED_SHEET_SUFFIXES, ".tsv", ".toml")
TRACK_DIRECTORY_NAME = "tracks"
TRACK_SUFFIXES = (GPX_SUFFIX, *TABLE_SUFFIXES)
# Hidden files, the lock files of office programs, documentation and what Windows adds.
NON_INPUT_PATTERN = re.compile(r"[.~].*|readme.*|.*\.md|thumbs\.db|desktop\.ini", re.IGNORECASE)
MISSPELLING_SIMILARITY = 0.8

logger = logging.getLogger(__name__)


class ScenarioFiles(NamedTuple):
    paths: dict[str, Path]  # By a key of `FILE_SUFFIXES`.
    track_paths: list[Path]
    elevation_paths: list[Path]  # `scenario.toml` selects one, which may also be elsewhere.


def list_input_paths(directory: Path) -> list[Path]:
    return sorted(
        path for path in directory.iterdir() if not NON_INPUT_PATTERN.fullmatch(path.name)
    )


def is_scenario_file(path: Path) -> bool:
    return path.suffix.lower() in FILE_SUFFIXES.get(path.stem.lower(), ())


def list_track_paths(directory: Path) -> list[Path]:
    paths = list_input_paths(directory)
    for path in paths:
        if path.suffix.lower() not in TRACK_SUFFIXES:
            raise InputError(
                f"{path}: a track must be one of {', '.join(TRACK_SUFFIXES)}; "
                "convert it, or remove it"
            )
    return paths


def report_unknown_file(path: Path, absent_stems: list[str]) -> None:
    """Refuse a misspelling of an absent file, and warn of any other file."""
    for stem in absent_stems:
        matcher = difflib.SequenceMatcher(None, path.name.lower().partition(".")[0], stem)
        if path.suffix.lower() in INPUT_SUFFIXES and matcher.ratio() >= MISSPELLING_SIMILARITY:
            raise InputError(
                f"{path}: unknown file name; save it as {FILE_NAMES[stem]}, or remove it"
            )
    logger.warning(
        "warning: %s is ignored; a scenario consists of %s and tracks/",
        *(path, ", ".join(FILE_NAMES.values())),
    )


def find_files(directory: Path) -> ScenarioFiles:
    """Match file names in any letter case. Of two formats of one file, CSV takes precedence."""
    paths: dict[str, Path] = {}
    track_paths, elevation_paths, unknown_paths = [], [], []
    for path in sorted(list_input_paths(directory), key=lambda each: each.suffix.lower() != ".csv"):
        if path.is_dir():
            if path.name.lower() == TRACK_DIRECTORY_NAME:
                track_paths += list_track_paths(path)
            elif any(child.suffix.lower() in TRACK_SUFFIXES for child in path.glob("*")):
                logger.warning("warning: %s is ignored; track files belong in tracks/", path)
        elif path.suffix.lower() == GPX_SUFFIX:
            track_paths.append(path)
        elif is_elevation_file(path):
            elevation_paths.append(path)
        elif not is_scenario_file(path):
            unknown_paths.append(path)
        elif (selected_path := paths.setdefault(path.stem.lower(), path)) != path:
            if selected_path.name.lower() == path.name.lower():
                raise InputError(f"{path}: the name differs from {selected_path} only in case")
            logger.warning("warning: %s is ignored, because %s is read", path, selected_path.name)
    # Beside another node list, nodes.gpx holds tracks, like any other GPX file.
    gpx_lists = (
        path for path in track_paths if path.parent == directory and is_scenario_file(path)
    )
    if "nodes" not in paths and (gpx_list := next(gpx_lists, None)):
        paths["nodes"] = gpx_list
        track_paths.remove(gpx_list)
    for path in unknown_paths:
        report_unknown_file(path, [stem for stem in FILE_SUFFIXES if stem not in paths])
    if "nodes" not in paths:
        raise InputError(f"{directory}: the required file nodes.csv is missing")
    if "tracks" in paths:
        track_paths.append(paths.pop("tracks"))
    return ScenarioFiles(paths, track_paths, elevation_paths)
