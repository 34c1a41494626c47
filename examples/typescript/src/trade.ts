import { type Client, OutcomeUnknownError } from "./client.js";
import { Status } from "./gen/seqkv/v1/kv.js";

const MAX_ATTEMPTS = 20;
const TRANSACTION_ID_PATTERN = /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/;

export interface Trade {
  /** Names the trade across retries and crashes of the game server. */
  id: string;
  seller: string;
  buyer: string;
  item: string;
  price: bigint;
}

export type TradeResult =
  | { kind: "committed" | "duplicate"; version: bigint }
  | { kind: "item missing" | "condition failed" | "too many conflicts" };

const getGoldKey = (player: string) => Buffer.from(`player/${player}/gold`);
const getItemKey = (player: string, item: string) => Buffer.from(`player/${player}/item/${item}`);

/** Gives the seller the item and the buyer gold. */
export async function prepareTrade(client: Client, trade: Trade, gold: bigint): Promise<void> {
  const { transactionId } = await client.read([]);
  const outcome = await client.commit({
    transactionId,
    mutations: [
      { put: { key: getItemKey(trade.seller, trade.item), value: Buffer.from("iron") } },
      { add: { key: getGoldKey(trade.buyer), delta: gold } },
    ],
  });
  if (outcome.status !== Status.STATUS_COMMITTED) {
    throw new Error(`set-up ended with ${Status[outcome.status]}`);
  }
}

export async function getGold(client: Client, player: string): Promise<bigint> {
  const { entries } = await client.read([getGoldKey(player)]);
  return BigInt(entries[0]!.value.toString());
}

/** Moves the item to the buyer and the price to the seller, at most once per trade.id. */
export async function runTrade(client: Client, trade: Trade): Promise<TradeResult> {
  if (trade.price < 0n) {
    throw new RangeError(`price is ${trade.price}, expected at least 0`);
  }
  const idempotencyKey = Buffer.from(`trade/${trade.id}`);
  const sellerKey = getItemKey(trade.seller, trade.item);
  const buyerKey = getItemKey(trade.buyer, trade.item);
  for (let attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
    const { entries, readVersion, transactionId } = await client.read([idempotencyKey, sellerKey]);
    const [receipt, item] = entries;
    if (receipt!.exists) {
      if (!TRANSACTION_ID_PATTERN.test(receipt!.value.toString())) {
        throw new Error(`idempotency key ${idempotencyKey} holds ordinary data`);
      }
      return { kind: "duplicate", version: receipt!.version };
    }
    if (!item!.exists) {
      return { kind: "item missing" };
    }
    const outcome = await client.commit({
      transactionId,
      idempotencyKey,
      readVersion,
      readKeys: [sellerKey],
      conditions: [{ key: buyerKey, exists: false }],
      mutations: [
        { delete: { key: sellerKey } },
        // A Date rounds the deadline down to a millisecond.
        { put: { key: buyerKey, value: item!.value, expireTime: item!.expireTime } },
        { add: { key: getGoldKey(trade.buyer), delta: -trade.price, min: 0n } },
        { add: { key: getGoldKey(trade.seller), delta: trade.price } },
      ],
    });
    switch (outcome.status) {
      case Status.STATUS_COMMITTED:
        return { kind: "committed", version: outcome.version };
      case Status.STATUS_DUPLICATE:
        return { kind: "duplicate", version: outcome.version };
      case Status.STATUS_CONDITION_FAILED:
        return { kind: "condition failed" };
      case Status.STATUS_CONFLICT:
      case Status.STATUS_ABORTED:
        // Final and without effect, so the next attempt may read again and use a new ID.
        // It needs no backoff, because the sequencer orders the retries.
        break;
      default:
        throw new OutcomeUnknownError(transactionId, new Error(`unknown status ${outcome.status}`));
    }
  }
  return { kind: "too many conflicts" };
}

/** Returns a trade between two new players. */
export function createTrade(): Trade {
  const id = crypto.randomUUID().slice(0, 8);
  return { id, seller: `alice-${id}`, buyer: `bob-${id}`, item: "sword", price: 50n };
}
