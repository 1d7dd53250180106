// Has the element of an unanswered pop put back. A QUIT needs a sound connection for that, and
// comes too late for a reply that is on its way.
"use strict";

const { setTimeout: sleep } = require("node:timers/promises");
const { Redis: PlainRedis } = require("ioredis");
const { isFinal } = require("./batch");

/** Half of a token's usual life. */
const GIVE_UP_FOR_MS = 300_000;
const PAUSE_MS = 1_000;
/** Each pop that is being given up has a connection. */
let room = 256;

/**
 * Its pauses keep no program from ending.
 * @param {import("ioredis").RedisOptions} options
 * @param {import("./batch").Batch} batch
 */
async function giveUp(options, batch) {
  if (room === 0) return;
  room--;
  const { name, args } = batch.calls[0].command;
  const end = performance.now() + GIVE_UP_FOR_MS;
  while (!(await send(options, [batch.token, name, ...args]).catch(isFinal)) && performance.now() < end) {
    await sleep(PAUSE_MS, undefined, { ref: false });
  }
  room++;
}

/**
 * @param {any} options
 * @param {any[]} args Their keys have the client's prefix already.
 */
async function send(options, args) {
  const client = new PlainRedis({ ...options, keyPrefix: "", lazyConnect: true, retryStrategy: null });
  client.on("error", () => {});
  try {
    await client.connect();
    return await client.call("giveup", args);
  } finally {
    if (client.status !== "end") client.disconnect();
  }
}

module.exports = { giveUp };
