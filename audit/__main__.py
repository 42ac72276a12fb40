"""`python -m audit`: record an audit of a live mesh, or check an existing record."""

import sys
import tempfile
from pathlib import Path

import click

from audit.checks.index import RecordIndex
from audit.driver import RECORD_NAME, record_audit
from audit.record import read_events
from audit.report import report_record


@click.command()
@click.argument("scenario", default="crew")
@click.option("--seed", default=1, help="Of the load and the faults. A live run is not repeatable.")
@click.option("--speed", type=click.FloatRange(0, min_open=True), help="As for `cellmesh up`.")
@click.option(
    "--check",
    "directory",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="Check the record in this directory instead of running a mesh.",
)
def audit_command(scenario: str, seed: int, speed: float | None, directory: Path | None) -> None:
    """Run SCENARIO live under load and faults, and check what its clients saw."""
    if directory is None:
        Path("out").mkdir(exist_ok=True)
        directory = Path(tempfile.mkdtemp(prefix="audit-", dir="out"))
        print(f"Recording in {directory}", flush=True)
        record_audit(scenario, directory, seed, speed)
    index = RecordIndex(read_events(directory / RECORD_NAME))
    sys.exit(report_record(index, directory / "findings.txt"))


if __name__ == "__main__":
    audit_command()
