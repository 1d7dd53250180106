// A purchase that is safe to retry, with ioredis.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";

const BUY = readFileSync("../buy.lua", "utf8");
// Half of a token's life. Once the token has gone, a repeat would be applied again.
const REPEAT_FOR_MS = (Number(process.env.ONCE_TTL_S ?? 600) * 1000) / 2;
const WORTH_RETRYING = /^(TRYAGAIN|UNKNOWN|ERR max number of clients)/;
const store = new Redis(process.env.REDIS_URL ?? "redis://127.0.0.1:7001", {
  commandTimeout: 15_000,
  socketTimeout: 15_000,
  // Otherwise ioredis sends old commands when it reconnects, even those that have timed out.
  autoResendUnfulfilledCommands: false,
  maxRetriesPerRequest: 0,
});

// The order's id is the ONCE token, so the player pays once however often this sends it.
async function buy(order, player, item, price) {
  const deadline = performance.now() + REPEAT_FOR_MS;
  let last;
  for (let tries = 0; tries < 20 && performance.now() < deadline; tries++) {
    try {
      return await store.call("ONCE", order, "EVAL", BUY, 2, `{${player}}:gold`, `{${player}}:items`, item, price);
    } catch (error) {
      if (error.name === "ReplyError" && !WORTH_RETRYING.test(error.message)) throw error;
      last = error.message;
      await sleep(200);
    }
  }
  // TRYAGAIN speaks only of its own send. An earlier one may have been applied.
  throw new Error(`${order} may or may not have gone through; its last send got: ${last}`);
}

const player = randomUUID();
await store.set(`{${player}}:gold`, 100);
assert.equal(await buy("order-1", player, "sword", 70), 30);
assert.equal(await buy("order-1", player, "sword", 70), 30, "a repeat gets the first reply");
assert.equal(await store.get(`{${player}}:gold`), "30");
assert.deepEqual(await store.hgetall(`{${player}}:items`), { sword: "1" });
console.log("ioredis: ordered twice, paid once");
await store.quit();
