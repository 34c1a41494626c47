"""Connection pools and failover between nodes."""

import ipaddress
import itertools
import random
import ssl
import threading
import time
from collections import deque
from collections.abc import Sequence
from contextlib import closing, suppress
from typing import Any

from ._connection import Argument, Connection, ReplyError, encode_command, is_interruption
from ._floor import PROBE_COMMAND, VersionFloor
from ._types import Error
from ._upload import UploadHistory

CALL_TIMEOUT = 5.0
# How long a silent node delays a call when there is another node. It doubles with every attempt.
FIRST_ATTEMPT_TIMEOUT = 0.5
# The longest pause after every node has failed.
MAX_ROUND_DELAY = 0.05
# The time between two probes of the first node while commands go to another one.
PROBE_INTERVAL = 2.0
MAX_IDLE_CONNECTIONS = 64
# After these errors a command is sent to the next node.
FAILOVER_REASONS = frozenset({"UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELED", "OUTCOME_UNKNOWN", "STANDBY"})
# How long call_through_outage repeats a command, and after which errors.
OUTAGE_TIMEOUT = 30.0
OUTAGE_REASONS = FAILOVER_REASONS | {"OVERLOADED", "DISK_FULL"}
# The first attempt timeout of a command that a healthy node can take 1.5 s to answer.
SLOW_ATTEMPT_TIMEOUT = 3.0


class UnansweredError(Error):
    """A node may have run the command."""


class RefusedError(Error):
    """No node has run the command."""


def is_loopback(host: str) -> bool:
    with suppress(ValueError):
        return ipaddress.ip_address(host).is_loopback
    return host == "localhost"


