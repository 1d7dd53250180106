// A purchase that is safe to retry, with ioredis.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import Redis from "onetrip-ioredis";

const BUY = readFileSync("../buy.lua", "utf8");
const store = new Redis(process.env.REDIS_URL ?? "redis://127.0.0.1:7001");

// The package repeats this until it is answered. With the order's id as a token of our own, the
// player also pays once if the order itself comes twice.
function buy(order, player, item, price) {
  return store.call("ONCE", order, "EVAL", BUY, 2, `{${player}}:gold`, `{${player}}:items`, item, price);
}

const player = randomUUID();
await store.set(`{${player}}:gold`, 100);
assert.equal(await buy("order-1", player, "sword", 70), 30);
assert.equal(await buy("order-1", player, "sword", 70), 30, "a repeat gets the first reply");
assert.equal(await store.get(`{${player}}:gold`), "30");
assert.deepEqual(await store.hgetall(`{${player}}:items`), { sword: "1" });
console.log("ioredis: ordered twice, paid once");
await store.quit();
