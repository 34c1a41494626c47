// Uses the npm packages redlock and rate-limiter-flexible, unchanged, through ioredis and node-redis.
const assert = require("node:assert/strict");
const Redis = require("ioredis");
const { createClient } = require("redis");
// Releases 4 and 5 of redlock differ in their export and in the name of the release method.
const Redlock = require("redlock").default ?? require("redlock");
const release = (lock) => (lock.release ?? lock.unlock).call(lock);
const { RateLimiterRedis } = require("rate-limiter-flexible");

const port = Number(process.argv[2]);

async function checkLocks(client) {
  const redlock = new Redlock([client], { retryCount: 0 });
  let lock = await redlock.acquire(["lock/a", "lock/b"], 600000);
  await assert.rejects(redlock.acquire(["lock/b", "lock/c"], 600000));
  assert.equal(await client.exists("lock/c"), 0);
  lock = await lock.extend(6000000);
  assert.ok((await client.pttl("lock/a")) > 600000);
  await release(lock);
  await release(await redlock.acquire(["lock/b"], 600000));
}

async function checkLimiter(options) {
  const limiter = new RateLimiterRedis({ points: 10, duration: 600, ...options });
  const results = await Promise.allSettled(Array.from({ length: 30 }, () => limiter.consume("alice")));
  assert.equal(results.filter((result) => result.status === "fulfilled").length, 10);
  assert.equal((await limiter.get("alice")).consumedPoints, 30);
  assert.equal((await limiter.reward("alice", 25)).remainingPoints, 5);
  await limiter.block("bob", 600);
  await assert.rejects(limiter.consume("bob"), (refusal) => refusal.msBeforeNext > 0);
  assert.equal(await limiter.delete("bob"), true);
}

async function main() {
  const ioredis = new Redis(port, "127.0.0.1");
  const nodeRedis = await createClient({ socket: { port, host: "127.0.0.1" } }).connect();
  await checkLocks(ioredis);
  await checkLimiter({ storeClient: ioredis, keyPrefix: "ioredis" });
  await checkLimiter({ storeClient: nodeRedis, useRedisPackage: true, keyPrefix: "node-redis" });
  await Promise.all([ioredis.quit(), nodeRedis.quit()]);
  console.log("ok");
}

main();
