"""python_test.go runs this file against a node."""

import os
import unittest

import redis
from redis.exceptions import LockNotOwnedError


class LockTest(unittest.TestCase):
    def test_only_the_owner_extends_and_releases(self) -> None:
        client = redis.Redis.from_url("redis://" + os.environ["SEQKV_RESP_ENDPOINT"])
        first, second = (client.lock("lock", timeout=1000) for _ in range(2))
        with first:
            self.assertFalse(second.acquire(blocking=False))
            first.extend(1000)
            self.assertGreater(client.ttl("lock"), 1000)
            first.reacquire()
            self.assertLessEqual(client.ttl("lock"), 1000)
        self.assertTrue(first.acquire(blocking=False))
        first.extend(0.001, replace_ttl=True)
        with second:
            self.assertRaises(LockNotOwnedError, first.reacquire)
            self.assertRaises(LockNotOwnedError, first.release)


if __name__ == "__main__":
    unittest.main()
