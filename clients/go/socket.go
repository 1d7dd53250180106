package onetrip

import (
	"bufio"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A QUIT fits into the socket's buffer at once, unless the node has stopped reading.
const timeToQuit = 100 * time.Millisecond

// A socket is one real connection to a node.
type socket struct {
	net.Conn
	reader *bufio.Reader
	// Is done when the first byte after an idle time has come, or never will.
	idle      sync.WaitGroup
	wasClosed atomic.Bool
	// The token of a whole pop that is unanswered. Behind half of one, a QUIT could join a value.
	unanswered    atomic.Pointer[string]
	hasAskedClock bool
}

// newSocket returns one whose Close is a reset. After a plain close the kernel goes on sending, so
// a write that was given up could land minutes later.
func newSocket(dialed net.Conn) *socket {
	s := &socket{Conn: dialed, reader: bufio.NewReader(dialed)}
	s.setLinger(0)
	return s
}

// setLinger reaches the TCP connection under TLS too.
func (s *socket) setLinger(seconds int) {
	for inner := s.Conn; ; {
		switch it := inner.(type) {
		case interface{ SetLinger(int) error }:
			it.SetLinger(seconds)
			return
		case interface{ NetConn() net.Conn }:
			inner = it.NetConn()
		default:
			return
		}
	}
}

// watchWhileIdle notices if the node closes the connection before it is next used. A send to a
// closed socket would count as one, and a PUBLISH is not repeated.
func (s *socket) watchWhileIdle() {
	s.unanswered.Store(nil)
	s.SetDeadline(time.Time{})
	s.idle.Go(func() {
		_, err := s.reader.Peek(1)
		s.wasClosed.Store(err != nil)
	})
}

func (s *socket) Read(into []byte) (int, error) {
	s.idle.Wait()
	return s.reader.Read(into)
}

// A node takes a long batch only as fast as it runs it, so each part gets its own time.
func (s *socket) send(data []byte, deadline time.Time) error {
	s.unanswered.Store(nil)
	for part := range slices.Chunk(data, 64<<10) {
		s.SetWriteDeadline(earlier(time.Now().Add(silence), deadline))
		if _, err := s.Write(part); err != nil {
			return err
		}
	}
	return nil
}

func (s *socket) receive(deadline time.Time) (frame, error) {
	s.SetReadDeadline(earlier(time.Now().Add(silence), deadline))
	s.idle.Wait()
	return appendFrame(nil, s.reader)
}

// quit tells the node that no repeat will come, so that it puts back what a pop has taken.
func (s *socket) quit() {
	if token := s.unanswered.Swap(nil); token != nil {
		s.SetWriteDeadline(time.Now().Add(timeToQuit))
		s.Write(command("QUIT", *token))
		// At a reset, a load balancer may drop what it has not passed on.
		s.setLinger(-1)
	}
	s.Close()
}

// earlier takes a zero deadline for none.
func earlier(limit, deadline time.Time) time.Time {
	if !deadline.IsZero() && deadline.Before(limit) {
		return deadline
	}
	return limit
}
