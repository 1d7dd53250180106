// Lets a send say when it was made, so that no proxy or kernel can have it take effect late.
"use strict";

/** A node's clock counts at least this much of what ours does. */
const RATE = 0.999;

/**
 * A time that a connection's clock has surely reached. It errs early, also after a suspend, which
 * costs one repeat.
 */
class Clock {
  #offsetMs = -Infinity;
  /** How far the cluster's date is ahead of ours, or NaN if the node did not know it. */
  #skewMs = NaN;

  /** @param {unknown[]} reading */
  constructor(reading) {
    this.hear(reading, 0);
  }

  /**
   * Goes by the reading that was quickest on its way, unless this one shows that to be ahead.
   * @param {unknown[]} reading
   * @param {number} stampMs Of the send that it answers.
   */
  hear(reading, stampMs) {
    const [clockMs, dateMs] = reading.map(Number);
    const offsetMs = clockMs - performance.now() * RATE;
    if (offsetMs > this.#offsetMs || clockMs < stampMs) this.#offsetMs = offsetMs;
    this.#skewMs = dateMs > 0 ? dateMs - Date.now() : NaN;
  }

  stampMs() {
    return Math.max(Math.floor(performance.now() * RATE + this.#offsetMs), 0);
  }

  /** The cluster's date, or NaN. */
  dateMs() {
    return Date.now() + this.#skewMs;
  }
}

module.exports = { Clock };
