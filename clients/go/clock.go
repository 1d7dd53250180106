package onetrip

import (
	"fmt"
	"time"
)

// A node's clock counts at least this much of what ours does.
const clockRate = 0.999

// A clock gives a time that a connection's clock has surely reached. Each send says that time, so
// that no proxy or kernel can have it take effect late. It errs early, also after a suspend, which
// costs one repeat.
type clock struct {
	bestMs, lastStampMs int64
	bestHeard           time.Time
	// The cluster's date, if the node knew it, and our own as we heard of that.
	dateMs    int64
	dateHeard time.Time
}

// hear goes by the reading that was quickest on its way, unless this one shows that to be ahead.
// It returns whether the reply is a reading.
func (c *clock) hear(reply frame) bool {
	var clockMs, dateMs int64
	if _, err := fmt.Sscanf(string(reply), "*2\r\n:%d\r\n:%d\r\n", &clockMs, &dateMs); err != nil {
		return false
	}
	now := time.Now()
	if c.bestHeard.IsZero() || clockMs > c.reachedMs(now) || clockMs < c.lastStampMs {
		c.bestMs, c.bestHeard = clockMs, now
	}
	c.dateMs, c.dateHeard = dateMs, now.Round(0)
	return true
}

func (c *clock) reachedMs(by time.Time) int64 {
	return c.bestMs + int64(by.Sub(c.bestHeard).Seconds()*1000*clockRate)
}

func (c *clock) stampMs() int64 {
	c.lastStampMs = c.reachedMs(time.Now())
	return c.lastStampMs
}

// date is the cluster's, or zero if that is unknown.
func (c *clock) date() time.Time {
	if c == nil || c.dateMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(c.dateMs).Add(time.Since(c.dateHeard))
}
