"""The recipes of docs/recipes.md, with the keys of the Go code. Names in keys must not contain "/"."""

import base64
import json
import random
import re
import threading
import zlib
from collections.abc import Callable, Iterable, Iterator
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import seqkv

MAIL_TTL = 30 * 24 * 3600
# A sort key is a score as 8 hexadecimal digits that sort by descending score. Each of its 4 bytes is one level of a
# tree of counters: "rank-count/4/ffab" counts the players whose sort key starts with the 4 digits "ffab".
LEVEL_LENGTHS = (2, 4, 6, 8)
MAX_SCORE = 2**32 - 1
BID_SCRIPT, BANK_SCRIPT, SALE_SCRIPT = (
    Path(__file__).with_name(f"{name}.lua").read_text() for name in ("bid", "bank", "sale")
)


def trade_item(client: seqkv.Client, trade_id: str, seller: str, buyer: str, item: str, price: int) -> None:
    """Sells an item at most once for each `trade_id`."""
    if price < 0:
        raise ValueError(f"price is {price}, expected at least 0")

    def trade(tx: seqkv.Transaction) -> None:
        sold, bought = tx.get(f"player/{seller}/item/{item}"), f"player/{buyer}/item/{item}"
        tx.require_exists(sold.key)
        tx.require_absent(bought)
        tx.delete(sold.key)
        tx.put(bought, sold.value or b"", expire_time_microseconds=sold.expire_time_microseconds)
        tx.add(f"player/{buyer}/gold", -price, minimum=0)
        tx.add(f"player/{seller}/gold", price)

    client.run_transaction(trade, idempotency_key=f"trade/{trade_id}")


def place_bid(client: seqkv.Client, bid_id: str, auction: str, player: str, amount: int) -> None:
    """Takes `amount` from the player, and queues a refund for the previous bidder."""
    keys = [f"auction/{auction}", f"player/{player}/gold", "outbox/refund/"]
    client.run_script(BID_SCRIPT, keys, [player, amount], idempotency_key=f"bid/{bid_id}")


def transfer_guild_gold(client: seqkv.Client, transfer_id: str, guild: str, player: str, amount: int) -> None:
    """Deposits `amount` in the bank of a guild, or withdraws it if it is negative."""
    keys = [f"guild/{guild}/gold", f"player/{player}/gold", f"guild/{guild}/ledger/"]
    client.run_script(BANK_SCRIPT, keys, [player, amount], idempotency_key=f"transfer/{transfer_id}")


def buy_numbered_item(client: seqkv.Client, sale: str, player: str) -> int:
    """Returns the serial number of the player's item. A repeated call returns the same one."""
    keys = [f"sale/{sale}", f"player/{player}/gold", f"player/{player}/item/{sale}"]
    return int(client.run_script(SALE_SCRIPT, keys).script_result or b"")


def drain_outbox(client: seqkv.Client, prefix: str, handle: Callable[[seqkv.Transaction, bytes], None]) -> None:
    """Handles and removes each message of `prefix` exactly once, in commit order, until none is left."""
    while messages := scan_page(client, prefix, limit=100)[0].items:

        def handle_page(tx: seqkv.Transaction, messages: list[seqkv.Item] = messages) -> None:
            for message in messages:
                tx.require_exists(message.key)
                tx.delete(message.key)
                handle(tx, message.value or b"")

        try:
            client.run_transaction(handle_page)
        except seqkv.OutcomeError as error:
            # Another worker may have handled the page.
            if all(failure.key != messages[0].key for failure in error.outcome.failures):
                raise


def return_expired_listings(client: seqkv.Client, stop: threading.Event) -> None:
    """Gives each listing that expires back to its seller, exactly once, until `stop` is set."""

    def return_items(tx: seqkv.Transaction, events: list[seqkv.Event]) -> None:
        # Only an expiry has no ID.
        for change in (change for event in events if not event.transaction_id for change in event.changes):
            if change.previous is None or change.previous.value is None:
                raise RuntimeError(f"{change.key!r} has expired without a previous value")
            seller, _, item = change.previous.value.partition(b"/")
            tx.put(b"player/%s/item/%s" % (seller, change.key.removeprefix(b"listing/")), item)

    client.create_consumer("returns", "listing/", previous_values=True)
    client.run_consumer("returns", return_items, stop=stop)


