"""Client for the seqkv transactional key-value store. Start with `Client.run_transaction`."""

from ._client import Client
from ._history import HistoryEntry, HistoryPage
from ._snapshot import Snapshot
from ._transaction import Transaction
from ._types import Conflict, Error, Failure, Item, Outcome, OutcomeError, OutcomeUnknownError, Page, Status
from ._watch import Change, Event, PreviousValue

__all__ = [
    "Change",
    "Client",
    "Conflict",
    "Error",
    "Event",
    "Failure",
    "HistoryEntry",
    "HistoryPage",
    "Item",
    "Outcome",
    "OutcomeError",
    "OutcomeUnknownError",
    "Page",
    "PreviousValue",
    "Snapshot",
    "Status",
    "Transaction",
]
