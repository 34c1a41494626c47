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

ConsumerFunction = Callable[[Transaction, list[Event]], object]
TransactionRunner = Callable[[Callable[[Transaction], object]], object]


def consume_once(
    nodes: NodeSet, command: list[Argument], function: ConsumerFunction, run_transaction: TransactionRunner
) -> None:
    replies, key, version, value = nodes.call(command, min_attempt_timeout=SLOW_ATTEMPT_TIMEOUT)[:4]
    events = list(map(decode_event, replies))

    def run_attempt(transaction: Transaction) -> None:
        check_finished(function(transaction, events))
        transaction.require_version(key, version)
        transaction.put(key, value)

    try:
        if events:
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
