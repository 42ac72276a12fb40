"""Creating, locking and resuming a data directory."""

import contextlib
import fcntl
import os
import random
import secrets
import shutil
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from functools import reduce
from pathlib import Path

import msgspec

from cellmesh.client.administrator_file import ADMINISTRATOR_NAME, read_administrator_file
from cellmesh.client.directory import FORMAT_VERSION, AddedRadio, DataDirectory, Manifest
from cellmesh.errors import InputError
from cellmesh.live.added_radios import create_node, derive_node_keys
from cellmesh.live.keys import MeshKeys
from cellmesh.live.provisioned_values import refuse_edited_values
from cellmesh.node.protocols import DEFAULT_PROTOCOL, get_node_factory, run_trial_boot
from cellmesh.protocol.core.node_state import RECORD_FORMAT_VERSION
from cellmesh.protocol.provisioning import DutyCycleError
from cellmesh.protocol.signatures import derive_administrator_key, derive_public_key
from cellmesh.scenario.geometry import NO_FIX
from cellmesh.scenario.loading import load_scenario, load_written_scenario
from cellmesh.scenario.model import REFERENCE_SENSITIVITY_DBM, Scenario
from cellmesh.scenario.notices import log_notices
from cellmesh.scenario.writing import write_scenario
from cellmesh.simulation.provisioning import create_radio_settings, provision_scenario
from cellmesh.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    create_private_directory,
    overwrite_file,
    read_integer_line,
    sync_directory,
    write_private_file,
)
from cellmesh.storage.sqlite import DATABASE_NAME, MAX_DATABASE_PATH_SIZE_BYTES

LOCK_NAME = "launcher.lock"
KEYS_NAME = "keys.json"
SCENARIO_NAME = "scenario"
TIME_NAME = "mesh-time"
CREATION_MARKER_NAME = "creating"  # Holds the arguments of a creation until it is complete.
RESTORE_MARKER_NAME = "restoring"  # Exists while `cellmesh restore` replaces a whole mesh.
# From a restore to a directory without a manifest, until a node's roster has shown the addresses
# that were given out after the backup.
STALE_MANIFEST_MARKER_NAME = "stale-manifest"
MAX_PATH_SIZE_BYTES = MAX_DATABASE_PATH_SIZE_BYTES - len(f"/nodes/1023/{DATABASE_NAME}")


@dataclass(frozen=True, slots=True)
class MeshRequest:
    """The arguments of `cellmesh up`. None selects the stored value, or else the default."""

    scenario_source: str | None
    protocol: str | None
    options: Mapping[str, str]
    share_count: int | None


@dataclass(frozen=True, slots=True)
class StoredMesh:
    manifest: Manifest
    scenario: Scenario
    keys: MeshKeys

    @property
    def administrator_key(self) -> bytes:
        return _derive_mesh_administrator_key(self.manifest, self.keys)

    def add_radio(self, radio: AddedRadio) -> "StoredMesh":
        """Return the mesh with `radio` at the next address. Nothing is written."""
        manifest, address = self.manifest.add_radio(radio), len(self.scenario.nodes)
        node = create_node(manifest.added_radios[-1])
        node_keys = derive_node_keys(self.administrator_key, address, node)
        return StoredMesh(
            manifest,
            self.scenario.replace_nodes((*self.scenario.nodes, node)),
            MeshKeys(self.keys.network, self.keys.nodes | {address: node_keys}),
        )


class TimeCheckpoint:
    """The mesh time before which the scenario has been played.

    It is overwritten in place, within one sector, so a power loss leaves an old or a new value.
    """

    def __init__(self, directory: DataDirectory) -> None:
        self._path = directory.path / TIME_NAME

    @staticmethod
    def encode_time(time_us: int) -> bytes:
        return b"%020d\n" % time_us

    def read_time_us(self) -> int:
        try:
            return read_integer_line(self._path)
        except (OSError, ValueError) as error:
            raise InputError(f"cannot read {self._path}: {error}") from error

    def write_time_us(self, time_us: int) -> None:
        try:
            overwrite_file(self._path, self.encode_time(time_us))
        except OSError as error:
            raise InputError(f"cannot write {self._path}: {error.strerror}") from error


