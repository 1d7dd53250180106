package onetrip;

import java.util.List;

/**
 * A time that a connection's clock has surely reached. Each send says that time, so that no proxy or kernel can have
 * it take effect late. It errs early, also after a suspend, which costs one repeat.
 */
final class Clock {
    /** A node's clock counts at least this much of what ours does. */
    private static final double RATE = 0.999;

    private long bestMs;
    private long bestHeardNs;
    private long lastStampMs = Long.MAX_VALUE;
    /** How far the cluster's date is ahead of ours, if the node knew it. */
    private Long skewMs;

    Clock(List<?> reading) {
        hear(reading);
    }

    /** Goes by the reading that was quickest on its way, unless this one shows that to be ahead. */
    void hear(List<?> reading) {
        long clockMs = (Long) reading.get(0);
        long dateMs = (Long) reading.get(1);
        if (clockMs < lastStampMs || clockMs > reachedMs()) {
            bestMs = clockMs;
            bestHeardNs = System.nanoTime();
        }
        skewMs = dateMs == 0 ? null : dateMs - System.currentTimeMillis();
    }

    long stampMs() {
        lastStampMs = reachedMs();
        return lastStampMs;
    }

    /** The cluster's date, or 0 if that is unknown. */
    long dateMs() {
        return skewMs == null ? 0 : System.currentTimeMillis() + skewMs;
    }

    private long reachedMs() {
        return bestMs + (long) ((System.nanoTime() - bestHeardNs) * RATE / 1e6);
    }
}
