"""The output directory and the failure exit statuses of the commands that simulate."""

import contextlib
import signal
import traceback
from collections.abc import Iterator
from concurrent.futures import BrokenExecutor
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

        if isinstance(error, SimulationError | WorkerExitError | BrokenExecutor | OSError):
            _print_failure(f"error: {error}", error)
        else:
            traceback.print_exc()
        raise SystemExit(FAILED_RUN_EXIT_STATUS) from error
    except KeyboardInterrupt as error:
        _print_failure("Interrupted.", error)
        raise SystemExit(INTERRUPTED_EXIT_STATUS) from error
    finally:
        signal.signal(signal.SIGTERM, previous_handler)


def _print_failure(message: str, error: BaseException) -> None:
    if error.__cause__ is not None and not isinstance(error.__cause__, OSError):
        traceback.print_exception(error.__cause__)
    for line in (*message.split("\n"), *getattr(error, "__notes__", ())):
        click.echo(escape_text(line), err=True)
