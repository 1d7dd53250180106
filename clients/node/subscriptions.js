// What a client has subscribed to. ioredis forgets that if it loses a connection while it renews it.
"use strict";

const { Command } = require("ioredis");

class Subscriptions {
  /** @type {Map<string, Set<string>>} By the command that subscribes. Latin-1 keeps any bytes. */
  #names = new Map();

  /**
   * Takes note of a command that has succeeded.
   * @param {import("./lanes").Call} call
   */
  note({ name, command }) {
    if (name === "reset") this.clear();
    if (!name.endsWith("subscribe")) return;
    const kind = name.replace("unsubscribe", "subscribe");
    const names = this.#names.get(kind) ?? new Set();
    if (command.args.length === 0) names.clear();
    for (const argument of command.args) {
      const text = (Buffer.isBuffer(argument) ? argument : Buffer.from(String(argument))).toString("latin1");
      if (kind === name) names.add(text);
      else names.delete(text);
    }
    if (names.size > 0) this.#names.set(kind, names);
    else this.#names.delete(kind);
  }

  renewals() {
    const bytesOf = (/** @type {string} */ text) => Buffer.from(text, "latin1");
    return [...this.#names].map(([kind, names]) => new Command(kind, [...names].map(bytesOf)));
  }

  isEmpty() {
    return this.#names.size === 0;
  }

  clear() {
    this.#names.clear();
  }
}

module.exports = { Subscriptions };