def export_changes(client: seqkv.Client, send: Callable[[list[seqkv.Event]], None], stop: threading.Event) -> None:
    """Passes each change of the players to `send`, in order for each key, until `stop` is set."""
    client.create_consumer("analytics", "player/")
    client.run_consumer("analytics", lambda _, events: send(events), max_changes=10_000, lease=60, stop=stop)


def pay_refund(tx: seqkv.Transaction, message: bytes) -> None:
    """Handles a message of "outbox/refund/"."""
    refund = json.loads(message)
    tx.add(f"player/{refund['player']}/gold", refund["amount"])


def acquire_session(client: seqkv.Client, player: str, session_id: str, ttl: float) -> None:
    """Locks a player for `ttl` seconds. `session_id` must be unique to this login."""

    def acquire(tx: seqkv.Transaction) -> None:
        tx.require_absent(f"session/{player}")
        tx.put(f"session/{player}", session_id, ttl=ttl)

    client.run_transaction(acquire)


def save_state(client: seqkv.Client, player: str, session_id: str, state: bytes, ttl: float) -> None:
    """Writes `state` and renews the lock, unless the session has lost it."""

    def save(tx: seqkv.Transaction) -> None:
        tx.require_value(f"session/{player}", session_id)
        tx.put(f"session/{player}", session_id, ttl=ttl)
        tx.put(f"player/{player}/state", state)

    client.run_transaction(save)


def send_mail(tx: seqkv.Transaction, player: str, message: bytes) -> None:
    """Adds a message that expires after 30 days."""
    if tx.id is None:
        tx.get_many([])
    tx.put(f"mail/{player}/{tx.id}", message, ttl=MAIL_TTL)


def scan_page(client: seqkv.Client, prefix: str, limit: int = 0) -> tuple[seqkv.Page, int]:
    """Returns the first page of `prefix` and its version. A transaction without writes does not conflict."""
    pages: list[seqkv.Page] = []
    outcome = client.run_transaction(lambda tx: pages.append(tx.scan(prefix, limit=limit)))
    return pages[-1], outcome.version


def follow_mail(client: seqkv.Client, player: str) -> Iterator[tuple[bytes, bytes]]:
    """Yields the key and the text of each stored message of `player`, and then of each new one."""
    page, version = scan_page(client, f"mail/{player}/")
    if page.continue_key is not None:
        raise OverflowError(f"mailbox of {player!r} exceeds one page")
    yield from ((item.key, item.value or b"") for item in page.items)
    for event in client.watch(f"mail/{player}/", after_version=version):
        yield from ((change.key, change.value) for change in event.changes if change.kind == "PUT")


def add_to_counters(tx: seqkv.Transaction, sort_key: str, delta: int) -> None:
    """Reads nothing, so updates of different players do not conflict."""
    for length in LEVEL_LENGTHS:
        tx.add(f"rank-count/{length}/{sort_key[:length]}", delta)


def remove_score(tx: seqkv.Transaction, player: str) -> None:
    """Takes the player out of the ranking, but keeps "player/NAME/rank"."""
    if previous := tx.get(f"player/{player}/rank").value:
        tx.delete(f"rank/{previous.decode()}/{player}")
        add_to_counters(tx, previous.decode(), -1)


def set_score(tx: seqkv.Transaction, player: str, score: int) -> None:
    """Moves the player's entry in the ranking."""
    if not 0 <= score <= MAX_SCORE:
        raise ValueError(f"score is {score}, expected 0 to {MAX_SCORE}")
    remove_score(tx, player)
    sort_key = f"{MAX_SCORE - score:08x}"
    tx.put(f"player/{player}/rank", sort_key)
    tx.put(f"rank/{sort_key}/{player}", f"{player} {score}")
    add_to_counters(tx, sort_key, 1)


def get_top_scores(client: seqkv.Client) -> list[seqkv.Item]:
    return scan_page(client, "rank/", limit=10)[0].items


