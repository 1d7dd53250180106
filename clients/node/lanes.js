// Decides which commands may be sent now. They are first sent in the order of their calls, and the
// server keeps the order within a batch. Across batches a repeat could overtake, so a command waits
// while another batch has one of its hash tags.
"use strict";

const { exists, getKeyIndexes, hasFlag } = require("@ioredis/commands");
const { Command } = require("ioredis");

/**
 * A command, with its bytes as they were when it was called.
 * @typedef {object} Call
 * @property {Command} command
 * @property {string} name Of the command itself, if it is under a ONCE of the application's own.
 * @property {string | Buffer} bytes
 * @property {string[]} tags
 */

/**
 * A command, or a block from MULTI to EXEC.
 * @typedef {object} Unit
 * @property {Call[]} calls
 * @property {Set<string>} tags
 * @property {boolean} writes
 * @property {boolean} isBarrier No other batch may be under way beside its own.
 * @property {"ordinary" | "subscriber" | "lone"} kind A batch has units of one kind, or one lone unit.
 * @property {number} calledAt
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
  const tags = hasKeys ? getKeyIndexes(name, args).map((index) => tagOf(args[index])) : [];
  return { command, name, bytes, tags };
}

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

/** @param {string | Buffer} key */
function tagOf(key) {
  const name = String(key);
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
  const [{ name }] = calls;
  const inner = name === "multi" ? calls.slice(1, -1) : calls;
  // docs/clients.md says why a pop or a WATCH ends its batch.
  const isAlone = isPop(name) || name === "watch" || name === "quit";
  return {
    calls,
    tags: new Set(inner.flatMap((call) => call.tags)),
    writes: inner.some((call) => call.tags.length > 0 && !hasFlag(call.name, "readonly")),
    // A command without keys may concern every tag, or the whole connection.
    isBarrier: isAlone || inner.some((call) => call.tags.length === 0),
    kind: isAlone ? "lone" : name.endsWith("subscribe") ? "subscriber" : "ordinary",
    calledAt: performance.now(),
  };
}

/** A set of units, which can tell whether another must stay behind them. */
class Claims {
  units = 0;
  barriers = 0;
  /** @type {Map<string, {users: number, writers: number}>} */
  tags = new Map();

  /** @param {Unit} unit */
  block(unit) {
    if (this.barriers > 0 || unit.isBarrier) return this.units > 0;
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

  /** The next batch. Each of its units must be released. */
  take() {
    const [first] = this.waiting;
    const stop = this.waiting.findIndex(
      (unit) => this.underWay.block(unit) || (unit !== first && (unit.kind === "lone" || unit.kind !== first.kind)),
    );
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
