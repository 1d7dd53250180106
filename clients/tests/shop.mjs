// A player's commands through the JavaScript package. check.py says what a shop does.

import assert from "node:assert/strict";
import Redis from "onetrip-ioredis";
import { Leaderboard } from "redis-rank";

const [url, mode] = process.argv.slice(2);
const store = new Redis(url);
store.defineCommand("earn", { numberOfKeys: 1, lua: "return redis.call('INCR', KEYS[1]) -- js" });
const values = (results) => results.map(([error, value]) => error ?? value);
let isClosing = false;

async function deposit(own) {
  await own.watch("jsbank");
  const before = Number(await own.get("jsbank"));
  if ((await own.multi().set("jsbank", before + 1).exec()) === null) await deposit(own);
}

async function play(player) {
  const [gold, log, guild] = [`{js${player}}gold`, `{js${player}}log`, `js${player}guild`];
  // Another library, which is handed the client.
  const board = new Leaderboard(store, `js${player}board`, { sortPolicy: "high-to-low", updatePolicy: "aggregate" });
  // A WATCH needs a connection to itself.
  const own = player < 2 ? store.duplicate() : undefined;
  await assert.rejects(store.eval("return {err='UNKNOWN_ITEM'}", 1, gold), { message: "UNKNOWN_ITEM" });
  let rounds = 0;
  for (; !isClosing; rounds++) {
    assert.equal(await store.incr(gold), 3 * rounds + 1);
    const pipeline = store.pipeline().set(log, "a").incr(guild).get(log).append(log, "b").get(log);
    assert.deepEqual(values(await pipeline.exec()), ["OK", 2 * rounds + 1, "a", 2, "ab"]);
    assert.deepEqual(values(await store.multi().incr(gold).incr(guild).exec()), [3 * rounds + 2, 2 * rounds + 2]);
    assert.equal(await store.earn(gold), 3 * rounds + 3);
    assert.equal(await board.updateOne("ana", 1), rounds + 1);

    // These two are in different batches, and neither waits for the other's reply.
    const first = store.hset(`{js${player}}save`, "at", "first");
    await new Promise((resolve) => setTimeout(resolve, 5));
    await Promise.all([first, store.hset(`{js${player}}save`, "at", "second")]);
    assert.deepEqual(await store.hgetall(`{js${player}}save`), { at: "second" });

    if (own) await deposit(own);
    console.log("round");
  }
  await own?.quit();
  return rounds;
}

if (mode === "give-up") {
  store.repeatForMs = 4000;
  while (store.status !== "ready") await new Promise((resolve) => setTimeout(resolve, 5));
  await store.incr("lost").catch((error) => console.log(error.message));
} else if (mode === "wait") {
  store.repeatForMs = 8000;
  const news = store.duplicate();
  const heard = new Promise((resolve) => news.on("message", (_, message) => resolve(message)));
  await news.subscribe("jsnews");
  console.log("subscribed");
  await store.publish("jsnews", (await store.blpop("jobs", 0))[1]);
  console.log(await heard);
  await news.ping();
  await news.quit();
} else if (mode === "long") {
  store.repeatForMs = 8000;
  const pipeline = store.pipeline();
  for (let count = 0; count < 200; count++) pipeline.incr("jslong").ping();
  console.log(String(values(await pipeline.exec()).at(-2)));
} else {
  process.stdin.on("end", () => (isClosing = true)).resume();
  const rounds = await Promise.all([0, 1, 2, 3, 4, 5].map(play));
  assert.equal(Number(await store.get("jsbank")), rounds[0] + rounds[1]);
}
store.disconnect();
