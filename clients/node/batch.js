// What to send and when to give up, without any IO. docs/clients.md describes BATCH.
"use strict";

const { randomBytes } = require("node:crypto");
const { Command, ReplyError } = require("ioredis");

/** @typedef {import("./lanes").Call} Call */
/** @typedef {import("./clock").Clock} Clock */
/** @typedef {PromiseSettledResult<unknown>} Outcome */

const FIRST_PAUSE_MS = 5;
/** Whatever pause a refusal asks for, there is time for so many. */
const LEAST_TRIES = 8;
/** Behind more bytes, a batch may be overdue when it has crossed a slow link. The node then keeps it for a repeat. */
const KEEP_BYTES = 16 << 10;
const DENIAL = "NOPERM this user has no permissions to run ";
const MAY_BE_PUBLISHED = "ERR an earlier send of this batch may have published this message";
const ENDS_BLOCK = ["exec", "discard", "reset"];

/** The WATCH of a client's connection. */
class Watch {
  isInForce = false;
  isLost = false;
}

/** Commands that are sent together, until each has a reply that is final. */
class Batch {
  token = randomBytes(12).toString("base64url");
  began = performance.now();
  beganDate = Date.now();
  knownAgeMs = 0;
  /** The age at which a blocking pop was last known to be waiting. */
  waitedMs = 0;
  pauseMs = FIRST_PAUSE_MS;
  firstClusterDate = NaN;
  /** Those that may have run something. */
  sends = 0;
  /** @type {Clock | undefined} That of the connection of the latest send. A node of 0.5.0 has none. */
  clock;
  stampMs = 0;
  /** The node of the latest send keeps its commands, should they need a repeat. */
  isKept = false;
  /** @type {Error} */
  problem = new Error("Connection is closed.");
  isHopeless = false;
  /** It was formed while a key without a tag was ordered only with itself. */
  isByTag = false;
  /** Ends its pause early. */
  wake = () => {};

  /**
   * @param {import("./lanes").Unit[]} units
   * @param {Watch} watch
   * @param {number} lastReply When the client last had one. A silence while these units waited counts.
   */
  constructor(units, watch, lastReply) {
    this.lastReply = Math.max(lastReply, units[units.length - 1].calledAt);
    /** Those with a command that is unanswered. */
    this.units = units;
    this.calls = units.flatMap((unit) => unit.calls);
    this.unanswered = new Set(this.calls);
    this.bytes = units.reduce((sum, unit) => sum + unit.bytes, 0);
    /** Each send of messages is a first one, and has only those that all earlier sends had refused. */
    this.isMessages = units[0].kind === "message";
    this.watch = watch;
    this.wasWatching = watch.isInForce;
    this.beginsWatch = !watch.isInForce && this.calls[0].name === "watch";
    const endsWatch = this.calls.some(({ name }) => name === "unwatch" || ENDS_BLOCK.includes(name));
    watch.isInForce = this.beginsWatch || (watch.isInForce && !endsWatch);
  }

