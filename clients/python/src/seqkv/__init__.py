"""Client for the seqkv transactional key-value store. Start with `Client.run_transaction`."""

from ._client import Client
from ._snapshot import Snapshot
from ._transaction import Transaction
from ._types import Conflict, Error, Failure, Item, Outcome, OutcomeError, OutcomeUnknownError, Page, Status
from ._watch import Change, Event

__all__ = [
    "Change",
    "Client",
    "Conflict",
    "Error",
    "Event",
    "Failure",
    "Item",
    "Outcome",
    "OutcomeError",
    "OutcomeUnknownError",
    "Page",
    "Snapshot",
    "Status",
    "Transaction",
]
