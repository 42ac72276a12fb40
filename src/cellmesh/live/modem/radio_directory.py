"""`cellmesh provision`: a data directory that holds one radio of a mesh."""

import contextlib
import os
from dataclasses import replace

import msgspec

from cellmesh.client.administrator_file import (
    ADMINISTRATOR_NAME,
    AdministratorFile,
    write_administrator_file,
)
from cellmesh.client.directory import DataDirectory, Manifest
from cellmesh.errors import InputError
from cellmesh.live.keys import MeshKeys
from cellmesh.live.mesh_directory import (
    MeshRequest,
    begin_creation,
    create_mesh,
    load_mesh,
    lock_directory,
    verify_not_provisioned,
    verify_restore_complete,
    write_mesh,
)
from cellmesh.live.modem.kiss import verify_preamble
from cellmesh.node.protocols import DEFAULT_PROTOCOL
from cellmesh.node.writes import PositionWrite
from cellmesh.scenario.model import NodeKind, RadioConfig
from cellmesh.simulation.provisioning import create_radio_settings
from cellmesh.storage.files import PRIVATE_UMASK, write_private_file
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1


class ProvisionedRadio(msgspec.Struct, frozen=True):
    format_version: int
    address: int
    radio: RadioConfig
    keys: MeshKeys  # With this radio's private key only.
    site: tuple[float, float] | None  # The latitude and longitude of a node that does not move.

    def get_site_write(self) -> PositionWrite | None:
        return PositionWrite(*self.site) if self.site else None


def provision_radio(
    directory: DataDirectory, scenario_source: str | None, name: str, output: DataDirectory
) -> Manifest:
    """Write `output`. A new mesh in `directory` is created from `scenario_source`."""
    os.umask(PRIVATE_UMASK)
    request = MeshRequest(scenario_source, None, {}, None)
    is_new = not directory.manifest_path.exists()
    if is_new and scenario_source is None:
        raise InputError(f"{directory.path} holds no mesh; pass --scenario to create one")
    if output.path.resolve() == directory.path.resolve() or output.manifest_path.exists():
        raise InputError(f"--output {output.path} holds a mesh or a radio; choose a new directory")
    verify_not_provisioned(directory)
    verify_restore_complete(directory)
    mesh = create_mesh(request) if is_new else load_mesh(directory, request)
    address = mesh.manifest.get_address(name)
    if mesh.manifest.protocol != DEFAULT_PROTOCOL:
        raise InputError(
            f"a serial modem runs protocol {DEFAULT_PROTOCOL}, not {mesh.manifest.protocol}"
        )
    config, node = mesh.scenario.settings.radio, mesh.scenario.nodes[address]
    verify_preamble(config, scenario_source or directory.path / "scenario")
    site = (node.latitude, node.longitude)
    radio = ProvisionedRadio(
        FORMAT_VERSION,
        address,
        config,
        mesh.keys.select_nodes([address], mesh.administrator_key),
        site if node.kind in (NodeKind.REPEATER, NodeKind.BASE) else None,
    )
    # Each node is a share of its own, so `backup` and `restore` select this one.
    share_count = len(mesh.manifest.node_names)
    manifest = msgspec.structs.replace(
        mesh.manifest, share=address, share_count=share_count, added_radios=()
    )
    with contextlib.ExitStack() as stack:
        stack.enter_context(lock_directory(output))
        if output.get_store_directory(0).parent.exists():
            raise InputError(f"--output {output.path} holds a node's database")
        if is_new:
            is_first_claim = stack.enter_context(lock_directory(directory))
            if directory.manifest_path.exists():
                raise InputError(f"another command has just created a mesh in {directory.path}")
            begin_creation(directory, request, is_first_claim)
            write_mesh(directory, mesh)
        if not (directory.path / ADMINISTRATOR_NAME).exists():  # An earlier backup lacks it.
            write_administrator_file(directory, AdministratorFile(mesh.administrator_key))
        try:  # The manifest is last, so an interrupted command can be repeated.
            write_private_file(output.radio_path, msgspec.json.encode(radio))
            write_private_file(output.manifest_path, msgspec.json.encode(manifest))
        except OSError as error:
            raise InputError(f"cannot write to {output.path}: {error.strerror}") from error
    return manifest


def read_radio(directory: DataDirectory) -> ProvisionedRadio:
    path = directory.radio_path
    try:
        radio = decode_versioned_json(path, path.read_bytes(), ProvisionedRadio, FORMAT_VERSION)
    except FileNotFoundError as error:
        raise InputError(
            f"{directory.path} holds no provisioned radio; create one with `cellmesh provision`"
        ) from error
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"cannot read {path}: {error}") from error
    node = radio.keys.nodes.get(radio.address)
    if node is None or not node.has_key_pair():
        raise InputError(f"{path} has no valid keys of address={radio.address}")
    # The timing is this release's, as in a resumed mesh.
    network = replace(radio.keys.network, radio=create_radio_settings(radio.radio))
    return msgspec.structs.replace(radio, keys=msgspec.structs.replace(radio.keys, network=network))
