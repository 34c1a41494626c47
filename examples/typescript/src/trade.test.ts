// Needs a running node at SEQKV_ENDPOINT; test.sh starts one.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { after, type TestContext, test } from "node:test";
import { promisify } from "node:util";
import { Metadata, Server, ServerCredentials, credentials, status } from "@grpc/grpc-js";
import { Client, OutcomeUnknownError, getReason } from "./client.js";
import { KVServiceClient, type KVServiceServer, KVServiceService, ReadResponse } from "./gen/seqkv/v1/kv.js";
import { createTrade, getGold, prepareTrade, runTrade } from "./trade.js";

const endpoint = process.env.SEQKV_ENDPOINT;
assert.ok(endpoint, "SEQKV_ENDPOINT is not set; run test.sh");
const client = new Client(endpoint);
after(() => client.close());

type Fault = "lose request" | "lose response" | "refuse" | undefined;

/** Returns a client whose commits pass through a proxy that applies getFault to each one. */
async function startProxy(t: TestContext, getFault: (commitIndex: number) => Fault, resendTimeoutMs?: number): Promise<Client> {
  const upstream = new KVServiceClient(endpoint!, credentials.createInsecure());
  const refusal = new Metadata();
  refusal.set("seqkv-reason", "OVERLOADED");
  let commitCount = 0;
  const handlers: Partial<KVServiceServer> = {
    read: (call, callback) => upstream.read(call.request, callback),
    commit: (call, callback) => {
      const fault = getFault(commitCount++);
      if (fault === "refuse") {
        callback({ code: status.RESOURCE_EXHAUSTED, metadata: refusal });
      } else if (fault === "lose request") {
        callback({ code: status.UNAVAILABLE });
      } else {
        upstream.commit(call.request, (error, response) => callback(fault ? { code: status.UNAVAILABLE } : error, response));
      }
    },
  };
  t.after(() => upstream.close());
  return startServer(t, handlers, resendTimeoutMs);
}

/** Returns a client of a new server with handlers. */
async function startServer(t: TestContext, handlers: Partial<KVServiceServer>, resendTimeoutMs?: number): Promise<Client> {
  const server = new Server();
  server.addService(KVServiceService, handlers as KVServiceServer);
  const port = await promisify(server.bindAsync).call(server, "127.0.0.1:0", ServerCredentials.createInsecure());
  const proxied = new Client(`127.0.0.1:${port}`, { resendTimeoutMs });
  t.after(() => {
    proxied.close();
    server.forceShutdown();
  });
  return proxied;
}

test("a trade keeps the item's deadline", async () => {
  const trade = createTrade();
  await prepareTrade(client, trade, 100n);
  const getKey = (player: string) => Buffer.from(`player/${player}/item/${trade.item}`);
  const expireTime = new Date("2200-01-01T00:00:00.123Z");
  const { transactionId } = await client.read([]);
  await client.commit({ transactionId, mutations: [{ put: { key: getKey(trade.seller), expireTime } }] });
  assert.equal((await runTrade(client, trade)).kind, "committed");
  assert.deepEqual((await client.read([getKey(trade.buyer)])).entries[0]!.expireTime, expireTime);
});

test("a negative price is refused", async () => {
  const trade = { ...createTrade(), price: -1n };
  await prepareTrade(client, trade, 100n);
  await assert.rejects(runTrade(client, trade), RangeError);
  assert.equal(await getGold(client, trade.buyer), 100n);
});

test("concurrent repeats of a trade commit once", async () => {
  const trade = createTrade();
  await prepareTrade(client, trade, 100n);
  const results = await Promise.all(Array.from({ length: 8 }, () => runTrade(client, trade)));
  assert.deepEqual(results.map((result) => result.kind).sort(), ["committed", ...Array(7).fill("duplicate")]);
  assert.equal(await getGold(client, trade.buyer), 50n);
});

test("a buyer without enough gold pays nothing", async () => {
  const trade = createTrade();
  await prepareTrade(client, trade, 49n);
  assert.equal((await runTrade(client, trade)).kind, "condition failed");
  assert.equal(await getGold(client, trade.buyer), 49n);
});

test("a scan of a long snapshot does not see later commits", async () => {
  const prefix = `${randomUUID()}/`;
  const putAll = async (value: string) => {
    const mutations = ["a", "b", "c"].map((name) => ({ put: { key: Buffer.from(prefix + name), value: Buffer.from(value) } }));
    await client.commit({ transactionId: (await client.read([])).transactionId, mutations });
  };
  await putAll("old");
  const values = [];
  for await (const entry of client.scanSnapshot(Buffer.from(prefix), 1)) {
    values.push(entry.value.toString());
    await putAll("new");
  }
  assert.deepEqual(values, ["old", "old", "old"]);
});

test("an invalid request is refused with its reason", async () => {
  await assert.rejects(client.commit({ transactionId: "1" }), (error) => getReason(error) === "INVALID_ARGUMENT");
});

for (const faults of [["lose request"], ["lose response"], ["lose response", "refuse"]] satisfies Fault[][]) {
  test(`a trade commits once after: ${faults.join(", ")}`, async (t) => {
    const trade = createTrade();
    await prepareTrade(client, trade, 100n);
    const proxied = await startProxy(t, (commitIndex) => faults[commitIndex]);
    assert.equal((await runTrade(proxied, trade)).kind, "committed");
    assert.equal(await getGold(client, trade.buyer), 50n);
  });
}

test("a late response does not answer a later request", async (t) => {
  // The server answers its first request only after the second one.
  const firstArrival = new EventTarget();
  let answerFirst: (() => void) | undefined;
  const read: KVServiceServer["read"] = (call, callback) => {
    const answer = () => callback(null, ReadResponse.fromPartial({ entries: [{ value: call.request.keys[0] }] }));
    if (answerFirst) {
      answer();
    } else {
      answerFirst = answer;
      firstArrival.dispatchEvent(new Event("request"));
    }
  };
  const delayed = await startServer(t, { read });
  const first = delayed.read([Buffer.from("first")]);
  await once(firstArrival, "request");
  assert.equal((await delayed.read([Buffer.from("second")])).entries[0]!.value.toString(), "second");
  answerFirst!();
  assert.equal((await first).entries[0]!.value.toString(), "first");
});

test("refused resends leave the outcome unknown, and the idempotency key resolves it", async (t) => {
  const trade = createTrade();
  await prepareTrade(client, trade, 100n);
  const proxied = await startProxy(t, (commitIndex) => (commitIndex === 0 ? "lose response" : "refuse"), 500);
  await assert.rejects(runTrade(proxied, trade), OutcomeUnknownError);
  assert.equal((await runTrade(client, trade)).kind, "duplicate");
  assert.equal(await getGold(client, trade.buyer), 50n);
});
