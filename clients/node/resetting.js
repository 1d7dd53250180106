// After a plain close the kernel goes on sending, so a write that was given up could land minutes
// later. A reset drops what is unsent.
"use strict";

/**
 * Node has no SO_LINGER, and its `resetAndDestroy` refuses a TLS socket. So this goes to the TCP
 * handle, which either kind of socket closes in the end, whoever destroys it.
 * @param {any} stream
 * @param {() => boolean} isNeeded
 */
function resetAtClose(stream, isNeeded) {
  const handle = stream._handle?._parent ?? stream._handle;
  if (!handle?.reset) return;
  const { close } = handle;
  handle.close = (/** @type {unknown[]} */ ...args) => {
    // During a shutdown, a reset fails and leaves the handle open for good.
    const isShuttingDown = stream.writableEnded && !stream.writableFinished && stream.writableLength === 0;
    return (isNeeded() && !isShuttingDown ? handle.reset : close).apply(handle, args);
  };
}

module.exports = { resetAtClose };
