"""The files of earlier releases, from the repository's history."""

import subprocess
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
RELEASE_COMMITS = ("dd29bf4", "5bce3e4", "f06650b", "8eba59e")


def clone_repository(directory, commit="HEAD"):
    subprocess.run(["git", "clone", "-q", REPOSITORY_DIRECTORY, directory], check=True)
    subprocess.run(["git", "checkout", "-q", commit], cwd=directory, check=True)
    return directory
