"""The blocking entry points of `cellmesh up` and of a live `cellmesh host`."""

import asyncio
import contextlib
import logging
import os
import signal
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from cellmesh.client.administrator_file import (
    ADMINISTRATOR_NAME,
    AdministratorFile,
    write_administrator_file,
)
from cellmesh.client.directory import DataDirectory
from cellmesh.client.model import MeshStatus
from cellmesh.errors import InputError
from cellmesh.live.api_server import MAX_CONNECTION_COUNT
from cellmesh.live.launcher import Launcher
from cellmesh.live.log_handler import NonBlockingHandler
from cellmesh.live.mesh_directory import (
    SCENARIO_NAME,
    MeshRequest,
    begin_creation,
    create_mesh,
    load_mesh,
    lock_directory,
    verify_not_provisioned,
    verify_restore_complete,
    write_mesh,
)
from cellmesh.live.modem.emulator_agent import resolve_modem_nodes
from cellmesh.live.remote_agent import RemoteAgent
from cellmesh.live.remote_listener import MAX_HANDSHAKE_COUNT
from cellmesh.simulation.forking import raise_open_file_limit
from cellmesh.simulation.transport import Address, open_listener, read_token
from cellmesh.storage.files import PRIVATE_UMASK


def run_mesh(
    directory: DataDirectory,
    request: MeshRequest,
    speed: float,
    listen_address: Address | None,
    report_ready: Callable[[MeshStatus, Address | None], None],
    modem_names: Sequence[str] = (),
) -> None:
    """Run until SIGINT, SIGTERM or SIGHUP. `report_ready` gets the address that is listened on."""
    configure_process()
    verify_not_provisioned(directory)
    new_mesh = None if directory.manifest_path.exists() else create_mesh(request)
    if new_mesh:  # Before anything is written.
        resolve_modem_nodes(new_mesh, modem_names, speed, request.scenario_source)
    share_count = (new_mesh.manifest if new_mesh else directory.read_manifest()).share_count
    if (share_count > 1) != (listen_address is not None):
        raise InputError(
            f"--listen is required with --machines 2 or more, and only then; this mesh has "
            f"--machines {share_count}"
        )
    token = read_token() if listen_address else ""
    raise_open_file_limit(MAX_CONNECTION_COUNT + MAX_HANDSHAKE_COUNT + share_count)
    with lock_directory(directory) as is_first_claim, contextlib.ExitStack() as stack:
        verify_restore_complete(directory)
        if not directory.manifest_path.exists():
            begin_creation(directory, request, is_first_claim)
        remote_access = bound_address = None
        if listen_address:
            listener = stack.enter_context(open_listener(listen_address))
            remote_access, bound_address = (listener, token), Address(*listener.getsockname()[:2])
        if new_mesh and not directory.manifest_path.exists():
            write_mesh(directory, new_mesh)
            mesh = new_mesh
        else:
            mesh = load_mesh(directory, request)
        if not (directory.path / ADMINISTRATOR_NAME).exists():
            with contextlib.suppress(InputError):  # A full disk delays only roster changes.
                write_administrator_file(directory, AdministratorFile(mesh.administrator_key))
        modem_nodes = resolve_modem_nodes(mesh, modem_names, speed, directory.path / SCENARIO_NAME)
        launcher = Launcher(directory, mesh, speed, modem_nodes)
        run_until_signal(
            launcher.run(remote_access, lambda status: report_ready(status, bound_address)),
            launcher.request_stop,
        )


def host_share(directory: DataDirectory, share: int, address: Address, token: str) -> None:
    """Run until the launcher stops the mesh, or until SIGINT, SIGTERM or SIGHUP."""
    configure_process()
    verify_not_provisioned(directory)
    with lock_directory(directory):
        verify_restore_complete(directory)
        run_until_signal(RemoteAgent(directory, share).run(address, token))


def configure_process() -> None:
    os.umask(PRIVATE_UMASK)
    logging.basicConfig(
        format="%(asctime)s %(message)s",
        datefmt="%H:%M:%S",
        level=logging.INFO,
        handlers=[NonBlockingHandler()],
    )


def run_until_signal(
    main: Coroutine[None, None, None], request_stop: Callable[[], None] = lambda: None
) -> None:
    """A signal calls `request_stop` and cancels `main`.

    An exception in a callback cancels `main` too, and is raised.
    """
    errors: list[BaseException] = []

    async def run_main() -> None:
        loop = asyncio.get_running_loop()
        task = asyncio.create_task(main)
        is_cancelled = False  # `task.cancelling()` also counts an expiring `asyncio.timeout`.

        def cancel_once() -> None:
            nonlocal is_cancelled
            if not is_cancelled:
                is_cancelled = True
                task.cancel()

        def handle_signal() -> None:
            request_stop()
            cancel_once()

        def handle_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
            errors.append(context.get("exception") or RuntimeError(context["message"]))
            cancel_once()

        loop.set_exception_handler(handle_exception)
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            if signal_number == signal.SIGINT or signal.getsignal(signal_number) != signal.SIG_IGN:
                loop.add_signal_handler(signal_number, handle_signal)  # nohup ignores SIGHUP.
        try:
            with contextlib.suppress(asyncio.CancelledError):
                await task
        except* InputError as group:
            errors.extend(group.exceptions)

    asyncio.run(run_main())
    if errors:
        raise errors[0]
