// A purchase that is safe to retry, with ioredis.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";

const BUY = readFileSync("../buy.lua", "utf8");
const store = new Redis(process.env.REDIS_URL ?? "redis://127.0.0.1:7001", { commandTimeout: 15_000 });

// The order's id is the ONCE token, so however often this is sent, the player pays once. That matters
// even without this loop: ioredis sends unanswered commands again by itself when it reconnects.
async function buy(order, player, item, price) {
  for (let attempt = 1; ; attempt++) {
    try {
      return await store.call("ONCE", order, "EVAL", BUY, 2, `{${player}}:gold`, `{${player}}:items`, item, price);
    } catch (error) {
      const worthRetrying = error.name !== "ReplyError" || /^(TRYAGAIN|UNKNOWN)/.test(error.message);
      if (!worthRetrying || attempt === 20) throw error;
      await sleep(200);
    }
  }
}

const player = randomUUID();
await store.set(`{${player}}:gold`, 100);
assert.equal(await buy("order-1", player, "sword", 70), 30);
assert.equal(await buy("order-1", player, "sword", 70), 30, "a repeat gets the first reply");
assert.equal(await store.get(`{${player}}:gold`), "30");
assert.deepEqual(await store.hgetall(`{${player}}:items`), { sword: "1" });
console.log("ioredis: ordered twice, paid once");
await store.quit();
