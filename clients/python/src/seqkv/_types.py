"""Results and errors."""

from dataclasses import dataclass, field
from enum import Enum
from typing import Any, NamedTuple


class Item(NamedTuple):
    """A key with its value, which is None if it is absent. The transaction's own writes have version 0."""

    key: bytes
    value: bytes | None
    version: int
    expire_time_microseconds: int = 0
    """The deadline of the key in Unix microseconds of cluster time, or 0 if it has none."""


@dataclass(frozen=True)
class Page:
    """One page of a scan, which read the keys from `covered_start` up to but excluding `covered_end`."""

    items: list[Item]
    continue_key: bytes | None
    """The `start` of the next page, or its `end` in a reverse scan. None after the last page."""
    covered_start: bytes
    covered_end: bytes


class Status(Enum):
    """The kind of an outcome. Only COMMITTED has an effect."""

    COMMITTED = "COMMITTED"
    CONFLICT = "CONFLICT"
    CONDITION_FAILED = "CONDITION_FAILED"
    DUPLICATE = "DUPLICATE"
    ABORTED = "ABORTED"


@dataclass(frozen=True)
class Conflict:
    """The key, or the range from `start` to `end`, that the commit at `version` overwrote."""

    reason: str
    key: bytes
    start: bytes
    end: bytes
    version: int
    winner_transaction_id: str


@dataclass(frozen=True)
class Failure:
    """A failed script, or a failed condition or add by its index among the conditions or the mutations."""

    reason: str
    index: int
    key: bytes
    version: int
    number: int


@dataclass(frozen=True)
class Outcome:
    """The final result of a transaction."""

    status: Status
    transaction_id: str = ""
    """Empty if the reads decided the transaction and no commit was sent."""
    version: int = 0
    """The version of the commit. For DUPLICATE, that of the first commit."""
    commit_time_microseconds: int = 0
    add_results: dict[int, int] = field(default_factory=dict)
    """The number that each add wrote, by the index of its mutation."""
    conflict: Conflict | None = None
    failures: list[Failure] = field(default_factory=list)
    script_result: bytes | None = None
    """What a script returned or passed to `seqkv.reject`, or its message if the failure is SCRIPT_ERROR."""


def decode_outcome(reply: list[Any]) -> Outcome:
    status, transaction_id, version, commit_time, add_results, conflict, failures = reply[:7]
    if conflict is not None:
        reason, key, start, end, winner_version, winner_id = conflict[:6]
        conflict = Conflict(reason.decode(), key, start, end, winner_version, winner_id.decode())
    return Outcome(
        Status(status.decode()),
        transaction_id.decode(),
        version,
        commit_time,
        dict(add_results),
        conflict,
        [Failure(failure[0].decode(), *failure[1:5]) for failure in failures],
        reply[7] if len(reply) > 7 else None,
    )


class Error(Exception):
    """A failed call. Unless it is an `OutcomeUnknownError`, the call had no effect."""

    def __init__(self, reason: str, message: str) -> None:
        super().__init__(f"{reason}: {message}")
        self.reason = reason
        """Stable and machine-readable, such as "OVERLOADED"."""
        self.message = message

    def __reduce__(self) -> tuple[Any, ...]:
        """Makes the error picklable, which a process pool needs in order to return it from a worker."""
        return restore_error, (type(self), self.args), self.__dict__


def restore_error(error_type: type[Error], arguments: tuple[Any, ...]) -> Error:
    """Skips `__init__`, whose parameters differ from `args`."""
    return error_type.__new__(error_type, *arguments)


class OutcomeError(Error):
    """A final outcome without effect. `reason` is the name of its status."""

    def __init__(self, outcome: Outcome) -> None:
        message = str(outcome.conflict or outcome.failures or "no effect")
        if outcome.failures and outcome.script_result is not None:
            message = f"{outcome.failures[0].reason}: {outcome.script_result[:512]!r}"
        super().__init__(outcome.status.name, message)
        self.outcome = outcome


class OutcomeUnknownError(Error):
    """The transaction may have committed. Repeat it with its idempotency key, or call `Client.get_outcome`."""

    def __init__(self, transaction_id: str, cause: Exception) -> None:
        super().__init__("OUTCOME_UNKNOWN", f"transaction {transaction_id}: {cause}")
        self.transaction_id = transaction_id
