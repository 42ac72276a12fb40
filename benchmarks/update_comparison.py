"""Measure the figures and charts of docs/comparison.md, and write them into it.

The comparison and the capacity search run at the same time, and share the jobs.
"""

import platform
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import click

from cellmesh.cli.experiment import CHART_FILE_NAME, TABLE_FILE_NAME
from cellmesh.simulation.output import create_default_output_directory

DOCS_DIRECTORY = Path(__file__).parent.parent / "docs"
MAX_COMPARISON_JOB_COUNT = 4
RADIO_COUNTS = "10,20,32,40,50,64,100,128,160,200,256,320,400,500,640"
# The winners among all variants, which journal/flooding-baselines.md lists.
MILLBROOK_VARIANTS = "texts-5-routers 300s-1-hop-5-routers 120s-1-hop-7-routers"


def replace_section(name, command, directory, provenance):
    """Replace the chart `name`, and the text between the comments that have that name."""
    (DOCS_DIRECTORY / "images").mkdir(exist_ok=True)
    shutil.copy(directory / CHART_FILE_NAME, DOCS_DIRECTORY / "images" / f"{name}.png")
    table = (directory / TABLE_FILE_NAME).read_text()
    section = f"```console\n$ cellmesh {command}\n{table}```\n\n{provenance}\n"
    path = DOCS_DIRECTORY / "comparison.md"
    pattern = f"(?s)(?<=<!-- {name} -->\n).*(?=<!-- /{name} -->)"
    path.write_text(re.sub(pattern, lambda match: section, path.read_text()))


@click.command(help=__doc__)
@click.option("--jobs", "job_count", type=click.IntRange(min=2), default=12, show_default=True)
@click.option("--seeds", default="1", show_default=True, help="For the capacity search.")
@click.option("--duration", "duration_s", default=2700, show_default=True, help="Likewise.")
@click.option("--radios", "radio_counts", default=RADIO_COUNTS, show_default=True, help="Likewise.")
def main(job_count, seeds, duration_s, radio_counts):
    comparison_job_count = min(MAX_COMPARISON_JOB_COUNT, job_count // 2)
    commit = subprocess.check_output(["git", "rev-parse", "--short", "HEAD"], text=True).strip()
    variant_options = " ".join(f"--variant {name}" for name in MILLBROOK_VARIANTS.split())
    commands = {
        "comparison": f"compare millbrook {variant_options} --jobs {comparison_job_count}",
        "capacity": (
            f"capacity --radios {radio_counts} --seeds {seeds} --duration {duration_s} "
            f"--jobs {job_count - comparison_job_count}"
        ),
    }
    directory = create_default_output_directory("comparison")
    started_at = time.time()
    processes = {
        name: subprocess.Popen(
            [sys.executable, "-m", "cellmesh", *command.split(), "--output", directory / name]
        )
        for name, command in commands.items()
    }
    for name, process in processes.items():
        process.wait()
        table_path = directory / name / TABLE_FILE_NAME
        if table_path.exists():  # Also after a broken promise, which the table names.
            provenance = (
                f"Measured on commit `{commit}` in {table_path.stat().st_mtime - started_at:.0f} s "
                f"({platform.machine()}, Python {platform.python_version()})."
            )
            replace_section(name, commands[name], directory / name, provenance)
    sys.exit(max(abs(process.returncode) for process in processes.values()))


if __name__ == "__main__":
    main()
