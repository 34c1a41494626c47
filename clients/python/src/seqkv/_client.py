"""The entry point and its retry loop."""

import itertools
import ssl
import time
from collections.abc import Callable, Iterator, Sequence

from ._nodes import Node, NodeSet
from ._snapshot import Snapshot
from ._transaction import Transaction
from ._types import Outcome, OutcomeError, Status, decode_outcome
from ._watch import Event, start_watch

# These are retried at once, because the sequencer orders the retries of conflicting transactions.
RETRY_REASONS = ("CONFLICT", "ABORTED", "SNAPSHOT_EXPIRED")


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
        addresses = endpoints.split(",") if isinstance(endpoints, str) else endpoints
        self._create_nodes: Callable[[], NodeSet] = lambda: NodeSet(
            [Node(address, token, tls, insecure, background) for address in addresses]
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
    ) -> Outcome:
        """Runs `function` and commits its writes as one serializable transaction.

        After a conflict it runs `function` again, for up to `retry_timeout` seconds, so `function` must have no
        other side effects. The result is COMMITTED, or DUPLICATE if `idempotency_key` was committed before
        and has not expired, which it does after `idempotency_ttl` seconds.
        `function` must have finished when it returns, so it cannot be an `async def` or a generator.
        After any `Exception` but `OutcomeUnknownError`, nothing was written.
        """
        start_time, deadline = time.monotonic(), None
        for attempt in itertools.count(1):
            result = Transaction(self._nodes, idempotency_key, idempotency_ttl, start_time)._run(function)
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
        keys: Sequence[bytes | str] = (),
        arguments: Sequence[bytes | str | int] = (),
        *,
        idempotency_key: bytes | str | None = None,
        idempotency_ttl: float | None = None,
    ) -> Outcome:
        """Is `run_transaction` for a transaction that only calls `Transaction.set_script`."""
        return self.run_transaction(
            lambda tx: tx.set_script(source, keys, arguments),
            idempotency_key=idempotency_key,
            idempotency_ttl=idempotency_ttl,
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

    def watch(
        self,
        prefix: bytes | str = b"",
        *,
        start: bytes | str = b"",
        end: bytes | str = b"",
        after_version: int | None = None,
    ) -> Iterator[Event]:
        """Yields each transaction that changes a prefix or a range exactly once, in version order, for ever.

        It yields a progress mark after at most 1.5 s without a transaction, and resumes by itself after failures.
        Without `after_version`, it waits for the current version, which is its first mark, and has every commit
        that begins after it returns. It raises `Error` with the reason HISTORY_TRUNCATED if the next changes are no
        longer retained. Each watch has its own connection.
        """
        return start_watch(self._create_nodes(), ["PREFIX", prefix, "RANGE", start, end], after_version)
