// How much may be under way. The rest waits unsent, since a send's time in a queue counts against
// its deadline. So the window holds what the link and the cluster get through in about two seconds.
"use strict";

const LEAST_BYTES = 256 << 10;
const MOST_BYTES = 4 << 20;
const TARGET_MS = 2000;

class Window {
  usedBytes = 0;
  #bytes = LEAST_BYTES;

  roomBytes() {
    return this.#bytes - this.usedBytes;
  }

  /** Call as a batch is sent, and call the result once that send has its replies. */
  timeSend() {
    const [began, usedBytes] = [performance.now(), this.usedBytes];
    return () => {
      const tookMs = performance.now() - began;
      const fitBytes = usedBytes * Math.min(TARGET_MS / tookMs, 2);
      const bytes = tookMs > TARGET_MS ? Math.min(this.#bytes, fitBytes) : Math.max(this.#bytes, fitBytes);
      this.#bytes = Math.min(Math.max(bytes, LEAST_BYTES), MOST_BYTES);
    };
  }
}

module.exports = { Window };
