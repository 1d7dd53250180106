// ioredis for Onetrip. The commands of each turn of the event loop go out as one BATCH, which is
// repeated until each has a reply that is final. docs/clients.md describes BATCH.
"use strict";

const { randomBytes } = require("node:crypto");
const { setTimeout: sleep } = require("node:timers/promises");
const { Command, Redis: PlainRedis, ReplyError } = require("ioredis");
const { Lanes, unitOf, unwrapped } = require("./lanes");

/** @typedef {import("./lanes").Unit} Unit */

/** A node answers by itself after 10 s, unless its machine has gone. */
const SILENCE_MS = 15_000;
const INVITES_REPEAT = /^(TRYAGAIN |UNKNOWN |ERR max number of clients)/;
const STILL_WAITING = "UNKNOWN still waiting";
const REFUSES_LOGIN = /^(WRONGPASS|NOAUTH)/;

class Redis extends PlainRedis {
  repeatForMs = 60_000;
  #lanes = new Lanes();
  #isFlushDue = false;
  /** @type {Command[]} A block must be in one batch, so its commands wait here for their EXEC. */
  #openBlock = [];
  /** @type {Command[]} */
  #untilReady = [];
  #isWatching = false;
  #hasLostWatch = false;
  /** @type {Error | undefined} */
  #connectionError;

