package onetrip

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

// A frame is one command or reply, as it is on the wire. go-redis does not export its own reader.
type frame []byte

// appendFrame reads the next frame.
func appendFrame(out frame, from *bufio.Reader) (frame, error) {
	line, err := from.ReadBytes('\n')
	if err != nil {
		return nil, err
	}
	out = append(out, line...)
	length, _ := strconv.Atoi(string(bytes.TrimSpace(line[1:])))
	switch line[0] {
	case '$', '=', '!':
		if length >= 0 {
			start := len(out)
			out = slices.Grow(out, length+2)[:start+length+2]
			_, err = io.ReadFull(from, out[start:])
		}
	case '%':
		length *= 2
		fallthrough
	case '*', '~':
		for ; length > 0 && err == nil; length-- {
			out, err = appendFrame(out, from)
		}
	}
	return out, err
}

func command(words ...any) frame {
	out := fmt.Appendf(nil, "*%d\r\n", len(words))
	for _, word := range words {
		text := fmt.Sprint(word)
		out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(text), text)
	}
	return out
}

// A request is a command that the library has written.
type request struct {
	frame frame
	words [][]byte
	// That of the command itself, if it is under a ONCE of the application's own.
	name string
}

// A splitter finds the commands in what is written to it, wherever the writes end.
type splitter struct {
	data []byte
	// How far the first command has been read, and where each of its words begins and ends.
	at    int
	spans [][2]int
	count int
}

// add returns the commands that are now whole.
func (s *splitter) add(data []byte) (whole []request) {
	s.data = append(s.data, data...)
	for {
		line, rest, isWhole := bytes.Cut(s.data[s.at:], []byte("\r\n"))
		if !isWhole {
			return whole
		}
		number, _ := strconv.Atoi(string(line[1:]))
		start := len(s.data) - len(rest)
		if s.at == 0 {
			s.count, s.at = number, start
		} else if len(rest) >= number+2 {
			s.spans, s.at = append(s.spans, [2]int{start, start + number}), start+number+2
		} else {
			return whole
		}
		if len(s.spans) == s.count {
			whole = append(whole, s.take())
		}
	}
}

func (s *splitter) take() request {
	r := request{frame: s.data[:s.at:s.at]}
	for _, span := range s.spans {
		r.words = append(r.words, s.data[span[0]:span[1]])
	}
	for at := 0; at < len(r.words) && (at == 0 || r.name == "ONCE" || r.name == "PX"); at += 2 {
		r.name = strings.ToUpper(string(r.words[at]))
	}
	if *s = (splitter{data: s.data[s.at:]}); len(s.data) == 0 {
		s.data = nil
	}
	return r
}

func (r request) is(names ...string) bool {
	return slices.Contains(names, r.name)
}

func (r request) endsBlock() bool { return r.is("EXEC", "DISCARD", "RESET") }
func (r request) endsWatch() bool { return r.endsBlock() || r.is("UNWATCH") }

func (r request) isPop() bool {
	return r.is("BLPOP", "BRPOP", "BLMOVE", "BRPOPLPUSH", "BLMPOP", "BZPOPMIN", "BZPOPMAX", "BZMPOP")
}

// isMessage says that it is a PUBLISH with no ONCE, which no token keeps from going out twice.
func (r request) isMessage() bool {
	return r.is("PUBLISH", "SPUBLISH") && strings.EqualFold(string(r.words[0]), r.name)
}

// standIn is what a node refuses whoever sends it, and what ends a block if the command would.
func (r request) standIn() frame {
	if r.is("EXEC") {
		return command("DISCARD")
	}
	return command("NOPERM")
}

func (r request) isSubscribers() bool { return strings.HasSuffix(r.name, "SUBSCRIBE") }

func (f frame) isError() bool {
	return f[0] == '-'
}

func (f frame) invitesRepeat() bool {
	return bytes.HasPrefix(f, []byte("-TRYAGAIN ")) || bytes.HasPrefix(f, []byte("-UNKNOWN "))
}

func (f frame) isDenial() bool {
	return bytes.HasPrefix(f, []byte("-NOPERM this user has no permissions to run "))
}

// isOutage is whether a connection or a BATCH that failed in this way may succeed later.
func isOutage(err error) bool {
	refusal, isReply := err.(frame)
	return !isReply || refusal.invitesRepeat() || bytes.HasPrefix(refusal, []byte("-ERR max number of clients"))
}

// Error is the text of a frame that is an error.
func (f frame) Error() string {
	return string(bytes.TrimSpace(f[1:]))
}

// isOutOfTouch says that its node is cut off or removed. Such a node keeps its connections, and so
// does a load balancer, which sends only new ones elsewhere.
func (f frame) isOutOfTouch() bool {
	return bytes.HasPrefix(f, []byte("-TRYAGAIN this node has not heard from a majority"))
}
