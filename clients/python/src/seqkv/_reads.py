"""The commands and replies of reads."""

import itertools
from collections.abc import Iterable
from typing import Any

from ._connection import Argument, encode_argument
from ._types import Item, Page


def encode_keys(keys: Iterable[bytes | str]) -> list[bytes]:
    if isinstance(keys, str | bytes):
        raise TypeError(f"keys is {keys!r}, expected a collection of keys")
    return [encode_argument(key) for key in keys]


def encode_scan(prefix: bytes | str, start: bytes | str, end: bytes | str, limit: int, reverse: bool) -> list[Argument]:
    command: list[Argument] = ["SEQKV.SCAN", "PREFIX", prefix, "RANGE", start, end, "LIMIT", limit]
    return [*command, "REVERSE"] if reverse else command


def get_deadlines(reply: Any, index: int) -> Iterable[int]:
    """Returns the deadlines at `index` of a read's reply, which lacks them if no key has one."""
    deadlines: Iterable[int] = reply[index] if len(reply) > index else itertools.repeat(0)
    return deadlines


def decode_items(keys: list[bytes], reply: Any) -> list[Item]:
    return list(map(Item, keys, reply[2][0::2], reply[2][1::2], get_deadlines(reply, 3)))


def decode_page(reply: Any) -> Page:
    fields, continue_key, covered_start, covered_end = reply[2:6]
    items = list(map(Item, fields[0::3], fields[1::3], fields[2::3], get_deadlines(reply, 6)))
    return Page(items, continue_key, covered_start, covered_end)