class Node:
    """The idle connections to one node."""

    def __init__(
        self, endpoint: str, token: str | None, tls: ssl.SSLContext | None, insecure: bool, background: bool
    ) -> None:
        host, _, port = endpoint.rpartition(":")
        if not host or not port.isdecimal() or int(port) > 65535:
            raise ValueError(f"endpoint is {endpoint!r}, expected host:port")
        self.endpoint, self._host, self._port, self._token, self._tls = (
            endpoint,
            host.strip("[]"),
            int(port),
            token,
            tls,
        )
        if token and tls is None and not insecure and not is_loopback(self._host):
            raise ValueError(f"cannot send a token to {endpoint} without TLS; set tls or insecure")
        self._background = background
        self._idle_connections: deque[Connection] = deque()

    def connect(self, timeout: float) -> Connection:
        connection = Connection(self._host, self._port, self._tls, timeout)
        try:
            if self._token or self._background:
                user = "background" if self._background else "default"
                connection.call(encode_command(("AUTH", user, self._token or "")), timeout)
        except BaseException:
            connection.close()
            raise
        return connection

    def _take_idle_connection(self) -> Connection | None:
        with suppress(IndexError):
            while not (connection := self._idle_connections.pop()).is_reusable():
                connection.close()
            return connection
        return None

    def take_connection(self, floor: VersionFloor, timeout: float) -> Connection:
        connection = self._take_idle_connection() or self.connect(timeout)
        try:
            floor.check_connection(connection, timeout)
        except BaseException:
            connection.close()
            raise
        return connection

    def call(self, connection: Connection, command: bytes, timeout: float) -> Any:
        """Runs command, and then keeps connection for another call or closes it."""
        try:
            return connection.call(command, timeout)
        finally:
            if connection.is_reusable() and len(self._idle_connections) < MAX_IDLE_CONNECTIONS:
                self._idle_connections.append(connection)
            else:
                connection.close()

    def close_idle_connections(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle_connections.pop().close()


class NodeSet:
    """Sends each command to the first node. It moves on while a node fails, and returns once the first serves."""

    def __init__(self, nodes: list[Node], floor: VersionFloor) -> None:
        if not nodes:
            raise ValueError("endpoints is empty, expected at least one host:port")
        self.nodes = nodes
        self.preferred_index = 0
        self._next_probe_time = 0.0
        self._uploads = UploadHistory()
        self._floor = floor

    def _select_node(self) -> int:
        index = self.preferred_index
        if index != 0 and time.monotonic() >= self._next_probe_time:
            self._next_probe_time = time.monotonic() + PROBE_INTERVAL
            threading.Thread(target=self._probe_first_node, daemon=True).start()
        return index

    def _probe_first_node(self) -> None:
        with suppress(OSError, Error), closing(self.nodes[0].connect(FIRST_ATTEMPT_TIMEOUT)) as connection:
            self._floor.check_connection(connection, FIRST_ATTEMPT_TIMEOUT)
            connection.call(PROBE_COMMAND, FIRST_ATTEMPT_TIMEOUT)
            self.preferred_index = 0

    def call_through_outage(self, arguments: Sequence[Argument]) -> Any:
        """Is like `call`, but lasts longer and also retries refusals. It is for commands whose failure is costly."""
        return self.call(arguments, OUTAGE_TIMEOUT, OUTAGE_REASONS)

    def call_archive(self, arguments: Sequence[Argument]) -> Any:
        """Is like `call` for a command that a healthy node can take the whole timeout to answer."""
        if len(self.nodes) > 1:
            # This leaves a silent node in time.
            self.call(["SEQKV.NEWID"])
        return self.call(arguments, min_attempt_timeout=CALL_TIMEOUT)

    def call(
        self,
        arguments: Sequence[Argument],
        timeout: float = CALL_TIMEOUT,
        reasons: frozenset[str] = FAILOVER_REASONS,
        min_attempt_timeout: float = FIRST_ATTEMPT_TIMEOUT,
    ) -> Any:
        """Repeats a command after errors with `reasons`. That is safe because an ID has one outcome."""
        command, start_time = encode_command(arguments), time.monotonic()
        needs_whole_timeout = len(self.nodes) == 1 or self._uploads.is_slow(len(command))
        attempt_timeout = CALL_TIMEOUT if needs_whole_timeout else min_attempt_timeout
        try:
            return self._run_attempts(arguments[0], command, start_time + timeout, reasons, attempt_timeout)
        finally:
            self._uploads.record_call(len(command), time.monotonic() - start_time)

    def _run_attempts(
        self, name: Argument, command: bytes, deadline: float, reasons: frozenset[str], attempt_timeout: float
    ) -> Any:
        first_index = self._select_node()
        may_have_run = False
        error: Error
        for attempt in itertools.count():
            index = (first_index + attempt) % len(self.nodes)
            node, connection = self.nodes[index], None
            timeout_time = time.monotonic() + attempt_timeout
            try:
                connection = node.take_connection(self._floor, attempt_timeout)
                reply = node.call(connection, command, attempt_timeout)
                self._floor.record_reply(connection, name, reply)
                return reply
            except OSError as cause:
                if is_interruption(cause, timeout_time):
                    raise
                node.close_idle_connections()
                # The deadline shortens the last attempt, whose timeout says less than an earlier error.
                if attempt == 0 or not isinstance(cause, TimeoutError):
                    error = Error("UNAVAILABLE", f"endpoint {node.endpoint}: {cause}")
                may_have_run = may_have_run or connection is not None
            except ReplyError as answer:
                error = answer
                may_have_run = may_have_run or answer.reason in ("OUTCOME_UNKNOWN", "ID_EXPIRED")
            if error.reason not in reasons:
                break
            if index == 0:
                self._next_probe_time = time.monotonic() + PROBE_INTERVAL
            # An attempt that the deadline has shortened can time out on a healthy node.
            if self.preferred_index == index and attempt_timeout >= FIRST_ATTEMPT_TIMEOUT:
                self.preferred_index = (index + 1) % len(self.nodes)
            if (attempt + 1) % len(self.nodes) == 0:
                time.sleep(random.uniform(0, MAX_ROUND_DELAY))
            attempt_timeout = min(2 * attempt_timeout, CALL_TIMEOUT, deadline - time.monotonic())
            if attempt_timeout <= 0:
                break
        # A refusal speaks only for the request that it answers, not for an earlier one.
        raise (UnansweredError if may_have_run else RefusedError)(error.reason, error.message)
