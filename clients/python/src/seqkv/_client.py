"""The entry point and its retry loop."""

import itertools
import ssl
import threading
import time
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TypeVar

from ._connection import Argument
from ._consumer import ConsumerFunction, run_member, send_creation
from ._floor import VersionFloor
from ._history import HistoryPage, read_history_page, scan_past_rows
from ._nodes import Node, NodeSet
from ._snapshot import Snapshot
from ._transaction import Transaction, convert_to_milliseconds
from ._types import Item, Outcome, OutcomeError, Status, decode_outcome
from ._watch import Event, start_watch

# These are retried at once, because the sequencer orders the retries of conflicting transactions.
RETRY_REASONS = ("CONFLICT", "ABORTED", "SNAPSHOT_EXPIRED")

Element = TypeVar("Element")


def copy_iterable(elements: Iterable[Element], parameter: str) -> list[Element]:
    """Refuses a string, whose characters would become the elements."""
    if isinstance(elements, str | bytes):
        raise TypeError(f"{parameter} is {elements!r}, expected a collection")
    return list(elements)


class Client:
    """A client of one or several nodes. It connects on demand. Threads and forked processes can share it."""

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        token: str | None = None,
        tls: ssl.SSLContext | None = None,
        insecure: bool = False,
        background: bool = False,
    ) -> None:
        """`endpoints` are host:port addresses of `seqkv node --resp-listen`, in order of preference.

        `tls` turns TLS on: `ssl.create_default_context(cafile="ca.crt")`. `insecure` allows sending `token`
        beyond loopback without it. `background` makes all requests yield to those without it, as a job should.
        """
        addresses = endpoints.split(",") if isinstance(endpoints, str) else list(endpoints)
        floor = VersionFloor()
        self._create_nodes: Callable[[], NodeSet] = lambda: NodeSet(
            [Node(address, token, tls, insecure, background) for address in addresses], floor
        )
        self._nodes = self._create_nodes()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the idle connections."""
        for node in self._nodes.nodes:
            node.close_idle_connections()

    def run_transaction(
        self,
        function: Callable[[Transaction], object],
        *,
        idempotency_key: bytes | str | None = None,
        idempotency_ttl: float | None = None,
        max_attempts: int | None = None,
        retry_timeout: float = 10.0,
        label: str = "",
    ) -> Outcome:
        """Runs `function` and commits its writes as one serializable transaction.

        After a conflict it runs `function` again, for up to `retry_timeout` seconds, so `function` must have no
        other side effects. The result is COMMITTED, or DUPLICATE if `idempotency_key` was committed before
        and has not expired, which it does after `idempotency_ttl` seconds. Watches and the history show `label`.
        `function` must have finished when it returns, so it cannot be an `async def` or a generator.
        After any `Exception` but `OutcomeUnknownError`, nothing was written.
        """
        start_time, deadline = time.monotonic(), None
        for attempt in itertools.count(1):
            result = Transaction(self._nodes, idempotency_key, idempotency_ttl, start_time, label)._run(function)
            if isinstance(result, Outcome) and result.status in (Status.COMMITTED, Status.DUPLICATE):
                return result
            error = OutcomeError(result) if isinstance(result, Outcome) else result
            deadline = deadline or time.monotonic() + retry_timeout
            if error.reason not in RETRY_REASONS or attempt == max_attempts or time.monotonic() >= deadline:
                break
        raise error

    def run_script(
        self,
        source: str,
        keys: Iterable[bytes | str] = (),
        arguments: Iterable[bytes | str | int] = (),
        *,
        idempotency_key: bytes | str | None = None,
        idempotency_ttl: float | None = None,
        label: str = "",
    ) -> Outcome:
        """Is `run_transaction` for a transaction that only calls `Transaction.set_script`."""
        # Each attempt iterates over both, and an iterator would be empty in the second.
        copied_keys, copied_arguments = copy_iterable(keys, "keys"), copy_iterable(arguments, "arguments")
        return self.run_transaction(
            lambda tx: tx.set_script(source, copied_keys, copied_arguments),
            idempotency_key=idempotency_key,
            idempotency_ttl=idempotency_ttl,
            label=label,
        )

    def get_outcome(self, transaction_id: str) -> Outcome:
        """Returns the final outcome of a transaction. If it is undecided, it is aborted for good."""
        return decode_outcome(self._nodes.call(["SEQKV.GETOUTCOME", transaction_id]))

    def lookup_outcome(self, transaction_id: str) -> Outcome | None:
        """Returns the outcome of a transaction, or None while it is undecided. It changes nothing."""
        reply = self._nodes.call(["SEQKV.LOOKUPOUTCOME", transaction_id])
        return None if reply is None else decode_outcome(reply)

    def open_snapshot(self) -> Snapshot:
        """Returns a view of every acknowledged commit, for reads that take longer than a transaction's 5 s.

        It raises `Error` with the reason INCOMPATIBLE on PostgreSQL, and OVERLOADED if 16 are open.
        """
        return Snapshot(self._nodes)

    def read_history(
        self,
        prefix: bytes | str = b"",
        *,
        key: bytes | str | None = None,
        start: bytes | str = b"",
        end: bytes | str = b"",
        min_version: int = 0,
        max_version: int = 0,
        since_microseconds: int = 0,
        until_microseconds: int = 0,
        limit: int = 0,
        oldest_first: bool = False,
        omit_previous: bool = False,
        continue_version: int = 0,
    ) -> HistoryPage:
        """Returns one page of the archived transactions that changed a prefix, a key or a range, newest first.

        The bounds are inclusive, and 0 means none. `limit` is up to 1,000 transactions, and by default 100. The archive
        is a few seconds behind the cluster. It raises `Error` with the reason INCOMPATIBLE if the node has no archive.
        """
        options: list[Argument] = ["PREFIX", prefix, "RANGE", start, end, "LIMIT", limit, "CONTINUE", continue_version]
        options += ("MIN-VERSION", min_version, "MAX-VERSION", max_version)
        options += ("SINCE", since_microseconds, "UNTIL", until_microseconds)
        options += () if key is None else ("KEY", key)
        options += ["OLDEST-FIRST"] * oldest_first + ["OMIT-PREVIOUS"] * omit_previous
        return read_history_page(self._nodes, options)

    def scan_as_of(
        self,
        prefix: bytes | str = b"",
        *,
        start: bytes | str = b"",
        end: bytes | str = b"",
        version: int | None = None,
        time_microseconds: int = 0,
    ) -> Iterator[Item]:
        """Yields the items that a prefix or a range had at either `version` or `time_microseconds`, from the archive.

        It raises `Error` with the reason HISTORY_TRUNCATED if the archive no longer has that state, and
        SNAPSHOT_UNKNOWN if it does not have it yet.
        """
        options: list[Argument] = ["PREFIX", prefix, "RANGE", start, end, "TIME", time_microseconds]
        return scan_past_rows(self._nodes, options if version is None else [*options, "VERSION", version])

    def watch(
        self,
        prefix: bytes | str = b"",
        *,
        start: bytes | str = b"",
        end: bytes | str = b"",
        after_version: int | None = None,
        previous_values: bool = False,
        labels: bool = False,
    ) -> Iterator[Event]:
        """Yields each transaction that changes a prefix or a range exactly once, in version order, for ever.

        It yields a progress mark after at most 1.5 s without a transaction, and resumes by itself after failures.
        Without `after_version`, it waits for the current version, which is its first mark, and has every commit
        that begins after it returns. It raises `Error` with the reason HISTORY_TRUNCATED if the next changes are no
        longer retained. `previous_values` sets `Change.previous`, and `labels` sets `Event.label`. Each watch has its
        own connection.
        """
        options: list[Argument] = ["PREFIX", prefix, "RANGE", start, end]
        if previous_values:
            options.append("WITHPREVIOUS")
        if labels:
            options.append("WITHLABELS")
        return start_watch(self._create_nodes(), options, after_version)

    def create_consumer(
        self, name: str, prefix: bytes | str = b"", *, after_version: int | None = None, previous_values: bool = False
    ) -> None:
        """Creates a named consumer of the changes of `prefix` after `after_version`, or from now on.

        One that exists with the same `prefix` and `previous_values` keeps its position.
        """
        command: list[Argument] = ["SEQKV.CREATECONSUMER", name, "PREFIX", prefix]
        if after_version is not None:
            command += ["AFTER", after_version]
        if previous_values:
            command.append("WITHPREVIOUS")
        send_creation(self._nodes, command)

    def run_consumer(
        self,
        name: str,
        function: ConsumerFunction,
        *,
        member: str | None = None,
        max_changes: int = 1000,
        lease: float = 10.0,
        stop: threading.Event | None = None,
    ) -> None:
        """Makes the caller a member of a consumer until `stop` is set or `function` raises.

        The members divide the keys among them, and take over from one that is silent for `lease` seconds. It passes the
        changes to `function`, in version order for each key, and commits its writes together with the position, so they
        take effect exactly once. `function` can get the same changes again, so its other effects happen at least once.
        """
        command: list[Argument] = ["SEQKV.CONSUME", name, member or uuid.uuid4().hex]
        command += ["LIMIT", max_changes, "LEASE", convert_to_milliseconds(lease)]
        run_member(self._nodes, command, function, self.run_transaction, stop or threading.Event())
