// What to send and when to give up, without any IO. docs/clients.md describes BATCH.
"use strict";

const { randomBytes } = require("node:crypto");
const { ReplyError } = require("ioredis");

/** @typedef {import("./lanes").Call} Call */
/** @typedef {PromiseSettledResult<unknown>} Outcome */

const FIRST_PAUSE_MS = 5;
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
  sends = 0;
  refusals = 0;
  /** @type {Error} */
  problem = new Error("Connection is closed.");
  isHopeless = false;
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
    this.watch = watch;
    this.wasWatching = watch.isInForce;
    this.beginsWatch = !watch.isInForce && this.calls[0].name === "watch";
    const endsWatch = this.calls.some(({ name }) => name === "unwatch" || ENDS_BLOCK.includes(name));
    watch.isInForce = this.beginsWatch || (watch.isInForce && !endsWatch);
  }

  /** Returns the arguments of BATCH. */
  beginSend() {
    const header = [this.token, this.calls.length];
    if (this.sends > 0) header.push("AGAIN", this.#ageMs(), this.calls.findIndex((call) => this.unanswered.has(call)));
    if (this.waitedMs > 0) header.push("WAITED", this.waitedMs);
    if (this.wasWatching && (this.sends > 0 || this.watch.isLost)) header.push("LOSTWATCH");
    if (this.beginsWatch) this.watch.isLost = false;
    this.sends++;
    this.refusals = 0;
    return header;
  }

  /**
   * Takes note of a failed connection, or of the refusal of a BATCH.
   * @param {Error} error
   */
  noteFailedTry(error) {
    if (this.isHopeless) return;
    this.problem = error;
    this.isHopeless = isFinal(error) && !error.message.startsWith("ERR max number of clients");
  }

  /**
   * Returns whether this is the outcome that the caller is to get.
   * @param {Call} call
   * @param {Outcome} outcome
   */
  noteOutcome(call, outcome) {
    if (outcome.status === "rejected" && !isFinal(outcome.reason)) {
      this.problem = outcome.reason;
      // It must be this call's own reply, and not an error of the connection.
      if (outcome.reason.message.startsWith("TRYAGAIN ") && outcome.reason.command?.name === "batched") this.refusals++;
      if (this.sends === 1 && this.refusals === this.calls.length && this.calls[0].name.endsWith("publish")) {
        // Nothing has run, and only a first send publishes a leading message.
        this.sends = 0;
      }
      if (outcome.reason.message === "UNKNOWN still waiting") {
        [this.lastReply, this.waitedMs, this.pauseMs] = [performance.now(), this.#ageMs(), 0];
      }
      return false;
    }
    if (!this.unanswered.delete(call)) return false;
    this.lastReply = performance.now();
    return true;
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
    const isLate = this.pauseMs > 0 && performance.now() + this.pauseMs > this.lastReply + repeatForMs;
    return this.unanswered.size > 0 && !this.isHopeless && !isLate;
  }

  nextPauseMs() {
    const pauseMs = this.pauseMs * (0.5 + Math.random() / 2);
    this.pauseMs = Math.min(Math.max(2 * this.pauseMs, FIRST_PAUSE_MS), 1000);
    return pauseMs;
  }

  /** What the unanswered commands fail with. */
  failure() {
    if (this.sends === 0) return this.problem;
    return new ReplyError(`UNKNOWN it may or may not have been applied: ${this.problem.message}`);
  }

  /** Tokens expire while this machine is suspended, and only its date counts that time. */
  #ageMs() {
    this.knownAgeMs = Math.max(this.knownAgeMs, performance.now() - this.began, Date.now() - this.beganDate);
    return Math.floor(this.knownAgeMs);
  }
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
