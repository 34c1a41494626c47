"""The change feed."""

import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, Literal

from ._connection import Argument
from ._nodes import FAILOVER_REASONS, SLOW_ATTEMPT_TIMEOUT, NodeSet
from ._types import Error

RETRY_REASONS = FAILOVER_REASONS | {"OVERLOADED"}
RETRY_DELAY = 0.25


@dataclass(frozen=True)
class PreviousValue:
    """The state of a key just before a change. `value` is None if the key was absent."""

    value: bytes | None
    version: int
    expire_time_microseconds: int


@dataclass(frozen=True)
class Change:
    """A put of `value`, a delete, or a delete of the keys from `key` up to but excluding `end`."""

    kind: Literal["PUT", "DELETE", "DELETE_RANGE"]
    key: bytes
    value: bytes
    end: bytes
    expire_time_microseconds: int
    previous: PreviousValue | None = None
    """None unless it was requested and is known."""


@dataclass(frozen=True)
class Event:
    """A committed transaction. Without changes it is a progress mark: everything through `version` has arrived."""

    version: int
    transaction_id: str
    """Empty for the deletes of expired keys."""
    commit_time_microseconds: int
    changes: list[Change]
    label: str = ""


def decode_change(reply: Any) -> Change:
    kind, key, operand, expire_time = reply[:4]
    value, end = (b"", operand) if kind == b"DELETE_RANGE" else (operand, b"")
    return Change(kind.decode(), key, value, end, expire_time, PreviousValue(*reply[4][:3]) if len(reply) > 4 else None)


def decode_event(reply: Any) -> Event:
    version, transaction_id, commit_time, changes = reply[:4]
    label = reply[4].decode() if len(reply) > 4 else ""
    return Event(version, transaction_id.decode(), commit_time, list(map(decode_change, changes)), label)


def poll_events(nodes: NodeSet, range_options: list[Argument], after_version: int | None) -> Iterator[Event]:
    """Yields events for ever. It closes the connections of `nodes` when it ends."""
    try:
        while True:
            cursor: list[Argument] = [] if after_version is None else ["AFTER", after_version]
            try:
                reply = nodes.call(["SEQKV.WATCH", *range_options, *cursor], min_attempt_timeout=SLOW_ATTEMPT_TIMEOUT)
            except Error as error:
                if error.reason not in RETRY_REASONS:
                    raise
                time.sleep(RETRY_DELAY)
                continue
            for event in map(decode_event, reply):
                after_version = event.version
                yield event
    finally:
        for node in nodes.nodes:
            node.close_idle_connections()


def prepend_mark(mark: Event, events: Iterator[Event]) -> Iterator[Event]:
    """Unlike `itertools.chain`, this is a generator, which the caller can close."""
    yield mark
    yield from events


def start_watch(nodes: NodeSet, range_options: list[Argument], after_version: int | None) -> Iterator[Event]:
    """Is like `poll_events`, but without `after_version` it gets the current version before it returns."""
    events = poll_events(nodes, range_options, after_version)
    return prepend_mark(next(events), events) if after_version is None else events
