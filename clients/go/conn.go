package onetrip

import (
	"bufio"
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"sync/atomic"
	"time"
)

var greetings = []string{"HELLO", "AUTH", "SELECT", "CLIENT", "READONLY"}

var subscribes = regexp.MustCompile(`(?i)^\*\d+\r\n\$\d+\r\n[ps]?(un)?subscribe\r\n`)

// A conn is what go-redis takes for its socket. It outlives the real sockets, and sends what was
// written to it as a batch when the library reads.
type conn struct {
	conversation
	dial      func(context.Context) (net.Conn, error)
	repeatFor time.Duration
	// Ends with Close, which another goroutine may call.
	life context.Context
	end  context.CancelFunc

	socket   net.Conn
	reader   *bufio.Reader
	detach   func() bool
	deadline time.Time
	// The commands that set the connection up, for its later sockets.
	greeting []frame
	isSetUp  bool

	written, replies bytes.Buffer
	// Once this is set, the library uses the one socket as it is, from two goroutines.
	isSubscriber atomic.Bool
}

func newConn(repeatFor time.Duration, dial func(context.Context) (net.Conn, error)) *conn {
	c := &conn{dial: dial, repeatFor: repeatFor}
	c.life, c.end = context.WithCancel(context.Background())
	return c
}

func (c *conn) Write(data []byte) (int, error) {
	if !c.isSubscriber.Load() {
		if c.written.Len() > 0 || !subscribes.Match(data) {
			return c.written.Write(data)
		}
		if err := c.connect(c.life); err != nil {
			return 0, err
		}
		c.socket.SetDeadline(time.Time{})
		c.isSubscriber.Store(true)
	}
	return c.socket.Write(data)
}

func (c *conn) Read(into []byte) (int, error) {
	if c.isSubscriber.Load() {
		return c.reader.Read(into)
	}
	if c.replies.Len() == 0 {
		if c.written.Len() == 0 {
			return 0, os.ErrDeadlineExceeded
		}
		var commands []frame
		for written := bufio.NewReaderSize(&c.written, 256); c.written.Len()+written.Buffered() > 0; {
			command, err := appendFrame(nil, written)
			if err != nil {
				return 0, err
			}
			commands = append(commands, command)
			name := command.name()
			c.isSetUp = c.isSetUp || !slices.Contains(greetings, name)
			// A later socket must not bring back an age that the caller has given up.
			if name == "READONLY" || name == "READWRITE" || name == "RESET" {
				c.greeting = slices.DeleteFunc(c.greeting, func(f frame) bool { return f.name() == "READONLY" })
			}
		}
		if err := c.run(newBatch(&c.conversation, commands)); err != nil {
			return 0, err
		}
	}
	return c.replies.Read(into)
}

// run fails only if nothing was sent. Otherwise each command gets a reply.
func (c *conn) run(b *batch) error {
	for ; b.answered() < len(b.commands); b.pause = min(2*b.pause, time.Second) {
		err := c.exchange(b)
		if err != nil {
			b.problem = err
			c.hangUp()
		}
		refusal, isReply := err.(frame)
		isHopeless := isReply && !refusal.invitesRepeat() || c.life.Err() != nil
		end := earlier(b.lastReply.Add(c.repeatFor), c.deadline)
		if b.answered() == len(b.commands) || isHopeless || time.Until(end) < b.pause {
			break
		}
		time.Sleep(b.pause/2 + rand.N(b.pause/2))
	}
	if !b.wasSent && b.answered() < len(b.commands) {
		return b.problem
	}
	for place, reply := range b.finish() {
		c.replies.Write(reply)
		if !c.isSetUp && !reply.isError() {
			c.greeting = append(c.greeting, b.commands[place])
		}
	}
	return nil
}

func (c *conn) exchange(b *batch) error {
	if err := c.connect(c.life); err != nil {
		return err
	}
	// BATCH needs a login, so the greeting goes without it.
	var header frame
	if c.isSetUp {
		header = b.header()
	}
	if err := c.send(append([]frame{header}, b.commands...)); err != nil {
		return err
	}
	if header != nil {
		if err := c.receiveSuccess(); err != nil {
			return err
		}
	}
	for place := range b.commands {
		reply, err := c.receive()
		if err != nil {
			return err
		}
		b.noteReply(place, reply)
	}
	return nil
}

func (c *conn) connect(ctx context.Context) error {
	if c.socket != nil {
		return nil
	}
	socket, err := c.dial(ctx)
	if err != nil {
		return err
	}
	c.socket, c.reader = socket, bufio.NewReader(socket)
	c.detach = context.AfterFunc(c.life, func() { socket.Close() })
	err = c.send(c.greeting)
	for place := 0; place < len(c.greeting) && err == nil; place++ {
		err = c.receiveSuccess()
	}
	return err
}

func (c *conn) hangUp() {
	if c.socket != nil {
		c.detach()
		c.socket.Close()
	}
	c.socket, c.hasLostWatch = nil, true
}

// A node takes a long batch only as fast as it runs it, so each part gets its own time.
func (c *conn) send(commands []frame) error {
	for part := range slices.Chunk(slices.Concat(commands...), 64<<10) {
		c.socket.SetDeadline(earlier(time.Now().Add(silence), c.deadline))
		if _, err := c.socket.Write(part); err != nil {
			return err
		}
	}
	return nil
}

func (c *conn) receive() (frame, error) {
	c.socket.SetDeadline(earlier(time.Now().Add(silence), c.deadline))
	return appendFrame(nil, c.reader)
}

func (c *conn) receiveSuccess() error {
	reply, err := c.receive()
	if err == nil && reply.isError() {
		return reply
	}
	return err
}

// earlier takes a zero deadline for none.
func earlier(limit, deadline time.Time) time.Time {
	if !deadline.IsZero() && deadline.Before(limit) {
		return deadline
	}
	return limit
}

func (c *conn) SetReadDeadline(at time.Time) error {
	if c.isSubscriber.Load() {
		return c.socket.SetReadDeadline(at)
	}
	c.deadline = at
	return nil
}

func (c *conn) Close() error                     { c.end(); return nil }
func (c *conn) SetDeadline(at time.Time) error   { return c.SetReadDeadline(at) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (c *conn) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
