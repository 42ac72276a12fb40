"""The output directory and the failure exit statuses of the commands that simulate."""

import contextlib
import os
import signal
import sys
import traceback
from collections.abc import Iterator
from pathlib import Path

import click

from cellmesh.cli.terminal import escape_text
from cellmesh.errors import InputError

FAILED_RUN_EXIT_STATUS = 3
INTERRUPTED_EXIT_STATUS = 130

output_option = click.option(
    "--output",
    "output_directory",
    type=click.Path(path_type=Path),
    help="A new or empty directory.  [default: a new one under out/]",
)


@contextlib.contextmanager
def select_output_directory(output_directory: Path | None, default_name: str) -> Iterator[Path]:
    """Yield `output_directory`, or else a new one that is removed if it stays empty."""
    from cellmesh.simulation.output import create_default_output_directory

    directory = output_directory or create_default_output_directory(default_name)
    try:
        yield directory
    finally:
        if output_directory is None:
            with contextlib.suppress(OSError):
                directory.rmdir()


@contextlib.contextmanager
def exit_on_run_failure() -> Iterator[None]:
    """Turn a failure, Ctrl-C or SIGTERM into a message and an exit status.

    It decorates each command whose status 1 means a broken promise, so that no failure gives 1.
    """
    previous_handler = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        yield
    except (InputError, click.ClickException, click.exceptions.Exit):
        raise
    except Exception as error:
        from cellmesh.analysis.parallel import WorkerExitError
        from cellmesh.simulation.scheduler import SimulationError

        if isinstance(error, SimulationError | WorkerExitError | OSError):
            _print_failure(f"error: {error}", error)
        else:
            print_error(traceback.format_exc().rstrip())
        raise SystemExit(FAILED_RUN_EXIT_STATUS) from error
    except KeyboardInterrupt as error:
        _print_failure("Interrupted.", error)
        raise SystemExit(INTERRUPTED_EXIT_STATUS) from error
    finally:
        signal.signal(signal.SIGTERM, previous_handler)


def print_error(text: str) -> None:
    """Print before an exit. An unwritable stream would change the exit status to 1 or 120."""
    with contextlib.suppress(OSError):
        click.echo(text, err=True)
    for stream in filter(None, (sys.stdout, sys.stderr)):
        try:
            stream.flush()
        except OSError:
            os.dup2(os.open(os.devnull, os.O_WRONLY), stream.fileno())


def _print_failure(message: str, error: BaseException) -> None:
    if error.__cause__ is not None and not isinstance(error.__cause__, OSError):
        print_error("".join(traceback.format_exception(error.__cause__)).rstrip())
    for line in (*message.split("\n"), *getattr(error, "__notes__", ())):
        print_error(escape_text(line))
