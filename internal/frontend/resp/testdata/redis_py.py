"""Uses the node at the port in argv[1] through redis-py."""

import sys
from concurrent.futures import ThreadPoolExecutor

import redis

client = redis.Redis(port=int(sys.argv[1]), client_name="test")
assert client.mset({"py/alice": 100, "py/bob": 0})


def transfer_one(pipeline: redis.client.Pipeline) -> None:
    alice, bob = pipeline.mget("py/alice", "py/bob")
    pipeline.multi()
    pipeline.mset({"py/alice": int(alice) - 1, "py/bob": int(bob) + 1})


with ThreadPoolExecutor(4) as pool:
    for future in [pool.submit(client.transaction, transfer_one, "py/alice", "py/bob") for _ in range(60)]:
        future.result()
assert client.mget("py/alice", "py/bob") == [b"40", b"60"]

# redis-py sends the whole pipeline before it reads, and the replies exceed the socket's buffers.
pipeline = client.pipeline(transaction=False)
for index in range(2000):
    pipeline.set("py/large", b"%010d" % index * 1000).get("py/large")
assert pipeline.execute()[1::2] == [b"%010d" % index * 1000 for index in range(2000)]

assert list(client.scan_iter("py/*", count=1)) == [b"py/alice", b"py/bob", b"py/large"]
assert client.set("py/alice", 1, nx=True) is None
print("ok")
