"""Gone reports while every frame is lost. Node 0 is the owner, and node 1 the reader."""

from dataclasses import replace

import pytest

from cellmesh.analysis.history.recorder import ChannelRecorder, create_part_sink
from cellmesh.scenario.model import ChannelConfig, to_microseconds


def list_kinds(history, losses, gone_s):
    """`losses` maps a time to the `loss_probability` from then on."""
    history.show(1, 2, history.write(0, 1, "here"))
    history.add_frame(500, 0, [1])
    history.record(1, gone_s, "owner_gone", 0)
    recorder = ChannelRecorder(create_part_sink(history.output_directory, None))
    for time_s, probability in losses.items():
        recorder.record_action(to_microseconds(time_s), "loss", (), str(probability))
    recorder.flush()
    return [violation.kind for violation in history.check().violations]


@pytest.mark.parametrize(
    ("losses", "gone_s", "expected"),
    [
        ({500: 1}, 1400, []),
        ({500: 0.999}, 1400, ["false_gone"]),
        ({500: 1}, 1370, ["false_gone"]),  # The reader accepted a frame 14.5 minutes before.
        ({1010: 1}, 1400, ["false_gone"]),  # Connected for 8 of the last 14.5 minutes.
        ({500: 1, 900: 0.05}, 1400, ["false_gone"]),  # Connected again for 8 minutes.
        ({500: 1}, 1431, ["late_gone"]),
    ],
)
def test_only_total_loss_disconnects(history, losses, gone_s, expected):
    assert list_kinds(history, losses, gone_s) == expected


def test_total_loss_of_the_settings_disconnects(history):
    settings = replace(history.scenario.settings, channel=ChannelConfig(loss_probability=1))
    history.scenario = replace(history.scenario, settings=settings)
    assert list_kinds(history, {}, 1400) == []