  /**
   * Returns the arguments of BATCH, and the calls that it answers. Those are not written if it is brief.
   * @param {Clock | undefined} clock
   * @param {number} windowBytes What is under way, with this batch.
   */
  beginSend(clock, windowBytes) {
    const isBrief = this.isKept && clock === this.clock;
    this.clock = clock;
    // It comes before the age, so that a pause between the two makes the send overdue.
    this.stampMs = clock?.stampMs() ?? 0;
    const calls = this.isMessages ? [...this.unanswered] : this.calls;
    const header = [this.token, calls.length];
    if (this.sends === 0) this.firstClusterDate = clock?.dateMs() ?? NaN;
    else if (!this.isMessages) header.push("AGAIN", this.#ageMs(), calls.findIndex((call) => this.unanswered.has(call)));
    if (this.waitedMs > 0) header.push("WAITED", this.waitedMs);
    if (this.wasWatching && (this.sends > 0 || this.watch.isLost)) header.push("LOSTWATCH");
    if (clock) header.push("SENT", this.stampMs);
    this.isKept = isBrief || (clock !== undefined && !this.isMessages && windowBytes > KEEP_BYTES);
    if (this.isKept) header.push(isBrief ? "KEPT" : "KEEP");
    if (this.beginsWatch) this.watch.isLost = false;
    this.sends++;
    return { header, calls, isBrief };
  }

  /** @param {unknown} reply That of BATCH. */
  noteAcceptance(reply) {
    if (!this.clock || !Array.isArray(reply)) return;
    this.clock.hear(reply, this.stampMs);
    if (this.sends === 1) this.firstClusterDate = this.clock.dateMs();
  }

  /** Follows a send's last outcome. */
  endSend() {
    if (this.isMessages && this.unanswered.size === this.calls.length) this.sends = 0;
  }

  /**
   * Takes note of a failed connection, or of the refusal of a BATCH.
   * @param {Error} error
   */
  noteFailedTry(error) {
    this.isKept = false;
    if (this.isHopeless) return;
    this.problem = error;
    this.isHopeless = isFinal(error) && !error.message.startsWith("ERR max number of clients");
  }

  /**
   * Returns the outcome that the caller is to get, if this one settles the call.
   * @param {Call} call
   * @param {Outcome} outcome
   * @returns {Outcome | undefined}
   */
  noteOutcome(call, outcome) {
    if (outcome.status === "rejected" && !isFinal(outcome.reason)) {
      this.problem = outcome.reason;
      // It must be this call's own reply, and not an error of the connection.
      const isRefused = outcome.reason.message.startsWith("TRYAGAIN ") && outcome.reason.command?.name === "batched";
      if (this.isMessages && !isRefused && this.unanswered.delete(call)) {
        return { status: "rejected", reason: this.failure() };
      }
      if (outcome.reason.message === "UNKNOWN still waiting") {
        [this.lastReply, this.waitedMs, this.pauseMs] = [performance.now(), this.#ageMs(), 0];
      }
      return undefined;
    }
    if (!this.unanswered.delete(call)) return undefined;
    if (outcome.status === "rejected" && outcome.reason.message.startsWith(DENIAL)) {
      // The user may have more rights at a repeat. This is refused all the same, or ends the block.
      call.bytes = new Command(call.name === "exec" ? "discard" : "noperm").toWritable({});
      this.isKept = false;
    }
    this.lastReply = performance.now();
    const isInDoubt = outcome.status === "rejected" && outcome.reason.message === MAY_BE_PUBLISHED;
    return isInDoubt ? { status: "rejected", reason: inDoubt(outcome.reason) } : outcome;
  }

  /** Removes and returns the units that are over. A barrier is not, since a repeat may run it again. */
  takeAnswered() {
    const isOpen = (/** @type {import("./lanes").Unit} */ unit) =>
      unit.isBarrier || unit.calls.some((call) => this.unanswered.has(call));
    const answered = this.units.filter((unit) => !isOpen(unit));
    this.units = this.units.filter(isOpen);
    return answered;
  }

  /** @param {number} repeatForMs */
  mayGoOn(repeatForMs) {
    this.pauseMs = Math.max(this.pauseMs, Math.min(2 * retryAfterMs(this.problem), repeatForMs / LEAST_TRIES));
    const isLate = this.pauseMs > 0 && performance.now() + this.pauseMs > this.lastReply + repeatForMs;
    return this.unanswered.size > 0 && !this.isHopeless && !isLate;
  }

  nextPauseMs() {
    const pauseMs = this.pauseMs * (0.5 + Math.random() / 2);
    this.pauseMs = Math.min(Math.max(2 * this.pauseMs, FIRST_PAUSE_MS), 1000);
    return pauseMs;
  }

  isInDoubt() {
    return this.sends > 0 || this.units.some((unit) => unit.isInDoubt);
  }

  /** What the unanswered commands fail with. */
  failure() {
    if (!this.isInDoubt()) return this.problem;
    return inDoubt(this.problem);
  }

  /**
   * Tokens expire while this machine is suspended, and only its date counts that time. If it is
   * frozen with its clocks, only the cluster's does.
   */
  #ageMs() {
    const byCluster = (this.clock?.dateMs() ?? NaN) - this.firstClusterDate || 0;
    this.knownAgeMs = Math.max(this.knownAgeMs, performance.now() - this.began, Date.now() - this.beganDate, byCluster);
    return Math.floor(this.knownAgeMs);
  }
}

/**
 * For how long a refusal for load asks us to stay away, or else 0.
 * @param {Error} error
 */
function retryAfterMs(error) {
  return Number(/^TRYAGAIN .*; retry after (\d{1,5}) ms$/.exec(error.message)?.[1] ?? 0);
}

/** @param {Error} why */
function inDoubt(why) {
  return new ReplyError(`UNKNOWN it may or may not have been applied: ${why.message}`);
}

/** @param {Error} error */
function isFinal(error) {
  return error instanceof ReplyError && !/^(TRYAGAIN|UNKNOWN) /.test(error.message);
}

/**
 * Such a node keeps its connections, and so does a load balancer, which sends only new ones elsewhere.
 * @param {Outcome} outcome
 */
function isOutOfTouch(outcome) {
  return outcome.status === "rejected" && /^TRYAGAIN this node has not heard from a majority/.test(outcome.reason.message);
}

module.exports = { Batch, ENDS_BLOCK, Watch, isFinal, isOutOfTouch };
