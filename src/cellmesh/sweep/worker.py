"""The program of a worker process. It runs one task at a time, on its main thread."""

import contextlib
import functools
import os
import pickle
import shutil
import socket
import sys
import threading
import traceback
from multiprocessing.connection import Connection

from cellmesh.errors import InputError
from cellmesh.sweep.tasks import Reply, Request, Status, describe_program_version, encode_value

_get_program_version = functools.cache(describe_program_version)


def handle_request(request: Request) -> Reply:
    try:
        if (program_version := _get_program_version(request.protocol)) != request.program_version:
            return Reply(
                Status.OTHER_VERSION,
                f"a worker on {socket.gethostname()} runs {program_version}, "
                f"but this command runs {request.program_version}",
            )
        task = pickle.loads(request.pickled_task)
        return Reply(Status.COMPLETED, encoded_result=encode_value(task.function(*task.arguments)))
    except InputError as error:
        return Reply(Status.REFUSED, str(error))
    except Exception:
        return Reply(Status.FAILED, traceback.format_exc().rstrip())


def serve_requests(connection: Connection, idle_timeout_s: float | None, directory: str) -> None:
    """`directory` holds this process's temporary files."""

    def exit_process() -> None:
        shutil.rmtree(directory, ignore_errors=True)
        os._exit(0)

    def exit_with_parent() -> None:
        os.read(sys.stdin.fileno(), 1)  # The parent holds the other end, and never writes.
        exit_process()

    threading.Thread(target=exit_with_parent, daemon=True).start()
    with contextlib.suppress(EOFError, ConnectionError):
        while connection.poll(idle_timeout_s):
            connection.send(handle_request(connection.recv()))
    exit_process()


if __name__ == "__main__":
    serve_requests(Connection(int(sys.argv[1])), float(sys.argv[2]) or None, os.environ["TMPDIR"])
