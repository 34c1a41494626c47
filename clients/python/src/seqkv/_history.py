"""Past changes and rows, from the archive."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from ._connection import Argument
from ._nodes import NodeSet
from ._types import Item
from ._watch import Event, decode_event


@dataclass(frozen=True)
class HistoryEntry:
    """A transaction with its changes in the requested range, and what it wrote or deleted outside that.

    A range delete follows a delete of each key that it removed, and has no `previous` if those are incomplete.
    """

    event: Event
    other_keys: list[bytes]
    other_ranges: list[tuple[bytes, bytes]]


@dataclass(frozen=True)
class HistoryPage:
    """One page of a history. It may be short or empty although another follows."""

    entries: list[HistoryEntry]
    continue_version: int
    """Selects the next page. It is 0 after the last."""
    start_version: int
    """The archive has the commits after this version through `end_version`."""
    start_time_microseconds: int
    end_version: int
    end_time_microseconds: int
    first_missing_version: int
    """Unless it is 0, the archive has lost this through `last_missing_version`, between this page and the next."""
    last_missing_version: int


def decode_entry(reply: Any) -> HistoryEntry:
    return HistoryEntry(decode_event(reply), reply[5], [(start, end) for start, end in reply[6]])


def read_history_page(nodes: NodeSet, options: list[Argument]) -> HistoryPage:
    reply = nodes.call_archive(["SEQKV.HISTORY", *options])
    return HistoryPage(list(map(decode_entry, reply[0])), *reply[1:8])


def scan_past_rows(nodes: NodeSet, options: list[Argument]) -> Iterator[Item]:
    continue_key: bytes | None = b""
    while continue_key is not None:
        command: list[Argument] = ["SEQKV.SCANASOF", *options, "CONTINUE", continue_key]
        rows, continue_key = nodes.call_archive(command)[1:3]
        yield from (Item(*row[:4]) for row in rows)