def get_rank(client: seqkv.Client, player: str) -> int:
    """Returns 1 plus the number of players with a higher score, or 0 if `player` has none."""
    rank = 0

    def sum_counters(tx: seqkv.Transaction) -> None:
        nonlocal rank
        sort_key = (tx.get(f"player/{player}/rank").value or b"").decode()
        rank = 1 if sort_key else 0
        for length in LEVEL_LENGTHS if sort_key else ():
            end = f"rank-count/{length}/{sort_key[:length]}"
            rank += sum(int(counter.value or 0) for counter in tx.scan(start=end[:-2], end=end).items)

    client.run_transaction(sum_counters)
    return rank


def join_queue(tx: seqkv.Transaction, pool: str, player: str) -> None:
    """Adds `player` to `pool`, such as a region and a skill range. Repeating it adds no second ticket."""
    tx.put(f"queue/{pool}/{zlib.crc32(player.encode()):08x}/{player}", player)


def match_players(client: seqkv.Client, pool: str, player_count: int) -> list[str]:
    """Takes `player_count` players out of `pool`, or none if it has fewer, and writes "player/NAME/match" of each.

    Workers that take the oldest tickets all conflict. So each attempt starts at a random key, and wraps around.
    """
    if player_count < 1:
        raise ValueError(f"player_count is {player_count}, expected at least 1")
    players: list[str] = []

    def start_match(tx: seqkv.Transaction) -> None:
        nonlocal players
        start = f"queue/{pool}/{random.getrandbits(32):08x}"
        # "0" follows "/".
        tickets = tx.scan(start=start, end=f"queue/{pool}0", limit=player_count).items
        if len(tickets) < player_count:
            tickets += tx.scan(start=f"queue/{pool}/", end=start, limit=player_count - len(tickets)).items
        players = [(ticket.value or b"").decode() for ticket in tickets] if len(tickets) == player_count else []
        for ticket, player in zip(tickets, players, strict=False):
            tx.delete(ticket.key)
            tx.put(f"player/{player}/match", "/".join(players))

    client.run_transaction(start_match)
    return players


def sum_gold(client: seqkv.Client) -> int:
    """Returns the gold of all players at one version, however long the scan takes."""
    with client.open_snapshot() as snapshot:
        return sum(int(item.value or 0) for item in snapshot.scan_all("player/") if item.key.endswith(b"/gold"))


def find_removals(client: seqkv.Client, player: str, since_microseconds: int) -> Iterator[seqkv.HistoryEntry]:
    """Yields the transactions that deleted a key of `player` since a time, newest first."""
    continue_version = 0
    while True:
        page = client.read_history(
            f"player/{player}/", since_microseconds=since_microseconds, continue_version=continue_version
        )
        if page.last_missing_version:
            raise LookupError(f"the archive lacks versions {page.first_missing_version} to {page.last_missing_version}")
        yield from (entry for entry in page.entries if any(change.kind == "DELETE" for change in entry.event.changes))
        if not (continue_version := page.continue_version):
            return


def return_item(client: seqkv.Client, ticket: str, player: str, item: str, time_microseconds: int) -> None:
    """Gives `player` an item as it was at a past time, at most once for each `ticket`."""
    key = f"player/{player}/item/{item}"
    rows = list(client.scan_as_of(start=key, end=key + "\0", time_microseconds=time_microseconds))
    if not rows:
        raise LookupError(f"{key!r} was absent at {time_microseconds}")

    def put_item(tx: seqkv.Transaction) -> None:
        tx.require_absent(key)
        tx.put(key, rows[0].value or b"", expire_time_microseconds=rows[0].expire_time_microseconds)

    client.run_transaction(put_item, idempotency_key=f"ticket/{ticket}", label=f"ticket {ticket}")


def parse_bytes(change: dict[str, Any], name: str) -> bytes:
    return str(change.get(name, "")).encode() + base64.b64decode(change.get(f"{name}_base64", ""))


def parse_change(change: dict[str, Any]) -> seqkv.Item:
    """Converts one change in the output of "seqkv history --json"."""
    value, expire_time = parse_bytes(change, "value"), 0
    if text := change.get("expire_time"):
        deadline = datetime.strptime(text, "%Y-%m-%dT%H:%M:%S.%f%z" if "." in text else "%Y-%m-%dT%H:%M:%S%z")
        expire_time = (deadline - datetime.fromtimestamp(0, timezone.utc)) // timedelta(microseconds=1)
    return seqkv.Item(parse_bytes(change, "key"), None if change.get("deleted") else value, 0, expire_time)


