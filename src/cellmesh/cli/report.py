"""`cellmesh report`: write a run's results as one offline HTML page."""

from pathlib import Path

import click

from cellmesh.errors import InputError

DEFAULT_FILE_NAME = "report.html"
HEAD_SIZE_BYTES = 1024  # A report's generator tag lies within these.


def _is_replaceable(path: Path, generator_tag: str) -> bool:
    if not path.is_file():
        return True
    with path.open("rb") as file:
        head = file.read(HEAD_SIZE_BYTES)
    return not head or generator_tag.encode() in head


@click.command("report")
@click.argument("output_directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option(
    "--output",
    "report_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help=f"The file to write.  [default: OUTPUT_DIRECTORY/{DEFAULT_FILE_NAME}]",
)
def report_command(output_directory: Path, report_path: Path | None) -> None:
    """Write a finished run's results as one offline HTML page.

    An earlier report is replaced; any other existing file is not.
    """
    from cellmesh.analysis.report.page import GENERATOR_TAG, render_report
    from cellmesh.analysis.report.results import load_results

    report_path = report_path or output_directory / DEFAULT_FILE_NAME
    page = render_report(load_results(output_directory))
    try:
        if not _is_replaceable(report_path, GENERATOR_TAG):
            raise InputError(f"{report_path} exists and is not a report; choose another --output")
        report_path.write_text(page, encoding="utf-8", errors="replace")
    except OSError as error:
        raise InputError(f"cannot write {report_path}: {error.strerror}") from error
    click.echo(f"Wrote {report_path}")
