// Makes calls through ioredis. callers.py says what a caller does.

import { EventEmitter, on } from "node:events";
import { createInterface } from "node:readline";
import { setImmediate as nextTurn } from "node:timers/promises";
import PlainRedis from "ioredis";
import Redis from "onetrip-ioredis";

const [kind, port, username, password, repeatForS, protocol] = process.argv.slice(2);
const options = { host: "127.0.0.1", port: Number(port), username, password, protocol: Number(protocol) };
const store = kind === "plain" ? new PlainRedis(options) : new Redis(options);
store.repeatForMs = 1000 * repeatForS;
const heard = new EventEmitter();
const messages = on(heard, "message");

function text(reply) {
  if (reply instanceof Error) return `-${reply.message}`;
  return Array.isArray(reply) ? `[${reply.map(text).join(" ")}]` : String(reply ?? "nil");
}
const values = (results) => results?.map(([error, value]) => error ?? value) ?? "aborted";
const filled = (pipeline, commands) => commands.reduce((it, words) => it.call(...words), pipeline);
const event = (client, name) => new Promise((resolve) => client.once(name, resolve));

/** Leaves a read of the key under way, which holds back the writes on its tag. */
async function busy(key) {
  store.get(key);
  await nextTurn();
}

const own = {
  async overtaking_block(key) {
    await busy(key);
    const blocks = [store.multi().set(key, "mine").exec(), store.multi().incr(`${key}other`).exec()];
    return (await Promise.all(blocks)).map(values);
  },
  async overtaking_message(key) {
    await busy(key);
    const script = "return redis.call('PUBLISH', KEYS[1], 'first')";
    await store.pipeline().eval(script, 1, key).publish(key, "second").exec();
  },
  async block_behind_a_message(key) {
    const [published] = await Promise.allSettled([store.publish(key, "first"), store.multi().incr(key).exec()]);
    return published.reason;
  },
  async sort_and_delete(key) {
    const sorted = store.sort(`{${key}a}`, Buffer.from("STORE"), `{${key}b}`);
    await nextTurn();
    return Promise.all([sorted, store.del(`{${key}b}`)]);
  },
  async overtaking_subscription(key) {
    return Promise.all([store.incr(key), store.subscribe(key), store.ping()]);
  },
  several_subscriptions(key) {
    return Promise.all([store.subscribe(key), store.subscribe(`${key}other`), store.unsubscribe(key)]);
  },
  async call_without_reconnecting(key) {
    const client = new Redis({ ...options, retryStrategy: () => null });
    try {
      return await client.incr(key);
    } finally {
      client.disconnect();
    }
  },
  subscribe_beside_data(key) {
    return store.on("message", (_, message) => heard.emit("message", message)).subscribe(key);
  },
  subscriber_from_options(key) {
    return new Redis(store.options).on("message", (_, message) => heard.emit("message", message)).subscribe(key);
  },
  async reused_buffer(key) {
    const buffer = Buffer.alloc(1);
    await Promise.all(["a", "b", "c"].map((letter) => store.rpush(key, buffer.fill(letter))));
    return store.lrange(key, 0, -1);
  },
  async defined_script(key) {
    if (!store.pay) store.defineCommand("pay", { numberOfKeys: 1, lua: `return redis.call('DECR', KEYS[1]) -- ${key}` });
    return values(await store.multi().pay(key).pay(key).incr(`${key}swords`).exec());
  },
  async automatic_pipeline(key) {
    const automatic = store.duplicate({ enableAutoPipelining: true, keyPrefix: key });
    const replies = await Promise.all([...Array(50).keys()].map((player) => automatic.incrby(`${player}`, player)));
    return replies.every((reply, player) => reply === player) ? "OK" : replies;
  },
  async read_before_pop(key) {
    const read = store.get(key);
    const popped = store.blpop(`${key}jobs`, 0);
    await read;
    await store.duplicate().rpush(`${key}jobs`, "job");
    return (await popped)[1];
  },
  async watch_beside_a_long_pop(key) {
    const [watched, popped] = [store.watch(key), store.blpop(`${key}jobs`, 11)];
    await watched;
    await Promise.all([store.multi().incr(key).exec(), popped]);
    await store.pexpire(key, 9_000_000);
    return values(await store.multi().incr(key).exec());
  },
  suspended(key) {
    let date = Date.now();
    Date.now = () => (date += 3_600_000);
    return store.incr(key);
  },
  async close_between_messages(name) {
    await store.publish(name, "earlier");
    for (const close of ["disconnect", "quit"]) {
      await Promise.all([event(store, "end"), store[close]()]);
      await store.connect();
      await store.ping();
    }
    return store.publish(name, "later");
  },
  async last_write(key) {
    const written = store.incr(key);
    return Promise.all([written, store.quit()]);
  },
  cluster: () => new Redis.Cluster([options], { lazyConnect: true }),
  sentinels: () => new Redis({ sentinels: [options], name: "any", lazyConnect: true }),
};

const verbs = {
  call: (words) => store.call(...words),
  pipeline: async (...commands) => values(await filled(store.pipeline(), commands).exec()).map(text).join("\t"),
  async turn_by_turn(...commands) {
    const replies = [];
    for (const words of commands) {
      replies.push(store.call(...words));
      await nextTurn();
    }
    return (await Promise.all(replies)).join("\t");
  },
  block: async (...commands) => values(await filled(store.multi(), commands).exec()),
  watch: (keys) => store.watch(...keys),
  read: (keys) => store.get(...keys),
  unwatch: () => "OK",
  pop: (words) => store.blpop(...words),
  async subscribe(names) {
    const news = store.duplicate();
    news.on("message", (_, message) => heard.emit("message", message));
    await news.subscribe(...names);
    return "OK";
  },
  hear: async () => (await messages.next()).value[0],
  password(words) {
    store.options.password = words[0];
    return "OK";
  },
  own: ([name, key]) => own[name](key),
};

let isWatching = false;
for await (const line of createInterface({ input: process.stdin })) {
  const [verb, limitMs, ...texts] = line.split("\t");
  const commands = texts.map((command) => command.split(" ").map((word) => word.replaceAll("~", " ")));
  // Closing the client is the only way to give a call up.
  let ended;
  const giveUp = () => ((ended = event(store, "end")), store.disconnect());
  const timer = limitMs > 0 ? setTimeout(giveUp, limitMs) : undefined;
  if (verb === "unwatch" && isWatching) await store.unwatch();
  const reply = await (async () => verbs[verb](...commands))().catch((error) => error);
  if (["watch", "unwatch", "block"].includes(verb)) isWatching = verb === "watch" && reply === "OK";
  clearTimeout(timer);
  if (ended) await ended.then(() => store.connect()).catch(() => {});
  console.log(text(reply));
}