def require_unchanged(live: seqkv.Client, tx: seqkv.Transaction, versions: dict[bytes, int], last_version: int) -> int:
    """Makes `tx` fail if a key of `versions` was written after `last_version`. Returns the one for another attempt.

    An absent key has no version to show that, so `tx` reads it, and a watch covers the versions up to that read.
    """
    for key, version in versions.items():
        if version:
            tx.require_version(key, version)
    if absent_keys := [key for key, version in versions.items() if not version]:
        tx.get_many(absent_keys)
        for event in live.watch(start=min(absent_keys), end=max(absent_keys) + b"\0", after_version=last_version):
            if keys := [change.key for change in event.changes if change.kind == "PUT" and change.key in versions]:
                # The key has a later version or none.
                tx.require_version(keys[0], last_version)
                break
            last_version = event.version
            if last_version >= (tx.read_version or 0):
                break
    return last_version


def write_item(tx: seqkv.Transaction, item: seqkv.Item) -> None:
    """Gives a key the state in `item`."""
    match = re.fullmatch("player/([^/]+)/rank", item.key.decode(errors="surrogateescape"))
    if item.value is None:
        if match:
            remove_score(tx, match[1])
        tx.delete(item.key)
    elif match:
        set_score(tx, match[1], MAX_SCORE - int(item.value, 16))
    else:
        tx.put(item.key, item.value, expire_time_microseconds=item.expire_time_microseconds)


def undo_exploit(live: seqkv.Client, restored: seqkv.Client, history: Iterable[str], exploit_version: int) -> None:
    """Undoes the transaction with `exploit_version`, and each later one that wrote a key of an undone one.

    So a trade is undone for both partners or for neither. `restored` has the version before `exploit_version`, and
    `history` has the lines of "seqkv history --json" for all keys. It raises `OutcomeError` if they are stale.
    """
    # The current version of each key to undo, and the last write of each key that is not undone.
    versions: dict[bytes, int] = {}
    kept_items: dict[bytes, seqkv.Item] = {}
    deleted_ranges: list[tuple[bytes, bytes]] = []
    for event in map(json.loads, history):
        if (version := event["version"]) < exploit_version:
            continue
        for change in event["changes"]:
            if end := parse_bytes(change, "end"):
                deleted_ranges.append((parse_bytes(change, "start"), end))
        items = [parse_change(change) for change in event["changes"]]
        # The keys of the leaderboard follow from "player/NAME/rank". Idempotency keys stay, so that a late retry
        # cannot repeat an undone trade.
        items = [item for item in items if not item.key.startswith((b"rank/", b"rank-count/", b"trade/"))]
        # Keys that expire together do not depend on each other.
        for group in [items] if event.get("transaction_id") else [[item] for item in items]:
            if version == exploit_version or any(item.key in versions for item in group):
                versions.update((item.key, 0 if item.value is None else version) for item in group)
            else:
                kept_items.update((item.key, item) for item in group)
    if not versions:
        raise LookupError(f"history has no transaction with version {exploit_version}")
    for key, undo_version in versions.items():
        if key.startswith(b"undo/") and key != b"undo/%d" % exploit_version:
            raise ValueError(f"version {undo_version} is the undo of another exploit, which would take effect again")
    # A range delete is an item with an empty key.
    if b"" in versions or any(start <= key < end for key in versions for start, end in deleted_ranges):
        raise ValueError("a transaction to undo deletes a range, or a key to undo is in a deleted range")
    reads: list[list[seqkv.Item]] = []
    restored.run_transaction(lambda tx: reads.append(tx.get_many(versions)))

    def write_old_values(tx: seqkv.Transaction) -> None:
        nonlocal version
        version = require_unchanged(live, tx, versions, version)
        for item in reads[-1]:
            write_item(tx, kept_items.get(item.key, item))

    live.run_transaction(write_old_values, idempotency_key=f"undo/{exploit_version}")
