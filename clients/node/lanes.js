// Decides which commands may be sent now. They are first sent in the order of their calls, and the
// server keeps the order within a batch. Across batches a repeat could overtake, so a command waits
// while another batch has one of its hash tags. A key without one counts as having all of them.
"use strict";

const { exists, getKeyIndexes, hasFlag } = require("@ioredis/commands");
const { Command } = require("ioredis");

const LONGEST_OPTION = 32;

/**
 * A command, with its bytes as they were when it was called.
 * @typedef {object} Call
 * @property {Command} command
 * @property {string} name Of the command itself, if it is under a ONCE of the application's own.
 * @property {string | Buffer} bytes
 * @property {string[]} tags
 * @property {boolean} hasUntaggedKey
 */

/**
 * A command, or a block from MULTI to EXEC.
 * @typedef {object} Unit
 * @property {Call[]} calls
 * @property {Set<string>} tags
 * @property {boolean} hasUntaggedKey
 * @property {boolean} writes
 * @property {number} bytes
 * @property {boolean} isBarrier No other batch may be under way beside its own.
 * @property {"ordinary" | "message" | "subscriber" | "lone"} kind See `mayFollow`.
 * @property {number} calledAt
 * @property {boolean} [isInDoubt] If it fails, it does so with UNKNOWN even if it was never sent.
 */

/**
 * @param {Command} command
 * @param {object} scope A script has its source at its first use in a scope, and then its hash.
 * @returns {Call}
 */
function callOf(command, scope) {
  const bytes = command.toWritable(scope);
  const [name, args] = unwrapped(command);
  const hasKeys = exists(name) && !hasFlag(name, "pubsub");
  const keys = hasKeys ? getKeyIndexes(name, args.map(asOption)).map((index) => String(args[index])) : [];
  const tags = keys.map(tagOf);
  return { command, name, bytes, tags, hasUntaggedKey: keys.some((key, at) => key === tags[at]) };
}

/**
 * The library's table finds an option such as STORE only in a string.
 * @param {string | Buffer} word
 */
const asOption = (word) => (word?.length <= LONGEST_OPTION ? String(word) : word);

/**
 * @param {Command} command
 * @returns {[string, (string | Buffer)[]]}
 */
function unwrapped(command) {
  const name = command.name.toLowerCase();
  const args = /** @type {(string | Buffer)[]} */ (command.args);
  if (name !== "once") return [name, args];
  const at = String(args[1]).toLowerCase() === "px" ? 3 : 1;
  return [String(args[at]).toLowerCase(), args.slice(at + 1)];
}

/** @param {string} name */
function tagOf(name) {
  const open = name.indexOf("{");
  const close = open < 0 ? -1 : name.indexOf("}", open);
  return close > open + 1 ? name.slice(open + 1, close) : name;
}

/** @param {string} name */
const isPop = (name) => Command.checkFlag("BLOCKING_COMMANDS", name);

/**
 * @param {Call[]} calls
 * @returns {Unit}
 */
function unitOf(calls) {
  const [{ name, command }] = calls;
  const isMessage = /^s?publish$/i.test(command.name);
  const inner = name === "multi" ? calls.slice(1, -1) : calls;
  // docs/clients.md says why a pop or a WATCH ends its batch.
  const isAlone = isPop(name) || name === "watch" || name === "quit";
  return {
    calls,
    tags: new Set(inner.flatMap((call) => call.tags)),
    hasUntaggedKey: inner.some((call) => call.hasUntaggedKey),
    bytes: calls.reduce((sum, call) => sum + call.bytes.length, 0),
    writes: inner.some((call) => call.tags.length > 0 && !hasFlag(call.name, "readonly")),
    // A command without keys may concern every tag, or the whole connection.
    isBarrier: isAlone || inner.some((call) => call.tags.length === 0),
    kind: isAlone ? "lone" : name.endsWith("subscribe") ? "subscriber" : isMessage ? "message" : "ordinary",
    calledAt: performance.now(),
  };
}

/**
 * Whether a unit may join the batch that another begins.
 * @param {Unit} unit
 * @param {Unit} first
 */
function mayFollow(unit, first) {
  return unit.kind === first.kind ? unit.kind !== "lone" : unit.kind === "message" && first.kind === "ordinary";
}

/** A set of units, which can tell whether another must stay behind them. */
class Claims {
  units = 0;
  barriers = 0;
  untagged = 0;
  /** @type {Map<string, {users: number, writers: number}>} */
  tags = new Map();

  /**
   * @param {Unit} unit
   * @param {boolean} ordersByTag
   */
  block(unit, ordersByTag) {
    if (this.barriers > 0 || unit.isBarrier) return this.units > 0;
    if (!ordersByTag && (this.untagged > 0 || unit.hasUntaggedKey)) return this.units > 0;
    return [...unit.tags].some((tag) => {
      const claim = this.tags.get(tag);
      return claim !== undefined && (unit.writes || claim.writers > 0);
    });
  }

  /**
   * @param {Unit} unit
   * @param {1 | -1} change
   */
  count(unit, change) {
    this.units += change;
    this.barriers += unit.isBarrier ? change : 0;
    this.untagged += unit.hasUntaggedKey ? change : 0;
    for (const tag of unit.tags) {
      const claim = this.tags.get(tag) ?? { users: 0, writers: 0 };
      claim.users += change;
      claim.writers += unit.writes ? change : 0;
      if (claim.users > 0) this.tags.set(tag, claim);
      else this.tags.delete(tag);
    }
  }
}

class Lanes {
  /** @type {Unit[]} */
  waiting = [];
  underWay = new Claims();
  /** The node has said that a key without a tag is ordered only with itself. It hangs up when that ends. */
  ordersByTag = false;

  /**
   * The next batch. Each of its units must be released.
   * @param {number} roomBytes Only its last unit may go beyond that.
   */
  take(roomBytes) {
    const [first] = this.waiting;
    const stop = this.waiting.findIndex((unit) => {
      const fits = roomBytes > 0;
      roomBytes -= unit.bytes;
      return !fits || this.underWay.block(unit, this.ordersByTag) || (unit !== first && !mayFollow(unit, first));
    });
    const batch = this.waiting.splice(0, stop < 0 ? this.waiting.length : stop);
    batch.forEach((unit) => this.underWay.count(unit, 1));
    return batch;
  }

  /** @param {Unit} unit */
  release(unit) {
    this.underWay.count(unit, -1);
  }
}

module.exports = { Lanes, callOf, isPop, unitOf };
