"""The sentences about a run that the printed table, the report and the comparison share."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from cellmesh.analysis.metrics.percentiles import Figures
from cellmesh.analysis.report.formatting import format_count, format_duration, format_share
from cellmesh.analysis.verdicts import Outcome
from cellmesh.scenario.model import Scenario

MAX_NAMED_NODE_COUNT = 5


def join_first_texts(texts: Sequence[str], max_count: int = MAX_NAMED_NODE_COUNT) -> str:
    omitted_count = len(texts) - max_count
    suffix = f" and {omitted_count:,} more" if omitted_count > 0 else ""
    return ", ".join(texts[:max_count]) + suffix


def _describe_cut_off_nodes(cut_off_s: Mapping[str, float]) -> str:
    texts = [f"{name} for {format_duration(duration_s)}" for name, duration_s in cut_off_s.items()]
    return join_first_texts(texts) or "no node"


def describe_removal(names: Sequence[str], message_count: int) -> str:
    suffix = f", with {format_count(message_count, 'message')} from or to them"
    return join_first_texts(names) + (suffix if message_count else "")


def describe_removed_nodes(scenario: Scenario) -> str:
    """Return the suffix of a title, which is empty without `--without`."""
    return f", without {join_first_texts(scenario.removed_nodes)}" if scenario.removed_nodes else ""


def _describe_critical_repeater(repeater: Figures | None) -> str:
    if repeater is None:
        return "none (losing one repeater cuts off no radio)"
    if not repeater["max_cut_off_count"]:
        return f"{repeater['name']} (the only repeater of some radios; losing it cuts off none)"
    radios = format_count(repeater["max_cut_off_count"], "radio")
    return f"{repeater['name']} (losing it cuts off up to {radios})"


def list_topology_rows(summary: Figures) -> list[tuple[str, str]]:
    """Return (label, text) for who was cut off, what was removed and the critical repeater."""
    rows = [
        ("Cut off", _describe_cut_off_nodes(summary["cut_off_s"])),
        ("Removed", describe_removal(summary["removed_nodes"], summary["removed_message_count"])),
        ("Most needed repeater", _describe_critical_repeater(summary["critical_repeater"])),
    ]
    return [(label, text) for label, text in rows if text]


def describe_outcomes(outcomes: Iterable[str], intended_delivery_ratio: float) -> str:
    """The promises bind only nodes in contact, so all may hold in a mesh that does not work."""
    counts = Counter(outcomes)
    order = (Outcome.BROKEN, Outcome.MISSED, Outcome.UNTESTED, Outcome.KEPT)
    tally = ", ".join(f"{counts[each]} {each}" for each in order if counts[each])
    if intended_delivery_ratio < 1:
        return (
            f"Only {format_share(intended_delivery_ratio)} of the deliveries were made. "
            f"Promises, which cover only nodes in contact: {tally}."
        )
    return "Every promise was kept." if counts.keys() == {Outcome.KEPT} else f"Promises: {tally}."
