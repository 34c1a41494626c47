"""RESP over one socket."""

import ipaddress
import os
import socket
import ssl
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future, wait
from io import BufferedReader
from typing import Any

from ._types import Error

Argument = bytes | str | int
# A socket's timeout can seem to expire this many seconds early, because of the resolution of clocks.
TIMEOUT_TOLERANCE = 0.05


class ReplyError(Error):
    """An error reply of a node."""


def encode_argument(argument: Argument) -> bytes:
    if isinstance(argument, bytes):
        return argument
    # str() of an enum member is its name, not its value.
    if isinstance(argument, str):
        return argument.encode()
    if isinstance(argument, int):
        return b"%d" % argument
    raise TypeError(f"argument has type {type(argument).__name__}, expected bytes or str")


def encode_command(arguments: Sequence[Argument]) -> bytes:
    parts = [b"$%d\r\n%b\r\n" % (len(data), data) for data in map(encode_argument, arguments)]
    return b"*%d\r\n%b" % (len(parts), b"".join(parts))


def is_interruption(error: OSError, earliest_timeout_time: float) -> bool:
    """Reports whether `error` is a `TimeoutError` of the caller, such as a signal handler's, and not of a socket."""
    if not isinstance(error, TimeoutError) or error.errno is not None:
        return False
    return not str(error).endswith("timed out") or time.monotonic() < earliest_timeout_time - TIMEOUT_TOLERANCE


def connect_socket(host: str, port: int, timeout: float) -> socket.socket:
    """Is like `socket.create_connection`, whose timeout does not limit the DNS lookup."""
    lookup: Future[list[Any]] = Future()

    def resolve() -> None:
        try:
            lookup.set_result(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
        except Exception as error:
            lookup.set_exception(error)

    try:
        ipaddress.ip_address(host)
    except ValueError:
        threading.Thread(target=resolve, daemon=True).start()
    else:
        resolve()
    if not wait([lookup], timeout).done:
        raise TimeoutError(f"DNS lookup of {host} timed out")
    *first_addresses, last_address = (fields[4][:2] for fields in lookup.result())
    for address in first_addresses:
        timeout_time = time.monotonic() + timeout
        try:
            return socket.create_connection(address, timeout)
        except OSError as error:
            if is_interruption(error, timeout_time):
                raise
    return socket.create_connection(last_address, timeout)


def read_replies(source: BufferedReader, count: int) -> list[Any]:
    """Parses the elements of an array in one loop, because a call for each would take as long as the parsing."""
    replies: list[Any] = []
    for _ in range(count):
        line = source.readline()
        marker = line[:1]
        if line[-2:] != b"\r\n":
            raise ConnectionError("node closed the connection")
        if marker == b"$":
            length = int(line[1:])
            if length < 0:
                replies.append(None)
                continue
            replies.append(source.read(length))
            if not source.read(2).endswith(b"\n"):
                raise ConnectionError("node closed the connection")
        elif marker == b":":
            replies.append(int(line[1:]))
        elif marker == b"*":
            length = int(line[1:])
            replies.append(None if length < 0 else read_replies(source, length))
        elif marker == b"+":
            replies.append(line[1:-2])
        elif marker == b"-":
            reason, _, message = line[1:-2].decode(errors="replace").partition(" ")
            replies.append(ReplyError("UNAUTHENTICATED" if reason == "WRONGPASS" else reason, message))
        else:
            raise ConnectionError(f"reply is {line[:32]!r}, expected RESP; use the address of --resp-listen")
    return replies


class Connection:
    """Runs one command at a time. It raises `ReplyError` for an error reply, and `OSError` if it is unusable."""

    def __init__(self, host: str, port: int, tls: ssl.SSLContext | None, timeout: float) -> None:
        self._socket = connect_socket(host, port, timeout)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls is not None:
            self._socket = tls.wrap_socket(self._socket, server_hostname=host)
        self._input = self._socket.makefile("rb")
        self._owner_pid = os.getpid()
        self._awaits_reply = False
        self.version = 0
        """The highest version that `VersionFloor` has seen in the replies."""

    def is_reusable(self) -> bool:
        """Reports whether the next reply will answer the next command. After a fork, another process may read it."""
        return not self._awaits_reply and self._owner_pid == os.getpid()

    def close(self) -> None:
        """Sends nothing, so the connection stays open for a process that shares it."""
        self._input.close()
        self._socket.close()

    def call(self, command: bytes, timeout: float) -> Any:
        if self._socket.gettimeout() != timeout:
            self._socket.settimeout(timeout)
        self._awaits_reply = True
        self._socket.sendall(command)
        reply = self.read_reply()
        self._awaits_reply = False
        if isinstance(reply, ReplyError):
            raise reply
        return reply

    def read_reply(self) -> Any:
        return read_replies(self._input, 1)[0]
