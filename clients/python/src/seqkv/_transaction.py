"""One attempt of a transaction."""

import threading
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Iterator
from concurrent.futures import Future
from dataclasses import replace
from typing import Any

from ._connection import Argument, encode_argument
from ._mutations import MutationList
from ._nodes import NodeSet, RefusedError, UnansweredError
from ._reads import decode_items, decode_page, encode_keys, encode_scan
from ._types import Error, Item, Outcome, OutcomeError, OutcomeUnknownError, Page, Status, decode_outcome

# Each check waits for a commit.
KEYS_PER_EXPIRY_CHECK = 1000
# The reply for so many keys is below the limit of a read with any values.
FALLBACK_KEYS_PER_EXPIRY_CHECK = 100


def convert_to_milliseconds(seconds: float) -> int:
    """Rounds a TTL, which the node checks."""
    return round(seconds * 1000)


def check_finished(result: object) -> None:
    """Raises `TypeError` if `result`, which a transaction function returned, stands for work that is not done."""
    if result is not None and isinstance(result, Awaitable | Iterator | AsyncIterator | Future):
        if isinstance(result, Coroutine):
            result.close()
        raise TypeError(
            f"transaction function returned a {type(result).__name__}, so it has not finished; pass a synchronous "
            "function, and in asyncio call run_transaction through asyncio.to_thread"
        )


