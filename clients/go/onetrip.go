// Package onetrip makes go-redis clients whose every write takes effect once, whichever nodes of
// Onetrip fail meanwhile. Use onetrip.NewClient in place of redis.NewClient.
package onetrip

import (
	"cmp"
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

// A node answers by itself after 10 s, unless its machine has gone.
const silence = 15 * time.Second

// NewClient returns a client that repeats a command for a minute, or until the deadline of its
// context. After that the command fails with an error that begins with UNKNOWN.
func NewClient(options *redis.Options) *redis.Client {
	return NewClientRepeatingFor(options, time.Minute)
}

// NewClientRepeatingFor is NewClient with another limit.
func NewClientRepeatingFor(options *redis.Options, limit time.Duration) *redis.Client {
	own := *options
	own.DialTimeout = cmp.Or(own.DialTimeout, 5*time.Second)
	dial := own.Dialer
	if dial == nil {
		dial = redis.NewDialer(&own)
	}
	// An address that has never answered is more likely a mistake than an outage.
	var wasReached atomic.Bool
	own.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
		c := newConn(limit, func(ctx context.Context) (net.Conn, error) { return dial(ctx, network, address) })
		if err := c.connect(ctx); err != nil && !wasReached.Load() {
			return nil, err
		}
		wasReached.Store(true)
		return c, nil
	}
	// The connections keep the time and repeat, so the library must do neither.
	own.MaxRetries, own.ReadTimeout, own.WriteTimeout = -1, -1, -1
	own.ContextTimeoutEnabled = true
	own.PoolTimeout = cmp.Or(own.PoolTimeout, limit+silence)
	return redis.NewClient(&own)
}