@contextlib.contextmanager
def lock_directory(directory: DataDirectory) -> Iterator[bool]:
    """Claim a new, empty or earlier data directory, and yield whether this is its first claim.

    The lock ends with this process.
    """
    path_size_bytes = len(os.fsencode(os.path.realpath(directory.path)))
    if path_size_bytes > MAX_PATH_SIZE_BYTES:
        raise InputError(
            f"the path of --data-directory has {path_size_bytes} bytes with its links resolved; "
            f"SQLite limits it to {MAX_PATH_SIZE_BYTES}"
        )
    lock_path = directory.path / LOCK_NAME
    with contextlib.ExitStack() as stack:
        try:
            create_private_directory(directory.path)
            is_claimed = lock_path.exists() or directory.manifest_path.exists()
            if not is_claimed and any(directory.path.iterdir()):
                raise InputError(f"{directory.path} is not empty and holds no mesh")
            directory.path.chmod(PRIVATE_DIRECTORY_MODE)
            lock_file = stack.enter_context(lock_path.open("a+"))
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError as error:
                raise InputError(
                    f"{directory.path} is in use by another cellmesh process "
                    f"(pid {lock_path.read_text().strip() or 'unknown'})"
                ) from error
            lock_file.truncate(0)
            print(os.getpid(), file=lock_file, flush=True)
            create_private_directory(directory.socket_directory)
        except OSError as error:
            raise InputError(f"cannot use {directory.path}: {error.strerror}") from error
        yield not is_claimed


def verify_restore_complete(directory: DataDirectory) -> None:
    if (directory.path / RESTORE_MARKER_NAME).exists():
        raise InputError(
            f"the restore of {directory.path} did not complete; run `cellmesh restore` again"
        )


def verify_not_provisioned(directory: DataDirectory) -> None:
    if directory.radio_path.exists():
        raise InputError(f"{directory.path} holds one provisioned radio; use `cellmesh node`")


def begin_creation(directory: DataDirectory, request: MeshRequest, is_first_claim: bool) -> None:
    """Refuse to complete another command's interrupted creation with the default scenario."""
    if directory.get_store_directory(0).parent.exists():
        raise InputError(f"{directory.manifest_path} is missing, but node databases exist")
    marker_path = directory.path / CREATION_MARKER_NAME
    arguments = ascii(request).encode()
    try:
        is_repeated = marker_path.exists() and marker_path.read_bytes() == arguments
        if not (is_first_claim or is_repeated or request.scenario_source):
            raise InputError(
                f"the creation of a mesh in {directory.path} did not complete; "
                "run `cellmesh up` with its SCENARIO and options again"
            )
        write_private_file(marker_path, arguments)
    except OSError as error:
        raise InputError(f"cannot write to {directory.path}: {error.strerror}") from error


def create_mesh(request: MeshRequest) -> StoredMesh:
    """Validate `request` and draw the keys. Nothing is written."""
    scenario = load_scenario(request.scenario_source)
    manifest = Manifest(
        format_version=FORMAT_VERSION,
        mesh_id=secrets.token_hex(16),
        scenario=scenario.name,
        protocol=request.protocol or DEFAULT_PROTOCOL,
        options=dict(request.options),
        share=0,
        share_count=request.share_count or 1,
        node_names=tuple(node.name for node in scenario.nodes),
        first_record_format=RECORD_FORMAT_VERSION,
    )
    if manifest.share_count > len(scenario.nodes):
        raise InputError(
            f"--machines {manifest.share_count} exceeds node_count={len(scenario.nodes)}"
        )
    keys = MeshKeys.from_provisionings(provision_scenario(scenario, random.SystemRandom()))
    return _validate_options(StoredMesh(manifest, scenario, keys))


def write_mesh(directory: DataDirectory, mesh: StoredMesh) -> None:
    """The manifest is written last, so an interrupted creation starts again."""
    scenario_directory = directory.path / SCENARIO_NAME
    shutil.rmtree(scenario_directory, ignore_errors=True)
    write_scenario(mesh.scenario, scenario_directory)
    try:
        sync_directory(scenario_directory)
        write_private_file(directory.path / KEYS_NAME, msgspec.json.encode(mesh.keys))
        write_private_file(directory.path / TIME_NAME, TimeCheckpoint.encode_time(0))
        write_private_file(directory.manifest_path, msgspec.json.encode(mesh.manifest))
        (directory.path / CREATION_MARKER_NAME).unlink(missing_ok=True)
    except OSError as error:
        raise InputError(f"cannot write to {directory.path}: {error.strerror}") from error


def store_added_radios(directory: DataDirectory, manifest: Manifest) -> None:
    """The options of `manifest` may be those of one launch, so the stored ones are kept."""
    manifest = msgspec.structs.replace(manifest, options=directory.read_manifest().options)
    try:
        write_private_file(directory.manifest_path, msgspec.json.encode(manifest))
    except OSError as error:
        raise InputError(f"cannot write {directory.manifest_path}: {error.strerror}") from error