class Transaction:
    """Reads see one snapshot and the transaction's own writes. Writes and conditions are buffered.

    Text is encoded as UTF-8. Once a read has failed, the attempt cannot commit. Use it from one thread, and
    only until the transaction function returns.
    """

    def __init__(
        self,
        nodes: NodeSet,
        idempotency_key: bytes | str | None,
        idempotency_ttl: float | None,
        start_time: float,
        label: str = "",
    ) -> None:
        self.id: str | None = None
        """The ID under which this attempt commits. The first read sets it."""
        self.read_version: int | None = None
        """The version of the snapshot. The first read sets it."""
        self._nodes = nodes
        # It precedes the first attempt.
        self._start_time = start_time
        self._expired_versions: dict[bytes, int] = {}
        self._idempotency: list[Argument] = [] if idempotency_key is None else ["IDEMPOTENCY-KEY", idempotency_key]
        if idempotency_ttl is not None:
            self._idempotency += ("IDEMPOTENCY-TTL", convert_to_milliseconds(idempotency_ttl))
        self._label: list[Argument] = ["LABEL", label] if label else []
        self._read_keys: dict[bytes, None] = {}
        self._read_ranges: list[Argument] = []
        self._conditions: list[Argument] = []
        self._mutations = MutationList()
        self._script: list[Argument] = []
        self._has_add = False
        self._error: Error | None = None
        self._read_lock = threading.Lock()
        # It orders the return of the function and each write of a leftover thread, which is then whole or raises.
        self._write_lock = threading.RLock()
        self._has_returned = False

    def get(self, key: bytes | str) -> Item:
        """Reads one key."""
        return self.get_many([key])[0]

    def get_many(self, keys: Iterable[bytes | str]) -> list[Item]:
        """Reads keys in one round trip. The transaction conflicts if another one writes any of them first."""
        encoded_keys = encode_keys(keys)
        reply = self._read(["SEQKV.READ", len(encoded_keys), *encoded_keys], self._mutations.select_keys(encoded_keys))
        self._read_keys.update(dict.fromkeys(encoded_keys))
        items = decode_items(encoded_keys, reply)
        if len(reply) > 4:
            self._record_expired(items, reply[4:])
        return items

    def scan(
        self,
        prefix: bytes | str = b"",
        *,
        start: bytes | str = b"",
        end: bytes | str = b"",
        limit: int = 0,
        reverse: bool = False,
    ) -> Page:
        """Reads one page of `prefix`, or of the keys from `start` up to but excluding `end` (empty: no bound).

        The transaction conflicts if another one first writes into the range that the page covered.
        """
        mutation_indexes = self._mutations.select_scan(*encode_keys((prefix, start, end)))
        reply = self._read(encode_scan(prefix, start, end, limit, reverse), mutation_indexes)
        page = decode_page(reply)
        if len(reply) > 7:
            self._record_expired(page.items, reply[7:])
        self._read_ranges += ("READ-RANGE", page.covered_start, page.covered_end)
        return page

    def put(
        self, key: bytes | str, value: bytes | str, *, ttl: float | None = None, expire_time_microseconds: int = 0
    ) -> None:
        """Sets key to value. It expires `ttl` seconds after the commit, at `expire_time_microseconds`, or never."""
        expiry: list[Argument] = [] if ttl is None else ["TTL", convert_to_milliseconds(ttl)]
        if expire_time_microseconds:
            expiry += ("EXPIRE-TIME", expire_time_microseconds)
        self._write("PUT", key, value, *expiry)

    def delete(self, key: bytes | str) -> None:
        """Removes key."""
        self._write("DELETE", key)

    def delete_range(self, start: bytes | str, end: bytes | str) -> None:
        """Removes the keys from `start` up to but excluding `end`, which must not be empty."""
        with self._write_lock:
            self._check_running()
            self._mutations.add_range_delete(encode_argument(start), encode_argument(end))

    def add(
        self,
        key: bytes | str,
        delta: int,
        *,
        minimum: int | None = None,
        maximum: int | None = None,
        clamp: bool = False,
    ) -> None:
        """Adds `delta` to the decimal number at key, without a conflict.

        A sum outside the bounds fails the transaction, or with `clamp` stops at the bound.
        """
        bounds: list[Argument] = []
        if minimum is not None:
            bounds += ("MIN", minimum)
        if maximum is not None:
            bounds += ("MAX", maximum)
        if clamp:
            bounds.append("CLAMP")
        self._write("ADD", key, delta, *bounds)
        self._has_add = True

    def set_script(
        self, source: str, keys: Iterable[bytes | str] = (), arguments: Iterable[bytes | str | int] = ()
    ) -> None:
        """Makes the sequencer run the Lua code `source` at the commit, if the reads, conditions and adds pass.

        The script sees the latest values of `keys` and never conflicts. Other mutations must not write those keys, and
        reads do not see its writes. Its result is in `Outcome.script_result`.
        """
        if isinstance(arguments, str | bytes):
            raise TypeError(f"arguments is {arguments!r}, expected a collection")
        encoded_keys, encoded_arguments = encode_keys(keys), list(map(encode_argument, arguments))
        lists: list[Argument] = [len(encoded_keys), *encoded_keys, len(encoded_arguments), *encoded_arguments]
        self._append_statement(self._script, "SCRIPT", source, *lists)

    def require_version(self, key: bytes | str, version: int) -> None:
        """Fails the transaction unless key has `version` just before it. An absent key has version 0."""
        self._add_condition("REQUIRE-VERSION", key, version)

    def require_exists(self, key: bytes | str) -> None:
        """Fails the transaction unless key exists just before it."""
        self._add_condition("REQUIRE-EXISTS", key)

    def require_absent(self, key: bytes | str) -> None:
        """Fails the transaction if key exists just before it."""
        self._add_condition("REQUIRE-ABSENT", key)

    def require_value(self, key: bytes | str, value: bytes | str) -> None:
        """Fails the transaction unless key has `value` just before it."""
        self._add_condition("REQUIRE-VALUE", key, value)

    def _check_running(self) -> None:
        if self._has_returned:
            raise RuntimeError("transaction was used after its function had returned")

    def _append_statement(self, statements: list[Argument], *statement: Argument) -> None:
        with self._write_lock:
            self._check_running()
            statements += statement

    def _add_condition(self, *statement: Argument) -> None:
        self._append_statement(self._conditions, *statement)

    def _write(self, statement: str, key: bytes | str, *arguments: Argument) -> None:
        with self._write_lock:
            self._check_running()
            self._mutations.add_write(statement, encode_argument(key), *arguments)

    def _read(self, command: list[Argument], mutation_indexes: list[int]) -> Any:
        """Sends a read. The node checks the idempotency key and lays those mutations over the snapshot."""
        self._check_running()
        if self._error is not None:
            raise self._error
        if not self._read_lock.acquire(blocking=False):
            # Two first reads would each take a snapshot, and the commit would validate only one.
            self._error = Error("INVALID_ARGUMENT", "another read of the transaction is in progress; use get_many")
            raise self._error
        try:
            command += self._idempotency if self.read_version is None else ("READ-VERSION", self.read_version)
            reply = self._nodes.call(command + self._mutations.encode(mutation_indexes))
            if not isinstance(reply[0], int):
                outcome = decode_outcome(reply)
                failures = [replace(failure, index=mutation_indexes[failure.index]) for failure in outcome.failures]
                raise OutcomeError(replace(outcome, failures=failures))
            if self.read_version is None:
                self.read_version, self.id = reply[0], reply[1].decode()
        except Error as error:
            self._error = error
            raise
        finally:
            self._read_lock.release()
        return reply

    def _record_expired(self, items: list[Item], fields: list[Any]) -> None:
        """Records the items that expired before the first attempt. With a later cutoff, retries might not end.

        `fields` has the expiry clock, and then the versions of the stored rows under the transaction's adds, if any.
        """
        cutoff = fields[0] - round((time.monotonic() - self._start_time) * 1e6)
        for index, item in enumerate(items):
            version = item.version or (fields[1][index] if len(fields) > 1 else 0)
            if version and 0 < item.expire_time_microseconds <= cutoff:
                self._expired_versions[item.key] = version

    def _check_expired(self) -> None:
        """Fails an attempt that sends no commit if the sequencer agrees that a recorded key has expired."""
        recorded = list(self._expired_versions.items())
        offset, keys_per_check = 0, KEYS_PER_EXPIRY_CHECK
        while offset < len(recorded):
            chunk = dict(recorded[offset : offset + keys_per_check])
            try:
                # A fresh read waits for the deletion of expired keys. It gets all, so that one retry is enough.
                # A node of protocol version 5 refuses KEYS-ONLY, which the smaller chunks do not need.
                options = ["KEYS-ONLY"] if len(chunk) > FALLBACK_KEYS_PER_EXPIRY_CHECK else []
                if self._nodes.call(["SEQKV.READ", len(chunk), *chunk, *options])[2][1::2] != list(chunk.values()):
                    self._error = Error("SNAPSHOT_EXPIRED", "snapshot has a key that expired before the transaction")
                offset += len(chunk)
            except Error as error:
                if error.reason != "INVALID_ARGUMENT" or len(chunk) <= FALLBACK_KEYS_PER_EXPIRY_CHECK:
                    self._error = error
                    return
                keys_per_check = FALLBACK_KEYS_PER_EXPIRY_CHECK

    def _run(self, function: Callable[["Transaction"], object]) -> Outcome | Error:
        """Runs `function` and commits. A failed read takes precedence over what `function` did about it."""
        try:
            check_finished(function(self))
            if self._read_lock.locked():
                raise RuntimeError("transaction function returned while another thread was reading")
        except Exception:
            if self._error is None:
                self._check_expired()
            if self._error is None:
                raise
        finally:
            with self._write_lock:
                self._has_returned = True
        if isinstance(self._error, OutcomeError):
            # The arguments of a failed add may depend on an expired value. The check can replace self._error.
            self._check_expired()
        if isinstance(self._error, OutcomeError):
            return self._error.outcome
        needs_commit = self._idempotency or self._conditions or self._script or self._mutations.statements
        if self._error is None and not needs_commit:
            self._check_expired()
        return self._error or self._commit()

    def _commit(self) -> Outcome:
        statements = self._idempotency + self._conditions + self._script
        statements += self._mutations.encode(range(len(self._mutations.statements)))
        if not statements:
            return Outcome(Status.COMMITTED, version=self.read_version or 0)
        statements += self._label
        if self.read_version is not None:
            statements += ("READ-VERSION", self.read_version, *self._read_ranges)
        for key in self._read_keys:
            statements += ("READ-KEY", key)
        # An argument of the wrong type must raise its TypeError before the outcome can be unknown.
        statements = list(map(encode_argument, statements))
        transaction_id = self.id or self._nodes.call(["SEQKV.NEWID"]).decode()
        try:
            return decode_outcome(self._nodes.call(["SEQKV.COMMIT", transaction_id, *statements]))
        except UnansweredError:
            return self._resolve_outcome(transaction_id, statements)
        except RefusedError:
            raise
        except Exception as error:
            # For example, a signal handler has raised a timeout.
            raise OutcomeUnknownError(transaction_id, error) from error

    def _resolve_outcome(self, transaction_id: str, statements: list[Argument]) -> Outcome:
        def call(name: str, *arguments: Argument) -> Outcome:
            return decode_outcome(self._nodes.call_through_outage([name, transaction_id, *arguments]))

        try:
            outcome = call("SEQKV.GETOUTCOME")
            if outcome.status is Status.COMMITTED and self._has_add and not outcome.add_results:
                # A query omits the add results for a token with prefixes. A resend gets them.
                return call("SEQKV.COMMIT", *statements)
            return outcome
        except Exception as error:
            raise OutcomeUnknownError(transaction_id, error) from error
