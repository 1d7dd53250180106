package onetrip

import "math/rand/v2"

// A sender marks a connection's messages. Its epoch rises as a socket is lost or given up, so that
// a message which that one's node still holds is dropped.
type sender struct {
	id, nextEpoch int64
}

// move returns the command that a new socket needs.
func (s *sender) move() frame {
	if s.nextEpoch == 0 {
		s.id = rand.Int64()
	}
	s.nextEpoch++
	return command("CLIENT", "FROM", s.id, s.nextEpoch-1)
}

// stay keeps the epoch for the next socket, since the last messages of a sound one may be on their way.
func (s *sender) stay() {
	s.nextEpoch = max(s.nextEpoch-1, 0)
}

// spareSenders are those of a client's closed connections. The pool replaces a connection whose
// socket was closed while idle, and the new one's messages must follow the old one's.
type spareSenders chan sender

func (spare spareSenders) take() (s sender) {
	select {
	case s = <-spare:
	default:
	}
	return s
}

func (spare spareSenders) put(s sender) {
	select {
	case spare <- s:
	default:
	}
}
