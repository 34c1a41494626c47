"""The mutations of a transaction, indexed so that a read sends only those that can affect it."""

import bisect
from collections.abc import Iterable

from ._connection import Argument


class MutationList:
    def __init__(self) -> None:
        self.statements: list[tuple[Argument, ...]] = []
        self._indexes_by_key: dict[bytes, list[int]] = {}
        self._sorted_keys: list[bytes] = []
        self._range_deletes: list[tuple[bytes, bytes, int]] = []

    def add_write(self, name: str, key: bytes, *arguments: Argument) -> None:
        if key not in self._indexes_by_key:
            bisect.insort(self._sorted_keys, key)
        self._indexes_by_key.setdefault(key, []).append(len(self.statements))
        self.statements.append((name, key, *arguments))

    def add_range_delete(self, start: bytes, end: bytes) -> None:
        self._range_deletes.append((start, end, len(self.statements)))
        self.statements.append(("DELETE-RANGE", start, end))

    def select_keys(self, keys: list[bytes]) -> list[int]:
        """Returns the ascending indexes of the mutations that can affect `keys`."""
        if not self.statements or not keys:
            return []
        return self._select(set(keys), min(keys), max(keys) + b"\0")

    def select_scan(self, prefix: bytes, start: bytes, end: bytes) -> list[int]:
        """Returns the ascending indexes of the mutations that can affect a scan."""
        if prefix:
            stem = prefix.rstrip(b"\xff")
            start, end = prefix, stem and stem[:-1] + bytes([stem[-1] + 1])
        keys = self._sorted_keys
        stop = bisect.bisect_left(keys, end) if end else len(keys)
        return self._select(keys[bisect.bisect_left(keys, start) : stop], start, end)

    def _select(self, keys: Iterable[bytes], start: bytes, end: bytes) -> list[int]:
        indexes = [index for key in keys for index in self._indexes_by_key.get(key, ())]
        indexes += [index for first, limit, index in self._range_deletes if start < limit and (not end or first < end)]
        return sorted(indexes)

    def encode(self, indexes: Iterable[int]) -> list[Argument]:
        return [argument for index in indexes for argument in self.statements[index]]
