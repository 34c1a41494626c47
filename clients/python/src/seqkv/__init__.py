"""Client for the seqkv transactional key-value store. Start with `Client.run_transaction`."""

from ._client import Client
from ._transaction import Transaction
from ._types import Conflict, Error, Failure, Item, Outcome, OutcomeError, OutcomeUnknownError, Page, Status

__all__ = [
    "Client",
    "Conflict",
    "Error",
    "Failure",
    "Item",
    "Outcome",
    "OutcomeError",
    "OutcomeUnknownError",
    "Page",
    "Status",
    "Transaction",
]
