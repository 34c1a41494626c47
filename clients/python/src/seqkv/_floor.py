"""Keeps a client from a former primary that is not fenced yet."""

from typing import Any

from ._connection import Argument, Connection, ReplyError, encode_command

# A history that replaces another starts above this version, and a first history stays below it.
MIN_REPLACING_VERSION = 1 << 52
# Less than the distance of two histories that start a second apart.
FLOOR_STEP = 1 << 20
# The index of the version in the reply to a command.
VERSION_INDEXES: dict[Argument, int] = {
    "SEQKV.READ": 0,
    "SEQKV.SCAN": 0,
    "SEQKV.COMMIT": 2,
    "SEQKV.GETOUTCOME": 2,
    "SEQKV.LOOKUPOUTCOME": 2,
}
PROBE_COMMAND = encode_command(("SEQKV.READ", 0))


class VersionFloor:
    """The version that a connection must have shown before it gets a command. It is 0 in a first history."""

    def __init__(self) -> None:
        self._version = 0

    def check_connection(self, connection: Connection, timeout: float) -> None:
        """Raises `ReplyError` with the reason STANDBY if the history of `connection` has been replaced."""
        floor = self._version
        if connection.version < floor:
            connection.version = connection.call(PROBE_COMMAND, timeout)[0]
        if connection.version < floor:
            raise ReplyError(
                "STANDBY",
                f"the cluster is at version {connection.version}, "
                f"but this client has seen version {floor} of a history that has replaced it",
            )

    def record_reply(self, connection: Connection, command_name: Argument, reply: Any) -> None:
        if (index := VERSION_INDEXES.get(command_name)) is None or reply is None:
            return
        # The reads of a transaction can be answered with its outcome.
        version = reply[index] if isinstance(reply[index], int) else 0
        if version >= MIN_REPLACING_VERSION:
            connection.version = max(connection.version, version)
            self._version = max(self._version, version - version % FLOOR_STEP)
