"""Commits one trade, or trades for SECONDS on THREADS threads: trade.py ENDPOINTS [SECONDS THREADS]."""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import seqkv

PLAYER_COUNT = 1_000_000
ITEM_COUNT = 6


def trade(client: seqkv.Client, idempotency_key: str | None = None) -> seqkv.Outcome:
    """Reads six item counts of each of two players, and moves one of each of three items."""
    players = random.sample(range(PLAYER_COUNT), 2)
    keys = [f"example/{player}/{item}" for item in range(ITEM_COUNT) for player in players]

    def move_items(transaction: seqkv.Transaction) -> None:
        for index, item in enumerate(transaction.get_many(keys)[:ITEM_COUNT]):
            transaction.put(item.key, str(int(item.value or b"100") + (1 if index % 2 else -1)))

    return client.run_transaction(move_items, idempotency_key=idempotency_key)


def time_trades(client: seqkv.Client, deadline: float) -> list[float]:
    """Trades until `deadline`, and returns the latencies in milliseconds."""
    latencies = []
    while (start := time.monotonic()) < deadline:
        trade(client)
        latencies.append(1000 * (time.monotonic() - start))
    return latencies


def main() -> None:
    with seqkv.Client(sys.argv[1]) as client:
        if len(sys.argv) < 4:
            for _ in range(2):
                print(trade(client, "example/trade/python").status.name)
            return
        seconds, thread_count = float(sys.argv[2]), int(sys.argv[3])
        with ThreadPoolExecutor(thread_count) as pool:
            results = pool.map(time_trades, [client] * thread_count, [time.monotonic() + seconds] * thread_count)
            latencies = sorted(latency for result in results for latency in result)
        count = len(latencies)
        print(
            f"{count / seconds:.0f} tx/s, p50 {latencies[count // 2]:.1f} ms, "
            f"p99 {latencies[count * 99 // 100]:.1f} ms, {time.process_time() * 1e6 / count:.0f} us of CPU each"
        )


if __name__ == "__main__":
    main()
