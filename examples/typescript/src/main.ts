// Runs one trade twice against SEQKV_ENDPOINT, by default the first node of `seqkv dev`.
import { Client } from "./client.js";
import { createTrade, getGold, prepareTrade, runTrade } from "./trade.js";

const client = new Client(process.env.SEQKV_ENDPOINT ?? "127.0.0.1:7400", { token: process.env.SEQKV_TOKEN });
try {
  const trade = createTrade();
  await prepareTrade(client, trade, 100n);
  console.log("trade:", await runTrade(client, trade));
  console.log("same trade again:", await runTrade(client, trade));
  console.log(`${trade.buyer} has ${await getGold(client, trade.buyer)} gold`);
} finally {
  client.close();
}
