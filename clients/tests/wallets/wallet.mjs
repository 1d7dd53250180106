// Players on one connection of plain node-redis. ../proxied.py says what they do.

import { createClient } from "redis";

const store = await createClient({ url: `redis://127.0.0.1:${process.argv[2]}` }).connect();
const earn = await store.scriptLoad("return redis.call('INCR', KEYS[1]) -- node");
const payments = [
  (wallet) => store.incr(wallet),
  (wallet) => store.evalSha(earn, { keys: [wallet] }),
  async (wallet) => (await Promise.all([store.incr(wallet), store.get(wallet)]))[1],
  async (wallet) => (await store.multi().incr(wallet).incr("node-guild").exec())[0],
];

async function play(wallet) {
  for (let gold = 0; ; gold++) console.log(`${wallet} ${await payments[gold % 4](wallet)}`);
}

await Promise.all([0, 1, 2, 3, 4, 5, 6, 7].map((player) => play(`{node-${player}}`)));
