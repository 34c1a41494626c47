"""Named consumers. The node divides the keys and tracks the position."""

import threading
from collections.abc import Callable
from contextlib import suppress

from ._connection import Argument
from ._nodes import OUTAGE_REASONS, SLOW_ATTEMPT_TIMEOUT, NodeSet
from ._transaction import Transaction, check_finished
from ._types import Error, OutcomeError
from ._watch import RETRY_DELAY, Event, decode_event

# The stored position resolves an unknown outcome.
RETRY_REASONS = OUTAGE_REASONS | {"CONFLICT", "ABORTED"}
# A creation needs another ID only after an abort or a concurrent deletion.
MAX_CREATION_IDS = 4

ConsumerFunction = Callable[[Transaction, list[Event]], object]
TransactionRunner = Callable[[Callable[[Transaction], object]], object]


def send_creation(nodes: NodeSet, command: list[Argument]) -> None:
    """The ID keeps a delayed attempt from creating the consumer again after its deletion."""
    for id_count in range(1, MAX_CREATION_IDS + 1):
        try:
            nodes.call([*command, "ID", nodes.call(["SEQKV.NEWID"])], min_attempt_timeout=SLOW_ATTEMPT_TIMEOUT)
            return
        except Error as error:
            if error.reason != "ID_REUSED" or id_count == MAX_CREATION_IDS:
                raise


def consume_once(
    nodes: NodeSet, command: list[Argument], function: ConsumerFunction, run_transaction: TransactionRunner
) -> None:
    replies, key, version, value = nodes.call(command, min_attempt_timeout=SLOW_ATTEMPT_TIMEOUT)[:4]

    def run_attempt(transaction: Transaction) -> None:
        # An earlier attempt may have modified its events.
        check_finished(function(transaction, list(map(decode_event, replies))))
        transaction.require_version(key, version)
        transaction.put(key, value)

    try:
        if replies:
            run_transaction(run_attempt)
    except OutcomeError as error:
        if all(failure.key != key for failure in error.outcome.failures):
            raise


def run_member(
    nodes: NodeSet,
    command: list[Argument],
    function: ConsumerFunction,
    run_transaction: TransactionRunner,
    stop: threading.Event,
) -> None:
    try:
        while not stop.is_set():
            try:
                consume_once(nodes, command, function, run_transaction)
            except Error as error:
                if error.reason not in RETRY_REASONS:
                    raise
                stop.wait(RETRY_DELAY)
    finally:
        # Otherwise the other members take over after the lease.
        with suppress(Error):
            nodes.call([*command, "LEAVE"])
