// ioredis for Onetrip. The commands of each turn of the event loop go out as one BATCH, which is
// repeated until each has a reply that is final.
"use strict";

const { randomInt } = require("node:crypto");
const { Command, Redis: PlainRedis, ReplyError } = require("ioredis");
const { Batch, ENDS_BLOCK, Watch, isFinal, isOutOfTouch } = require("./batch");
const { Clock } = require("./clock");
const { giveUp } = require("./giving-up");
const { Lanes, callOf, isPop, unitOf } = require("./lanes");
const { resetAtClose } = require("./resetting");
const { Subscriptions } = require("./subscriptions");
const { Window } = require("./window");

/** @typedef {import("./lanes").Call} Call */

/** A node answers by itself after 10 s, unless its machine has gone. */
const SILENCE_MS = 15_000;
const REFUSES_LOGIN = /^(WRONGPASS|NOAUTH)/;
const REFUSED_OPTIONS = ["sentinels", "monitor", "himportFieldsets"];

class Redis extends PlainRedis {
  repeatForMs = 60_000;
  #lanes = new Lanes();
  #isFlushDue = false;
  /** @type {Set<Batch>} Those under way, in the order of their calls. */
  #batches = new Set();
  /** @type {Call[]} A block must be in one batch, so its commands wait here for their EXEC. */
  #openBlock = [];
  #watch = new Watch();
  #subscriptions = new Subscriptions();
  #lastReply = 0;
  /** @type {unknown} The last one that a batch was sent on. */
  #resettingStream;
  /** @type {unknown} The last one whose node has answered our own questions. */
  #greetedStream;
  /** @type {Clock | undefined} That of this stream. */
  #clock;
  #window = new Window();
  /**
   * The epoch rises as a stream is lost or given up, so that a message which its node still holds is dropped.
   * It stays when the application closes one with all answered, whose last messages may be on their way.
   */
  #sender = { id: randomInt(2 ** 48 - 1), epoch: 0, nextEpoch: 0 };
  /** @type {string[][]} The arguments of the CLIENT ORDER that has fixed this client's order, if any. */
  #ownOrder = [];