def load_mesh(directory: DataDirectory, request: MeshRequest) -> StoredMesh:
    """Refuse a request for a different mesh. Its options override the stored ones."""
    manifest = directory.read_manifest()
    if manifest.share != 0:
        raise InputError(f"{directory.path} holds share {manifest.share}; use `cellmesh host`")
    for flag, requested, stored in (
        ("--protocol", request.protocol, manifest.protocol),
        ("--machines", request.share_count, manifest.share_count),
    ):
        if requested not in (None, stored):
            raise InputError(f"{directory.path} was created with {flag} {stored}, not {requested}")
    scenario = _load_stored_scenario(directory, manifest)
    source = request.scenario_source
    if source is not None and not _is_same_scenario(scenario, load_scenario(source)):
        raise InputError(
            f"{directory.path} holds a scenario that differs from {source}; "
            "omit the scenario to resume, or choose another --data-directory"
        )
    added_radios, options = manifest.added_radios, {**manifest.options, **request.options}
    manifest = msgspec.structs.replace(manifest.remove_added_radios(), options=options)
    keys = _read_keys(directory.path / KEYS_NAME, manifest)
    refuse_edited_values(directory.path / SCENARIO_NAME, scenario, keys)
    if source is None:
        log_notices(scenario)
    # An earlier release stored neither `max_duty_cycle` nor the administrator's public key.
    mesh = StoredMesh(manifest, scenario, keys)
    network = replace(
        keys.network,
        radio=create_radio_settings(scenario.settings.radio),
        administrator_public_key=derive_public_key(mesh.administrator_key),
    )
    mesh = replace(mesh, keys=MeshKeys(network, keys.nodes))
    try:
        return _validate_options(reduce(StoredMesh.add_radio, added_radios, mesh))
    except InputError as error:
        if not isinstance(error.__cause__, DutyCycleError):
            raise
        raise InputError(
            f"{directory.path / SCENARIO_NAME / 'scenario.toml'}: {error}. "
            "Edit that file and resume without a SCENARIO; the stored data is unchanged"
        ) from error


def verify_mesh_files(directory: DataDirectory) -> bytes:
    """Raise `InputError` for a damaged file without which the launcher cannot resume.

    Return the administrator's key.
    """
    manifest = directory.read_manifest()
    TimeCheckpoint(directory).read_time_us()
    _load_stored_scenario(directory, manifest)
    keys = _read_keys(directory.path / KEYS_NAME, manifest)
    return _derive_mesh_administrator_key(manifest, keys)


def verify_administrator_file(directory: DataDirectory, public_key: bytes) -> None:
    """Raise `InputError` if the file exists, and is unreadable or has another key."""
    path = directory.path / ADMINISTRATOR_NAME
    if path.exists() and derive_public_key(read_administrator_file(directory).key) != public_key:
        raise InputError(
            f"{path} is damaged: its key is not that of this mesh; "
            "`cellmesh up` writes it into its own data directory if it is missing"
        )


def _load_stored_scenario(directory: DataDirectory, manifest: Manifest) -> Scenario:
    scenario = load_written_scenario(directory.path / SCENARIO_NAME)
    names = manifest.node_names[: manifest.scenario_node_count]
    if tuple(node.name for node in scenario.nodes) != names:
        raise InputError(
            f"the nodes in {directory.path / SCENARIO_NAME} were edited; restore the names and "
            f"their order as in {directory.manifest_path}, and use `cellmesh roster`"
        )
    return replace(scenario, name=manifest.scenario)


def _is_same_scenario(stored: Scenario, requested: Scenario) -> bool:
    requested = replace(requested, name=stored.name)
    nodes = tuple(  # dd29bf4 stored waypoints at 0,0, which `requested` has skipped.
        replace(node, track=tuple(point for point in node.track if point[1:] != NO_FIX))
        for node in stored.nodes
    )
    stored = replace(stored, nodes=nodes)
    radio = requested.settings.radio
    if requested != stored and radio.sensitivity_dbm == radio.derive_defaults()["sensitivity_dbm"]:
        # Earlier releases stored this default for every modem setting.
        radio = replace(radio, sensitivity_dbm=REFERENCE_SENSITIVITY_DBM)
        requested = replace(requested, settings=replace(requested.settings, radio=radio))
    return requested == stored


def _read_keys(path: Path, manifest: Manifest) -> MeshKeys:
    """The administrator's public key is a checksum of the network key. 0.3.0 did not store it."""
    try:
        keys = msgspec.json.decode(path.read_bytes(), type=MeshKeys)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read {path}: {error}") from error
    for address in range(manifest.scenario_node_count):
        node = keys.nodes.get(address)
        if node is None or not node.has_key_pair():
            raise InputError(f"{path} has no valid keys of {manifest.node_names[address]!r}")
    public_key = derive_public_key(_derive_mesh_administrator_key(manifest, keys))
    if keys.network.administrator_public_key not in (b"", public_key):
        raise InputError(
            f"{path} is damaged: its network key does not match its administrator_public_key"
        )
    return keys


def _derive_mesh_administrator_key(manifest: Manifest, keys: MeshKeys) -> bytes:
    private_keys = (keys.nodes[each].private_key for each in range(manifest.scenario_node_count))
    return derive_administrator_key(keys.network.key, private_keys)


def _validate_options(mesh: StoredMesh) -> StoredMesh:
    protocol, options = mesh.manifest.protocol, mesh.manifest.options
    run_trial_boot(protocol, get_node_factory(protocol), mesh.keys.get_provisioning(0), options)
    return mesh
