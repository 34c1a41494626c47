"""Uses of the client that must not give a wrong result. clients/conformance runs this file against a node."""

import asyncio
import os
import pickle
import signal
import socket
import subprocess
import sys
import threading
import unittest
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from enum import Enum
from typing import Any
from unittest import mock

import seqkv
from seqkv._connection import Connection

ENDPOINT = os.environ["SEQKV_RESP_ENDPOINT"]


class MisuseTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = seqkv.Client(ENDPOINT)
        self.addCleanup(self.client.close)

    def get_value(self, key: str) -> bytes | None:
        items: list[seqkv.Item] = []
        self.client.run_transaction(lambda tx: items.append(tx.get(key)))
        return items[-1].value

    def put_own_name(self, key: str) -> None:
        self.client.run_transaction(lambda tx: tx.put(key, key))

    def test_forked_processes_get_their_own_replies(self) -> None:
        keys = [f"fork/{index}" for index in range(4)]
        for key in keys:
            self.put_own_name(key)
        events = self.client.watch("fork/")
        next(events)

        def check_replies(key: str) -> bool:
            return all(self.get_value(key) == key.encode() for _ in range(200))

        child_pids = []
        for key in keys[1:]:
            if (pid := os.fork()) == 0:
                is_correct = False
                try:
                    is_correct = check_replies(key) and any(event.changes for event in events)
                finally:
                    os._exit(0 if is_correct else 1)
            child_pids.append(pid)
        try:
            self.assertTrue(check_replies(keys[0]))
        finally:
            self.put_own_name("fork/last")
            statuses = [os.waitpid(pid, 0)[1] for pid in child_pids]
        self.assertEqual([0, 0, 0], statuses)
        self.assertEqual(b"fork/last", next(event for event in events if event.changes).changes[0].key)

    def test_abandoned_snapshots_are_released(self) -> None:
        """The node checks the releases."""
        self.client.open_snapshot()
        program = f"import seqkv; snapshot = seqkv.Client({ENDPOINT!r}).open_snapshot()"
        subprocess.run([sys.executable, "-B", "-c", program], check=True)

    def test_forked_process_does_not_release_a_snapshot(self) -> None:
        self.put_own_name("pinned")
        with self.client.open_snapshot() as snapshot:
            if (pid := os.fork()) == 0:
                snapshot.close()
                os._exit(0)
            os.waitpid(pid, 0)
            self.assertEqual(b"pinned", snapshot.get("pinned").value)

    def test_idle_snapshot_is_renewed(self) -> None:
        is_renewed, call = threading.Event(), Connection.call

        def observe_call(connection: Connection, command: bytes, timeout: float) -> Any:
            reply = call(connection, command, timeout)
            if b"SEQKV.READ" in command and b"SNAPSHOT" in command:
                is_renewed.set()
            return reply

        with (
            mock.patch("seqkv._snapshot.RENEWAL_INTERVAL", 0.01),
            mock.patch.object(Connection, "call", observe_call),
            self.client.open_snapshot(),
        ):
            self.assertTrue(is_renewed.wait(60))

    def test_retry_of_script_has_keys_and_arguments_from_iterators(self) -> None:
        errors, commit = [seqkv.Error("ABORTED", "injected by the test")], seqkv.Transaction._commit

        def abort_once(tx: seqkv.Transaction) -> seqkv.Outcome | seqkv.Error:
            return errors.pop() if errors else commit(tx)

        source = "return table.concat(KEYS) .. table.concat(ARGV)"
        with mock.patch.object(seqkv.Transaction, "_commit", abort_once):
            outcome = self.client.run_script(source, (key for key in "ab"), map(str, range(2)))
        self.assertEqual(([], b"ab01"), (errors, outcome.script_result))
        self.assertRaises(TypeError, self.client.run_script, source, "key")
        self.assertRaises(TypeError, self.client.run_script, source, [], b"argument")

    def test_slow_lookup_does_not_block_failover(self) -> None:
        getaddrinfo = socket.getaddrinfo

        def resolve(host: str, *arguments: Any, **options: Any) -> Any:
            if host == "slow.invalid":
                threading.Event().wait()
            return getaddrinfo(host, *arguments, **options)

        endpoints = ["slow.invalid:1", ENDPOINT.replace("127.0.0.1", "localhost")]
        with mock.patch("socket.getaddrinfo", resolve), seqkv.Client(endpoints) as client:
            client.run_transaction(lambda tx: tx.put("lookup", "1"))

    def test_interrupted_call_leaves_no_reply_for_the_next(self) -> None:
        for key in ("first", "second"):
            self.put_own_name(key)
        for error in (KeyboardInterrupt(), RuntimeError(), seqkv.Error("TIMEOUT", "raised by a signal handler")):
            with self.subTest(error=error):
                with mock.patch.object(Connection, "read_reply", side_effect=error), self.assertRaises(type(error)):
                    self.get_value("first")
                self.assertEqual(b"second", self.get_value("second"))

    def test_interrupted_commit_is_not_reported_as_without_effect(self) -> None:
        for error in (RuntimeError(), seqkv.Error("TIMEOUT", "raised by a signal handler")):
            patch = mock.patch.object(Connection, "read_reply", side_effect=error)

            def increment(tx: seqkv.Transaction, patch: Any = patch) -> None:
                tx.get("other")
                tx.add("counter", 1)
                patch.start()

            with self.subTest(error=error), self.assertRaises(seqkv.OutcomeUnknownError):
                try:
                    self.client.run_transaction(increment)
                finally:
                    patch.stop()

    def test_timeout_error_of_a_signal_handler_ends_a_commit(self) -> None:
        def raise_timeout(*_: object) -> None:
            raise TimeoutError("request deadline")

        def read_reply(_: Connection) -> None:
            patch.stop()
            signal.raise_signal(signal.SIGALRM)

        def increment(tx: seqkv.Transaction) -> None:
            tx.add(tx.get("counter").key, 1)
            patch.start()

        patch = mock.patch.object(Connection, "read_reply", read_reply)
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, raise_timeout))
        with self.assertRaisesRegex(seqkv.OutcomeUnknownError, "request deadline"):
            self.client.run_transaction(increment)

    def test_watch_has_the_commit_that_precedes_its_first_iteration(self) -> None:
        events = self.client.watch("mail/")
        version = self.client.run_transaction(lambda tx: tx.put("mail/1", "hello")).version
        self.assertEqual([], next(events).changes)
        self.assertEqual(1, len(next(event for event in events if event.version >= version).changes))

    def test_enum_members_are_written_as_their_values(self) -> None:
        class Text(str, Enum):
            KEY = "enum/key"
            VALUE = "40"

        class Number(int, Enum):
            TWO = 2

        self.client.run_transaction(lambda tx: tx.put(Text.KEY, Text.VALUE))
        self.assertEqual(b"40", self.get_value("enum/key"))
        self.client.run_transaction(lambda tx: tx.add(Text.KEY, Number.TWO))
        self.assertEqual(b"42", self.get_value("enum/key"))

    def test_add_of_a_leftover_thread_keeps_its_bound(self) -> None:
        is_written, has_ended, write = threading.Event(), threading.Event(), seqkv.Transaction._write
        self.addCleanup(has_ended.set)

        def write_and_pause(*arguments: Any) -> None:
            write(*arguments)
            is_written.set()
            has_ended.wait()

        def start_withdrawal(tx: seqkv.Transaction) -> None:
            threading.Thread(target=lambda: tx.add("balance", -50, minimum=0)).start()
            is_written.wait()

        with mock.patch.object(seqkv.Transaction, "_write", write_and_pause), self.assertRaises(seqkv.OutcomeError):
            self.client.run_transaction(start_withdrawal)

    def test_consumer_function_gets_unmodified_events_after_a_conflict(self) -> None:
        self.client.create_consumer("popping", "popped/")
        self.put_own_name("popped/key")
        stop = threading.Event()

        def pop_events(tx: seqkv.Transaction, events: list[seqkv.Event]) -> None:
            tx.get("pop-conflict")
            while events:
                tx.add("pop-count", len(events.pop().changes))
            if not stop.is_set():
                self.put_own_name("pop-conflict")
                stop.set()

        self.client.run_consumer("popping", pop_events, stop=stop)
        self.assertEqual(b"1", self.get_value("pop-count"))

    def test_errors_can_be_pickled(self) -> None:
        with self.assertRaises(seqkv.OutcomeError) as failure:
            self.client.run_transaction(lambda tx: tx.require_exists("absent"))
        with self.assertRaises(seqkv.Error) as refusal:
            self.put_own_name("")
        for error in (failure.exception, refusal.exception, seqkv.OutcomeUnknownError("id", RuntimeError("cause"))):
            with self.subTest(error=error):
                copy = pickle.loads(pickle.dumps(error))
                self.assertEqual((type(error), str(error), vars(error)), (type(copy), str(copy), vars(copy)))

    def test_overlapping_reads_commit_nothing(self) -> None:
        def read_twice(tx: seqkv.Transaction) -> None:
            def read_reply(connection: Connection) -> Any:
                patch.stop()
                with ThreadPoolExecutor() as pool:
                    pool.submit(tx.get, "second")
                return connection.read_reply()

            patch = mock.patch.object(Connection, "read_reply", read_reply)
            patch.start()
            tx.get("first")
            tx.put("overlap", "1")

        with self.assertRaisesRegex(seqkv.Error, "INVALID_ARGUMENT: another read"):
            self.client.run_transaction(read_twice)
        self.assertIsNone(self.get_value("overlap"))

    def test_unfinished_function_commits_nothing(self) -> None:
        async def run_coroutine(tx: seqkv.Transaction) -> None:
            tx.put("sword", "1")

        def run_generator(tx: seqkv.Transaction) -> Iterator[None]:
            tx.put("sword", "1")
            yield

        async def run_async_generator(tx: seqkv.Transaction) -> AsyncIterator[None]:
            tx.put("sword", "1")
            yield

        loop = asyncio.new_event_loop()
        self.addCleanup(loop.close)
        functions: dict[str, Callable[[seqkv.Transaction], object]] = {
            "async def": run_coroutine,
            "returned coroutine": lambda tx: run_coroutine(tx),
            "generator": run_generator,
            "async generator": run_async_generator,
            "iterator": lambda tx: map(tx.delete, ["sword"]),
            "asyncio future": lambda tx: loop.create_future(),
            "concurrent future": lambda tx: Future(),
        }
        for name, function in functions.items():
            with self.subTest(name):
                with self.assertRaisesRegex(TypeError, "transaction function returned"):
                    self.client.run_transaction(function, idempotency_key=name)
                self.assertIsNone(self.get_value(name))

    def test_function_that_returns_during_a_read_commits_nothing(self) -> None:
        is_reading, may_continue = threading.Event(), threading.Event()
        read_reply = Connection.read_reply

        def read_reply_later(connection: Connection) -> Any:
            if threading.current_thread() is not threading.main_thread():
                is_reading.set()
                may_continue.wait()
            return read_reply(connection)

        def start_read(tx: seqkv.Transaction) -> None:
            thread = threading.Thread(target=tx.get, args=["sword"])
            thread.start()
            self.addCleanup(thread.join)
            self.addCleanup(may_continue.set)
            is_reading.wait()

        with mock.patch.object(Connection, "read_reply", read_reply_later), self.assertRaises(RuntimeError):
            self.client.run_transaction(start_read, idempotency_key="thread")
        self.assertIsNone(self.get_value("thread"))

    def test_use_after_the_function_has_returned_raises(self) -> None:
        transactions: list[seqkv.Transaction] = []
        self.client.run_transaction(transactions.append)
        for name, *arguments in (
            ("get", "a"),
            ("scan", "a"),
            ("put", "a", "1"),
            ("delete", "a"),
            ("delete_range", "a", "b"),
            ("add", "a", 1),
            ("require_version", "a", 1),
            ("require_exists", "a"),
            ("require_absent", "a"),
            ("require_value", "a", "1"),
        ):
            with self.subTest(name), self.assertRaisesRegex(RuntimeError, "after its function"):
                getattr(transactions[0], name)(*arguments)


if __name__ == "__main__":
    unittest.main()
