"""python_test.go runs this file against a node. test/recipes_test.go covers undo_exploit."""

import os
import queue
import random
import threading
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import seqkv

import recipes


class RecipesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = seqkv.Client(os.environ["SEQKV_RESP_ENDPOINT"])
        self.addCleanup(self.client.close)
        self.client.run_transaction(lambda tx: tx.delete_range("a", "z"))

    def list_values(self, prefix: str) -> dict[bytes, bytes | None]:
        return {item.key: item.value for item in recipes.scan_page(self.client, prefix)[0].items}

    def assert_condition_fails(self, function: Callable[[], None]) -> None:
        self.assertRaisesRegex(seqkv.OutcomeError, "CONDITION_FAILED", function)

    def test_support_ticket(self) -> None:
        key = "player/erin/item/sword"
        put_time = self.client.run_transaction(lambda tx: tx.put(key, "iron")).commit_time_microseconds
        loss = self.client.run_transaction(lambda tx: tx.delete(key), label="cleanup")
        self.assertEqual([], list(self.client.scan_as_of(key, version=loss.version)))
        (removal,) = recipes.find_removals(self.client, "erin", put_time)
        self.assertEqual("cleanup", removal.event.label)
        self.assertRaises(LookupError, recipes.return_item, self.client, "1", "erin", "sword", put_time - 1)
        for _ in range(2):
            recipes.return_item(self.client, "1", "erin", "sword", removal.event.commit_time_microseconds - 1)
        self.assertEqual({key.encode(): b"iron"}, self.list_values("player/"))

    def test_trade_and_audit(self) -> None:
        self.client.run_transaction(lambda tx: tx.put("player/alice/item/sword", "iron"))
        self.client.run_transaction(lambda tx: tx.add("player/bob/gold", 100))
        self.assert_condition_fails(lambda: recipes.trade_item(self.client, "1", "alice", "bob", "sword", 101))
        self.assert_condition_fails(lambda: recipes.trade_item(self.client, "2", "alice", "bob", "shield", 1))
        for _ in range(2):
            recipes.trade_item(self.client, "3", "alice", "bob", "sword", 30)
        expected = {b"player/alice/gold": b"30", b"player/bob/gold": b"70", b"player/bob/item/sword": b"iron"}
        self.assertEqual(expected, self.list_values("player/"))
        self.assertEqual(100, recipes.sum_gold(self.client))

    def test_expired_listing_is_returned_and_exported(self) -> None:
        self.client.create_consumer("returns", "listing/", previous_values=True)
        self.client.create_consumer("analytics", "player/")
        self.client.run_transaction(lambda tx: tx.put("listing/sword", "alice/iron", ttl=0.001))
        stop, exported = threading.Event(), queue.Queue[list[seqkv.Event]]()
        with ThreadPoolExecutor() as pool:
            members = [
                pool.submit(recipes.return_expired_listings, self.client, stop),
                pool.submit(recipes.export_changes, self.client, exported.put, stop),
            ]
            try:
                change = exported.get(timeout=60)[0].changes[0]
            finally:
                stop.set()
        self.assertEqual([None, None], [member.exception() for member in members])
        self.assertEqual((b"player/alice/item/sword", b"iron"), (change.key, change.value))

    def test_auction_bank_and_sale(self) -> None:
        def prepare(tx: seqkv.Transaction) -> None:
            tx.put("auction/axe", '{"price":0,"end_time":4000000000000000}')
            tx.put("sale/hat", '{"price":5,"stock":1,"sold":0}')
            tx.add("player/alice/gold", 100)
            tx.add("player/bob/gold", 100)

        self.client.run_transaction(prepare)
        recipes.place_bid(self.client, "1", "axe", "alice", 10)
        recipes.place_bid(self.client, "2", "axe", "bob", 20)
        with self.assertRaisesRegex(seqkv.OutcomeError, "SCRIPT_REJECTED: b'too low'"):
            recipes.place_bid(self.client, "3", "axe", "alice", 20)
        recipes.drain_outbox(self.client, "outbox/refund/", recipes.pay_refund)
        recipes.transfer_guild_gold(self.client, "4", "red", "bob", 30)
        self.assertEqual([1, 1], [recipes.buy_numbered_item(self.client, "hat", "alice") for _ in range(2)])
        expected = {b"player/alice/gold": b"95", b"player/alice/item/hat": b"1", b"player/bob/gold": b"50"}
        self.assertEqual(expected, self.list_values("player/"))

    def test_trade_keeps_the_deadline(self) -> None:
        self.client.run_transaction(lambda tx: tx.put("player/alice/item/pass", "", ttl=3600))
        expected = recipes.scan_page(self.client, "player/alice/item/")[0].items[0].expire_time_microseconds
        recipes.trade_item(self.client, "1", "alice", "bob", "pass", 0)
        bought = recipes.scan_page(self.client, "player/bob/item/")[0].items[0]
        self.assertEqual(expected, bought.expire_time_microseconds)

    def test_session_lock(self) -> None:
        recipes.acquire_session(self.client, "alice", "first", 3600)
        self.assert_condition_fails(lambda: recipes.acquire_session(self.client, "alice", "second", 3600))
        recipes.save_state(self.client, "alice", "first", b"saved", 0.001)
        while self.list_values("session/").get(b"session/alice") != b"second":
            with suppress(seqkv.OutcomeError):
                recipes.acquire_session(self.client, "alice", "second", 3600)
        self.assert_condition_fails(lambda: recipes.save_state(self.client, "alice", "first", b"stale", 3600))
        self.assertEqual({b"player/alice/state": b"saved"}, self.list_values("player/"))

    def test_mailbox(self) -> None:
        self.client.run_transaction(lambda tx: recipes.send_mail(tx, "alice", b"stored"))
        messages = recipes.follow_mail(self.client, "alice")
        key, message = next(messages)
        self.assertEqual(b"stored", message)
        # These commits fall between the scan and the start of the watch.
        self.client.run_transaction(lambda tx: tx.delete(key))
        for player in ("bob", "alice"):
            self.client.run_transaction(partial(recipes.send_mail, player=player, message=player.encode()))
        new_key, message = next(messages)
        self.assertEqual(b"alice", message)
        self.assertNotEqual(key, new_key)

    def test_leaderboard(self) -> None:
        generator, scores = random.Random(1), {}
        for _ in range(60):
            player, score = str(generator.randrange(30)), generator.getrandbits(generator.randint(1, 32))
            self.client.run_transaction(partial(recipes.set_score, player=player, score=score))
            scores[player] = score
        for player, score in scores.items():
            self.assertEqual(1 + sum(other > score for other in scores.values()), recipes.get_rank(self.client, player))
        self.assertEqual(0, recipes.get_rank(self.client, "absent"))
        top_scores = [int((item.value or b"").split()[1]) for item in recipes.get_top_scores(self.client)]
        self.assertEqual(sorted(scores.values(), reverse=True)[:10], top_scores)

    def test_matchmaking(self) -> None:
        for player in [*range(61), 0]:
            self.client.run_transaction(partial(recipes.join_queue, pool="eu", player=str(player)))

        def match_all(_: int) -> list[list[str]]:
            return list(iter(lambda: recipes.match_players(self.client, "eu", 3), []))

        with ThreadPoolExecutor(4) as pool:
            matches = [match for result in pool.map(match_all, range(4)) for match in result]
        self.assertEqual([3] * 20, [len(match) for match in matches])
        expected = {
            f"player/{player}/match".encode(): "/".join(match).encode() for match in matches for player in match
        }
        self.assertEqual(60, len(expected))
        self.assertEqual(expected, self.list_values("player/"))


if __name__ == "__main__":
    unittest.main()
