// Decides which commands may be sent now. The server keeps the order within a batch. Across batches
// a repeat could overtake, so a command waits while another batch has one of its hash tags.
"use strict";

const { exists, getKeyIndexes, hasFlag } = require("@ioredis/commands");

/** These concern every tag, or the whole connection. */
const BARRIERS = new Set(["dbsize", "flushall", "flushdb", "keys", "randomkey", "scan", "unwatch", "watch"]);

/**
 * A command, or a block from MULTI to EXEC.
 * @typedef {object} Unit
 * @property {import("ioredis").Command[]} commands
 * @property {Set<string>} tags
 * @property {boolean} writes
 * @property {boolean} isBarrier
 */

/**
 * The name and arguments of the command itself, if it is under a ONCE of the application's own.
 * @param {import("ioredis").Command} command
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

/**
 * @param {import("ioredis").Command[]} commands
 * @returns {Unit}
 */
function unitOf(commands) {
  const unit = { commands, tags: new Set(), writes: false, isBarrier: false };
  for (const [name, args] of commands.map(unwrapped)) {
    const keys = exists(name) ? getKeyIndexes(name, args).map((index) => args[index]) : [];
    keys.forEach((key) => unit.tags.add(tagOf(key)));
    unit.writes ||= keys.length > 0 && !hasFlag(name, "readonly");
    unit.isBarrier ||= BARRIERS.has(name);
  }
  return unit;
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
    const [batch, stay, ahead] = [/** @type {Unit[]} */ ([]), /** @type {Unit[]} */ ([]), new Claims()];
    for (const unit of this.waiting) {
      const mustWait = this.underWay.block(unit) || ahead.block(unit);
      (mustWait ? stay : batch).push(unit);
      if (mustWait) ahead.count(unit, 1);
    }
    batch.forEach((unit) => this.underWay.count(unit, 1));
    this.waiting = stay;
    return batch;
  }

  /** @param {Unit} unit */
  release(unit) {
    this.underWay.count(unit, -1);
  }

  isIdle() {
    return this.waiting.length === 0 && this.underWay.units === 0;
  }
}

module.exports = { Lanes, unitOf, unwrapped };
