package onetrip

import (
	"bytes"
	"context"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// A conn is what go-redis takes for its socket. It outlives the real sockets, and runs what was
// written to it when the library reads. As with any net.Conn, one goroutine may write while another
// reads.
type conn struct {
	end context.CancelFunc

	// Guards the repeater and the replies. It is taken before mutex.
	turn sync.Mutex
	repeater
	replies bytes.Buffer
	// Why some commands got no replies. It lasts, since the library reads on after a failed peek.
	failure error
	// Gets the sender at the end.
	spareSenders spareSenders

	// Guards the rest, and is never held while waiting.
	mutex                       sync.Mutex
	splitter                    splitter
	written                     []request
	readDeadline, writeDeadline time.Time
	// Once this is set, the library uses that one socket as it is.
	subscriber *socket
	// Wakes a Read that waits for one of these fields to change.
	changed chan struct{}
}

func newConn(repeatFor time.Duration, login login, dial dialer) *conn {
	c := &conn{repeater: repeater{dial: dial, login: login, repeatFor: repeatFor}, changed: make(chan struct{}, 1)}
	c.life, c.end = context.WithCancel(context.Background())
	return c
}

func (c *conn) change(apply func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	apply()
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *conn) Write(data []byte) (int, error) {
	if c.life.Err() != nil {
		return 0, net.ErrClosed
	}
	var subscriber *socket
	var subscribing []request
	var deadline time.Time
	c.change(func() {
		if subscriber, deadline = c.subscriber, c.writeDeadline; subscriber != nil {
			return
		}
		commands := c.splitter.add(data)
		if c.written = append(c.written, commands...); slices.ContainsFunc(commands, request.isSubscribers) {
			subscribing, c.written = c.written, nil
		}
	})
	if subscriber != nil {
		return len(data), subscriber.send(data, deadline)
	}
	if subscribing != nil {
		return len(data), c.becomeSubscriber(subscribing, deadline)
	}
	return len(data), nil
}

func (c *conn) becomeSubscriber(commands []request, deadline time.Time) error {
	c.turn.Lock()
	defer c.turn.Unlock()
	c.deadline = deadline
	if err := c.connect(c.life); err != nil {
		return err
	}
	var data []byte
	for _, command := range commands {
		data = append(data, command.frame...)
	}
	c.change(func() {
		c.subscriber, data = c.socket, append(data, c.splitter.data...)
		c.socket.SetReadDeadline(c.readDeadline)
	})
	return c.socket.send(data, deadline)
}

func (c *conn) Read(into []byte) (int, error) {
	for {
		if count, err := c.readReplies(into); count > 0 || err != nil {
			return count, err
		}
		c.mutex.Lock()
		subscriber, deadline := c.subscriber, c.readDeadline
		c.mutex.Unlock()
		if subscriber != nil {
			return subscriber.Read(into)
		}
		var timeIsUp <-chan time.Time
		if !deadline.IsZero() {
			timeIsUp = time.After(time.Until(deadline))
		}
		select {
		case <-c.changed:
		case <-timeIsUp:
			return 0, os.ErrDeadlineExceeded
		case <-c.life.Done():
			return 0, net.ErrClosed
		}
	}
}

// readReplies runs the commands that have been written, unless there are replies to read already.
func (c *conn) readReplies(into []byte) (int, error) {
	c.turn.Lock()
	defer c.turn.Unlock()
	if c.failure != nil {
		return 0, c.failure
	}
	if c.replies.Len() == 0 {
		commands, deadline := c.takeWritten()
		if commands == nil {
			return 0, nil
		}
		replies, err := c.run(commands, deadline)
		if c.failure = err; err != nil {
			return 0, err
		}
		c.replies = *bytes.NewBuffer(replies)
	}
	return c.replies.Read(into)
}

// takeWritten also returns the caller's own deadline, which go-redis sets for both directions. For
// a blocking command it sets an earlier one for reading, which would leave no time for repeats.
func (c *conn) takeWritten() (commands []request, deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	commands, c.written = c.written, nil
	if c.readDeadline.IsZero() || c.writeDeadline.IsZero() {
		return commands, time.Time{}
	}
	return commands, slices.MaxFunc([]time.Time{c.readDeadline, c.writeDeadline}, time.Time.Compare)
}

// SyscallConn is how the pool asks whether an idle connection is still open. If not, it makes
// another, and so runs OnConnect. One with a WATCH or a block must stay, or its EXEC would be lost.
func (c *conn) SyscallConn() (syscall.RawConn, error) {
	if c.turn.TryLock() {
		defer c.turn.Unlock()
		isClosed := c.socket != nil && !c.isConnected()
		if c.subscriber != nil || isClosed && !c.isWatching && len(c.openBlock) == 0 {
			return nil, net.ErrClosed
		}
	}
	return nothingToRead{}, nil
}

type nothingToRead struct{}

func (nothingToRead) Control(func(uintptr)) error    { return nil }
func (nothingToRead) Read(func(uintptr) bool) error  { return nil }
func (nothingToRead) Write(func(uintptr) bool) error { return nil }

func (c *conn) SetReadDeadline(at time.Time) (err error) {
	c.change(func() {
		if c.readDeadline = at; c.subscriber != nil {
			err = c.subscriber.SetReadDeadline(at)
		}
	})
	return err
}

func (c *conn) SetWriteDeadline(at time.Time) error {
	c.change(func() { c.writeDeadline = at })
	return nil
}

func (c *conn) SetDeadline(at time.Time) error {
	c.SetWriteDeadline(at)
	return c.SetReadDeadline(at)
}

// Close waits until a call that is under way has sent its QUIT, since the program may exit next.
func (c *conn) Close() error {
	if c.turn.TryLock() {
		if c.isConnected() && c.socket.hasAskedClock {
			c.sender.stay()
		}
		c.end()
	} else {
		c.end()
		c.turn.Lock()
	}
	defer c.turn.Unlock()
	if c.sender != (sender{}) {
		c.spareSenders.put(c.sender)
		c.sender = sender{}
	}
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return &net.TCPAddr{} }
func (c *conn) RemoteAddr() net.Addr { return &net.TCPAddr{} }