  /** @param {any[]} args */
  constructor(...args) {
    const refused = REFUSED_OPTIONS.find((option) => args.some((argument) => argument?.[option]));
    if (refused) throw new TypeError(`Onetrip has nothing for the option ${refused}; leave it out`);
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
    // An outage is no unhandled error, since the commands wait it out.
    this.on("error", () => {});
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

  /**
   * Listeners would not do, since the application may remove them all.
   * @param {string | symbol} event
   * @param {any[]} args
   */
  emit(event, ...args) {
    if (event === "close") {
      this.#watch.isLost = true;
      // The library must renew no subscription. Its option stays, since other clients may copy that.
      Object.assign(this, { prevCondition: null });
      if (!this.options.autoResubscribe) this.#subscriptions.clear();
    }
    if (event === "connect") this.#greet();
    if (event === "ready") this.#renewSubscriptions();
    const isRefused = event === "error" && REFUSES_LOGIN.test(args[0]?.message);
    if (isRefused || (event === "error" && !isFinal(args[0]))) {
      this.#batches.forEach((batch) => batch.noteFailedTry(args[0]));
    }
    if (isRefused || event === "ready" || event === "end") this.#batches.forEach((batch) => batch.wake());
    return super.emit(event, ...args);
  }

  disconnect(reconnect = false) {
    if (!reconnect && this.#isWritable()) {
      // The plain library would have written these already.
      this.#flush();
      // The node then knows that no repeat will come, and puts back what the pop has taken.
      const popping = [...this.#batches].find((batch) => isPop(batch.calls[0].name));
      if (popping) this.#write(new Command("QUIT", [popping.token])).catch(() => {});
    }
    if (this.#isWritable() && [...this.#batches].every((batch) => batch.unanswered.size === 0)) this.#keepEpoch();
    if (!reconnect) this.#batches.forEach((batch) => (batch.isHopeless = true));
    super.disconnect(reconnect);
  }

  /**
   * @param {Command} command
   * @param {unknown} [pipeline]
   */
  sendCommand(command, pipeline) {
    if (this.status === "connect" && !pipeline && Command.checkFlag("HANDSHAKE_COMMANDS", command.name)) {
      return super.sendCommand(command);
    }
    // Each unit has the sources of its scripts. After a NOSCRIPT, the rest of a block would run
    // without its script, and the library's repeat of a lone one would come behind later calls.
    const block = this.#openBlock;
    const call = callOf(command, block);
    block.push(call);
    if (block[0].name === "multi" && !ENDS_BLOCK.includes(call.name)) {
      const reply = Buffer.from(block.length === 1 ? "OK" : "QUEUED");
      process.nextTick(() => block === this.#openBlock && command.resolve(reply));
    } else {
      this.#openBlock = [];
      this.#lanes.waiting.push(unitOf(block));
      this.#flushSoon();
    }
    return command.promise;
  }

  /** Its questions go with the library's handshake, which lets only some names through. */
  async #greet() {
    const { stream } = this;
    const ask = (/** @type {Command} */ question) =>
      this.#write(Object.assign(new Command("client"), { toWritable: () => question.toWritable(stream) }));
    this.#sender.epoch = this.#sender.nextEpoch++;
    const mayGoByTag = this.#ownOrder.every(([, order]) => order.toLowerCase() === "tag");
    const settings = [["from", this.#sender.id, this.#sender.epoch], ...this.#ownOrder, ...(mayGoByTag ? [["order"]] : [])];
    const questions = [new Command("sent"), ...settings.map((words) => new Command("client", words))];
    // An earlier release refuses them.
    const answers = await Promise.allSettled(questions.map(ask));
    if (stream !== this.stream) return;
    if (answers.some((it) => it.status === "rejected" && !isFinal(it.reason))) return void stream.end();
    const [reading, order] = [answers[0], answers[answers.length - 1]];
    const hasClock = reading.status === "fulfilled" && Array.isArray(reading.value);
    this.#clock = hasClock ? new Clock(/** @type {unknown[]} */ (reading.value)) : undefined;
    this.#lanes.ordersByTag = order.status === "fulfilled" && String(order.value) === "tag";
    this.#greetedStream = stream;
    if (this.#isWritable()) this.#batches.forEach((batch) => batch.wake());
  }

  #keepEpoch() {
    this.#sender.nextEpoch = this.#sender.epoch;
  }

  #flushSoon() {
    if (this.#isFlushDue) return;
    this.#isFlushDue = true;
    setImmediate(() => {
      this.#isFlushDue = false;
      this.#flush();
    });
  }

  #flush() {
    const units = this.#lanes.take(this.#window.roomBytes());
    if (units.length > 0) this.#run(new Batch(units, this.#watch, this.#lastReply));
  }

  /** @param {Batch} batch */
  async #run(batch) {
    this.#batches.add(batch);
    this.#window.usedBytes += batch.bytes;
    batch.isByTag = this.#lanes.ordersByTag;
    // Another user may have another order.
    const changesOrder = (/** @type {Call} */ call) => ["auth", "hello", "reset"].includes(call.name) || setsOrder(call);
    if (batch.calls.some(changesOrder)) this.#lanes.ordersByTag = false;
    if (batch.calls[0].name === "quit") await this.#quit(batch);
    else await this.#repeat(batch);
    this.#batches.delete(batch);
    const [oldest] = this.#batches;
    if (oldest?.isByTag && !this.#lanes.ordersByTag) oldest.wake();
    // As in the other packages, the rest of a long pipeline shares the doubt of its beginning.
    const isRestInDoubt = this.#window.roomBytes() <= 0 && batch.unanswered.size > 0 && batch.isInDoubt();
    if (isRestInDoubt) this.#lanes.waiting.forEach((unit) => (unit.isInDoubt = true));
    this.#window.usedBytes -= batch.bytes;
    if (isPop(batch.calls[0].name) && batch.sends > 0 && batch.unanswered.size > 0) giveUp(this.options, batch);
    // A caller whose WATCH has failed sends no UNWATCH. A block that did not wait to hear so is aborted.
    if (batch.beginsWatch && batch.unanswered.size > 0) {
      this.#watch.isLost = true;
      this.#lanes.waiting.push(unitOf([callOf(new Command("unwatch", [], {}, () => {}), this)]));
    }
    // The node has not seen the command that was to end the WATCH.
    if (batch.wasWatching && !this.#watch.isInForce && batch.sends === 0) this.stream?.destroy();
    batch.unanswered.forEach((call) => call.command.reject(batch.failure()));
    this.#release(batch.units);
  }

  /** @param {Batch} batch */
  async #repeat(batch) {
    if (this.status === "wait") this.connect().catch(() => {});
    while (this.status !== "end" && !batch.isHopeless) {
      if (this.#wouldOvertake(batch)) batch.lastReply = Math.max(batch.lastReply, this.#lastReply);
      else if (this.#isWritable()) await this.#exchange(batch);
      if (!batch.mayGoOn(this.repeatForMs)) return;
      const pauseMs = batch.nextPauseMs();
      if (pauseMs === 0) continue;
      await new Promise((resolve) => {
        const timer = setTimeout(resolve, pauseMs);
        batch.wake = () => resolve(clearTimeout(timer));
      });
    }
  }

  /**
   * The batches from before a change of the order may have calls from after it, so they go one by one.
   * @param {Batch} batch
   */
  #wouldOvertake(batch) {
    const [oldest] = this.#batches;
    return batch.isByTag && !this.#lanes.ordersByTag && batch !== oldest;
  }

  /** @param {Batch} batch */
  async #quit(batch) {
    const [call] = batch.calls;
    if (this.#isWritable()) await this.#write(new Command("quit")).then(() => this.#keepEpoch(), () => {});
    else if (this.status === "end") return;
    else this.disconnect();
    this.#settle(batch, call, { status: "fulfilled", value: Buffer.from("OK") });
  }

  /** @param {Batch} batch */
  async #exchange(batch) {
    const noteReplies = this.#window.timeSend();
    const { header, calls, isBrief } = batch.beginSend(this.#clock, this.#window.usedBytes);
    const isSubscriber = this.condition?.protocol === 2 && !this.#subscriptions.isEmpty();
    // No batch may have a subscriber's commands, and they are safe to repeat without one.
    const isBare = isSubscriber || calls[0].name.endsWith("subscribe");
    const { stream } = this;
    if (stream !== this.#resettingStream) resetAtClose((this.#resettingStream = stream), () => this.#needsReset());
    stream.cork();
    if (isBare && this.condition?.protocol === 3) this.#fixOrder();
    const acceptance = isBare ? undefined : this.#write(new Command("batch", header));
    acceptance?.then((reply) => batch.noteAcceptance(reply), () => {});
    const replies = calls.map(({ name, command, bytes }) => {
      if (isBare && !Command.checkFlag("VALID_IN_SUBSCRIBER_MODE", name)) return Promise.reject(notForSubscribers());
      const copy = isBare ? new Command(name, command.args) : new Command("batched");
      return this.#write(Object.assign(copy, { toWritable: () => (isBrief && !isBare ? "" : bytes) }));
    });
    stream.uncork();
    const [accepted, ...outcomes] = await Promise.allSettled([acceptance, ...replies]);
    if (accepted.status === "fulfilled" && !isBrief && !isPop(calls[0].name)) noteReplies();
    // Without BATCH, all are sent again if one must be, and so none is final yet.
    const refusal = isBare ? outcomes.find((it) => it.status === "rejected" && !isFinal(it.reason)) : accepted;
    if (refusal?.status === "rejected") batch.noteFailedTry(refusal.reason);
    if (refusal?.status !== "rejected" || batch.isMessages) {
      outcomes.forEach((outcome, place) => this.#settle(batch, calls[place], outcome));
    }
    batch.endSend();
    this.#lastReply = Math.max(this.#lastReply, batch.lastReply);
    this.#release(batch.takeAnswered());
    // This only ends the writing, so the other batches under way still get their replies.
    const mayLeave = stream === this.stream && this.#isWritable();
    if (mayLeave && outcomes.some(isOutOfTouch) && this.#wouldReconnect()) this.disconnect(true);
  }

  /** A node hangs up on a client that goes by an order which has ended, and a subscriber would miss messages. */
  #fixOrder() {
    if (this.#ownOrder.length > 0) return;
    this.#ownOrder = [["order", "connection"]];
    this.#lanes.ordersByTag = false;
    this.#write(new Command("client", this.#ownOrder[0])).catch(() => {});
  }

  /** A strategy that gives no number ends the client for good. */
  #wouldReconnect() {
    const { retryStrategy } = this.options;
    return typeof retryStrategy === "function" && typeof retryStrategy(1) === "number";
  }

  /** Not behind the QUIT of a pop, since a load balancer may drop what it has not passed on. */
  #needsReset() {
    return [...this.#batches].some((batch) => !(batch.isHopeless && isPop(batch.calls[0].name)));
  }

  /**
   * @param {Batch} batch
   * @param {Call} call
   * @param {import("./batch").Outcome} ofSend
   */
  #settle(batch, call, ofSend) {
    const outcome = batch.noteOutcome(call, ofSend);
    if (!outcome) return;
    const { command } = call;
    command.setReplyContext(this.condition ?? this.options);
    if (outcome.status === "fulfilled") {
      this.#subscriptions.note(call);
      if (setsOrder(call) || call.name === "reset") this.#ownOrder = setsOrder(call) ? [command.args.map(String)] : [];
      command.resolve(outcome.value);
    } else {
      const args = Command.redactSensitiveArgs(command.name, command.args);
      command.reject(Object.assign(outcome.reason, { command: { name: command.name, args } }));
    }
  }

  /** @param {import("./lanes").Unit[]} units */
  #release(units) {
    units.forEach((unit) => this.#lanes.release(unit));
    this.#flushSoon();
  }

  #renewSubscriptions() {
    const { stream } = this;
    for (const renewal of this.#subscriptions.renewals()) {
      this.#write(renewal).catch((error) => (isFinal(error) ? this.emit("error", error) : stream.destroy()));
    }
  }

  #isWritable() {
    return this.status === "ready" && this.stream === this.#greetedStream && this.stream.writable;
  }

  /** @param {Command} command */
  #write(command) {
    return /** @type {Promise<unknown>} */ (super.sendCommand(command));
  }
}

/** @param {Call} call */
function setsOrder({ name, command: { args } }) {
  return name === "client" && args.length === 2 && String(args[0]).toLowerCase() === "order";
}

function notForSubscribers() {
  return new ReplyError("Connection in subscriber mode, only subscriber commands may be used");
}

/** Stands in for the one that would be inherited, which repeats writes without a token. */
class Cluster {
  constructor() {
    throw new TypeError("onetrip-ioredis has no cluster client; use `new Redis(...)`, since any node serves any key");
  }
}

module.exports = Redis;
// The class inherits getters of these names from the plain one.
Object.defineProperty(module.exports, "Redis", { value: Redis });
Object.defineProperty(module.exports, "default", { value: Redis });
Object.defineProperty(module.exports, "Cluster", { value: Cluster });
