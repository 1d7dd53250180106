// Package onetrip makes go-redis clients whose every write takes effect at most once, whichever
// nodes of Onetrip fail meanwhile. Use onetrip.NewClient in place of redis.NewClient.
package onetrip

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

// A node answers by itself after 10 s, unless its machine has gone.
const silence = 15 * time.Second

// The versions of go-redis that clients/tests/run covers. The package relies on how they use their
// connections, and go.mod can only name the oldest.
var testedVersions = []string{"9.24.0", "9.24.1"}

// NewClient returns a client that repeats a command for a minute, or until the deadline of its
// context. After that the command fails with an error that begins with UNKNOWN.
//
// It panics if the options ask for a client-side cache, or if the program was built with a version
// of go-redis that this package has not been tested with.
func NewClient(options *redis.Options) *redis.Client {
	return NewClientRepeatingFor(options, time.Minute)
}

// NewClientRepeatingFor is NewClient with another limit.
func NewClientRepeatingFor(options *redis.Options, limit time.Duration) *redis.Client {
	if !slices.Contains(testedVersions, redis.Version()) {
		panic(fmt.Sprintf("onetrip: go-redis %s is untested; require one of %v in go.mod", redis.Version(), testedVersions))
	}
	if options.ClientSideCache != nil || options.ClientSideCacheConfig != nil {
		panic("onetrip: a client-side cache would miss invalidations; give it to a plain client that only reads")
	}
	own := *options
	own.DialTimeout = cmp.Or(own.DialTimeout, 5*time.Second)
	dial := own.Dialer
	if dial == nil {
		dial = redis.NewDialer(&own)
	}
	// An address that has never answered is more likely a mistake than an outage.
	var wasReached atomic.Bool
	spare := make(spareSenders, 256)
	own.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
		// These options have come back from Client.Options, and one batch must not go inside another.
		if ctx.Value(wantsRealSocket{}) != nil {
			return dial(ctx, network, address)
		}
		c := newConn(limit, loginOf(&own), func(ctx context.Context) (net.Conn, error) {
			return dial(context.WithValue(ctx, wantsRealSocket{}, true), network, address)
		})
		if err := c.connect(ctx); err != nil && !wasReached.Load() {
			return nil, err
		}
		wasReached.Store(true)
		c.sender, c.spareSenders = spare.take(), spare
		return c, nil
	}
	// The connections keep the time and repeat, so the library must do neither.
	own.MaxRetries, own.ReadTimeout, own.WriteTimeout = -1, -1, -1
	own.ContextTimeoutEnabled = true
	own.PoolTimeout = cmp.Or(own.PoolTimeout, limit+silence)
	return redis.NewClient(&own)
}

type wantsRealSocket struct{}
