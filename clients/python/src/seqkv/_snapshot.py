"""Long snapshots."""

import os
import threading
import weakref
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import Any

from ._connection import Argument
from ._nodes import SLOW_ATTEMPT_TIMEOUT, NodeSet
from ._reads import decode_items, decode_page, encode_keys, encode_scan
from ._types import Error, Item

# A snapshot expires after 5 minutes without a read, so several renewals can fail.
RENEWAL_INTERVAL = 60.0


def renew_until_released(nodes: NodeSet, snapshot_id: str, is_released: threading.Event) -> None:
    while not is_released.wait(RENEWAL_INTERVAL):
        try:
            nodes.call(["SEQKV.READ", 0, "SNAPSHOT", snapshot_id])
        except Error as error:
            if error.reason == "SNAPSHOT_EXPIRED":
                return


def release_snapshot(nodes: NodeSet, snapshot_id: str, is_released: threading.Event, owner_pid: int) -> None:
    """Does nothing in a forked child, whose exit must not end the parent's snapshot."""
    if os.getpid() == owner_pid:
        is_released.set()
        # After an error the snapshot expires by itself.
        with suppress(Error):
            nodes.call(["SEQKV.RELEASESNAPSHOT", snapshot_id])


class Snapshot:
    """A read-only view of one version that lasts up to 24 hours. Threads and forked processes can share it.

    It is released by `close`, at the end of a `with` block, when it is garbage-collected and when the interpreter
    exits, or 5 minutes after the process is killed. Reads then raise `Error` with the reason SNAPSHOT_EXPIRED.
    """

    def __init__(self, nodes: NodeSet) -> None:
        # Each resend can create another snapshot, which counts toward the limit until it expires.
        reply = nodes.call(["SEQKV.CREATESNAPSHOT"], min_attempt_timeout=SLOW_ATTEMPT_TIMEOUT)
        self.version: int = reply[0]
        """The last commit in the snapshot."""
        self.id: str = reply[1].decode()
        self._nodes = nodes
        # Neither the thread nor the finalizer refers to self, so that it can be garbage-collected.
        state = (nodes, self.id, threading.Event())
        self._release = weakref.finalize(self, release_snapshot, *state, os.getpid())
        threading.Thread(target=renew_until_released, args=state, daemon=True).start()

    def __enter__(self) -> "Snapshot":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Releases the snapshot, and returns within 5 s."""
        self._release()

    def get(self, key: bytes | str) -> Item:
        """Reads one key."""
        return self.get_many([key])[0]

    def get_many(self, keys: Iterable[bytes | str]) -> list[Item]:
        """Reads keys in one round trip."""
        encoded_keys = encode_keys(keys)
        return decode_items(encoded_keys, self._read("SEQKV.READ", len(encoded_keys), *encoded_keys))

    def scan_all(
        self,
        prefix: bytes | str = b"",
        *,
        start: bytes | str = b"",
        end: bytes | str = b"",
        page_size: int = 0,
        reverse: bool = False,
    ) -> Iterator[Item]:
        """Yields every item of `prefix`, or from `start` up to but excluding `end` (empty: no bound).

        It reads `page_size` rows at a time, by default as many as a page can have.
        """
        command = encode_scan(prefix, start, end, page_size, reverse)
        continue_key: bytes | None = b""
        while continue_key is not None:
            page = decode_page(self._read(*command, "CONTINUE", continue_key))
            yield from page.items
            continue_key = page.continue_key

    def _read(self, *command: Argument) -> Any:
        return self._nodes.call_through_outage([*command, "SNAPSHOT", self.id])
