"""The lock of redis-py without scripts: `with client.lock("name", timeout=30, lock_class=Lock): ...`."""

import redis.lock
from redis.exceptions import LockNotOwnedError


class Lock(redis.lock.Lock):
    def do_release(self, expected_token: str) -> None:
        if not self.redis.execute_command("DELIFEQ", self.name, expected_token):
            raise LockNotOwnedError(f"cannot release {self.name!r}, which has expired or has another owner")

    def do_reacquire(self) -> bool:
        return self.do_extend(self.timeout, replace_ttl=True)

    def do_extend(self, additional_time: float, replace_ttl: bool) -> bool:
        milliseconds = int(additional_time * 1000) + (0 if replace_ttl else max(self.redis.pttl(self.name), 0))
        token = self.local.token
        if not self.redis.execute_command("SET", self.name, token, "IFEQ", token, "PX", milliseconds):
            raise LockNotOwnedError(f"cannot extend {self.name!r}, which has expired or has another owner")
        return True