  /** @param {any[]} args */
  constructor(...args) {
    super(args[0], args[1], args[2]);
    // The library itself must neither keep a command for later nor send it again.
    Object.assign(this.options, {
      autoResendUnfulfilledCommands: false,
      commandTimeout: undefined,
      enableOfflineQueue: false,
      maxRetriesPerRequest: 0,
      reconnectOnError: null,
      socketTimeout: Math.max(this.options.socketTimeout ?? 0, SILENCE_MS),
    });
    this.on("error", (error) => (this.#connectionError = error));
    this.on("ready", () => (this.#connectionError = undefined));
    for (const event of ["ready", "end"]) {
      this.on(event, () => this.#untilReady.splice(0).forEach((command) => this.#sendPlainly(command)));
    }
    this.on("close", () => (this.#hasLostWatch = true));
  }

  /** @param {any[]} args */
  static createClient(...args) {
    return new Redis(...args);
  }

  /**
   * @param {any} [override]
   * @returns {any}
   */
  duplicate(override) {
    const copy = new Redis({ ...this.options, ...override });
    return Object.assign(copy, { repeatForMs: this.repeatForMs });
  }

  /** @param {Command} command */
  sendCommand(command) {
    const [name] = unwrapped(command);
    if (this.status === "connect" && Command.checkFlag("HANDSHAKE_COMMANDS", name)) {
      return super.sendCommand(command);
    }
    if (name === "quit") {
      this.#quit(command);
    } else if (name.endsWith("subscribe") || (name === "ping" && this.condition?.subscriber)) {
      this.#sendPlainly(command);
    } else if (name === "multi" || this.#openBlock.length > 0) {
      this.#openBlock.push(command);
      if (name === "exec" || name === "discard") this.#enqueue(this.#openBlock.splice(0));
      else process.nextTick(() => this.#answerIfHeld(command));
    } else {
      this.#enqueue([command]);
    }
    return command.promise;
  }

  /** @param {Command} command */
  #answerIfHeld(command) {
    if (this.#openBlock.includes(command)) {
      command.resolve(Buffer.from(command === this.#openBlock[0] ? "OK" : "QUEUED"));
    }
  }

  /** @param {Command} command */
  async #quit(command) {
    while (!this.#lanes.isIdle()) await sleep(10);
    if (this.status === "ready") return super.sendCommand(command);
    this.disconnect();
    command.resolve(Buffer.from("OK"));
  }

  /**
   * No batch may have a subscriber's commands.
   * @param {Command} command
   */
  #sendPlainly(command) {
    if (this.status === "wait") this.connect().catch(() => {});
    if (this.status === "ready" || this.status === "end") super.sendCommand(command);
    else this.#untilReady.push(command);
  }

  /** @param {Command[]} commands */
  #enqueue(commands) {
    this.#lanes.waiting.push(unitOf(commands));
    this.#flushSoon();
  }

  #flushSoon() {
    if (this.#isFlushDue) return;
    this.#isFlushDue = true;
    setImmediate(() => {
      this.#isFlushDue = false;
      const units = this.#lanes.take();
      if (units.length > 0) this.#run(units);
    });
  }

  /** @param {Unit[]} units */
  async #run(units) {
    const commands = units.flatMap((unit) => unit.commands);
    // A script's command chooses between EVAL and EVALSHA as it is encoded, so that is done once.
    const encoded = commands.map((command) => command.toWritable(this));
    const [token, began] = [randomBytes(12).toString("base64url"), performance.now()];
    const wasWatching = this.#noteWatches(commands);
    const open = new Set(commands);
    /** @type {Error | undefined} */
    let problem;
    let [sends, lastReply, waitedMs] = [0, began, 0];

    for (let pauseMs = 5; ; pauseMs = Math.min(2 * pauseMs, 1000)) {
      if (this.status === "wait") this.connect().catch(() => {});
      if (this.status === "ready") {
        const header = [token, commands.length];
        if (sends++ > 0) {
          const answered = commands.findIndex((command) => open.has(command));
          header.push("AGAIN", Math.round(performance.now() - began), answered);
          if (waitedMs > 0) header.push("WAITED", waitedMs);
          // Its EXEC ends any WATCH that has begun since its first send.
          this.#hasLostWatch = true;
        }
        if (wasWatching && this.#hasLostWatch) header.push("LOSTWATCH");
        const [accepted, ...outcomes] = await this.#send(header, encoded);
        if (isFinal(accepted) && accepted.status === "rejected") {
          problem = accepted.reason;
          break;
        }
        const wereOpen = open.size;
        outcomes.forEach((outcome, place) => {
          if (outcome.status === "rejected" && !isFinal(outcome)) problem = outcome.reason;
          else if (open.delete(commands[place])) this.#settle(commands[place], outcome);
        });
        units = this.#release(units, open);
        if (open.size === 0) return;
        if (open.size < wereOpen) lastReply = performance.now();
        if (outcomes.some((outcome) => outcome.status === "rejected" && outcome.reason.message === STILL_WAITING)) {
          [lastReply, waitedMs, pauseMs] = [performance.now(), Math.floor(performance.now() - began), 5];
        }
      } else {
        problem = this.#connectionError ?? new Error("Connection is closed.");
        if (this.status === "end" || REFUSES_LOGIN.test(problem.message)) break;
      }
      if (performance.now() + pauseMs > lastReply + this.repeatForMs) break;
      await sleep(pauseMs * (0.5 + Math.random() / 2));
    }

    const unknown = `UNKNOWN it may or may not have been applied: ${problem?.message}`;
    open.forEach((command) => command.reject(sends > 0 ? new ReplyError(unknown) : problem));
    this.#release(units, new Set());
  }

  /**
   * Returns whether the batch began under a WATCH.
   * @param {Command[]} commands
   */
  #noteWatches(commands) {
    const wasWatching = this.#isWatching;
    for (const [name] of commands.map(unwrapped)) {
      if (name === "watch" && !wasWatching) this.#hasLostWatch = false;
      if (["watch", "unwatch", "exec", "discard"].includes(name)) this.#isWatching = name === "watch";
    }
    return wasWatching;
  }

  /**
   * @param {(string | number)[]} header
   * @param {(string | Buffer)[]} encoded
   */
  #send(header, encoded) {
    const copies = encoded.map((bytes) => Object.assign(new Command("batched"), { toWritable: () => bytes }));
    this.stream.cork();
    const replies = [new Command("batch", header), ...copies].map((copy) => super.sendCommand(copy));
    this.stream.uncork();
    return Promise.allSettled(replies);
  }

  /**
   * @param {Command} command
   * @param {PromiseSettledResult<unknown>} outcome
   */
  #settle(command, outcome) {
    command.setReplyContext(this.condition ?? this.options);
    if (outcome.status === "fulfilled") command.resolve(outcome.value);
    else command.reject(Object.assign(outcome.reason, { command: { name: command.name, args: command.args } }));
  }

  /**
   * Lets the commands behind the finished units go, and returns the other units.
   * @param {Unit[]} units
   * @param {Set<Command>} open
   */
  #release(units, open) {
    const isOpen = (/** @type {Unit} */ unit) => unit.commands.some((command) => open.has(command));
    units.filter((unit) => !isOpen(unit)).forEach((unit) => this.#lanes.release(unit));
    this.#flushSoon();
    return units.filter(isOpen);
  }
}

/** @param {PromiseSettledResult<unknown>} outcome */
function isFinal(outcome) {
  if (outcome.status === "fulfilled") return true;
  return outcome.reason instanceof ReplyError && !INVITES_REPEAT.test(outcome.reason.message);
}

module.exports = Redis;
// The class inherits getters of these names from the plain one.
Object.defineProperty(module.exports, "Redis", { value: Redis });
Object.defineProperty(module.exports, "default", { value: Redis });
