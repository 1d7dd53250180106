package onetrip

import (
	"crypto/rand"
	"slices"
	"strings"
	"time"
)

const firstPause = 50 * time.Millisecond

// A batch is written before any reply is read, and a node stops reading if too many are unread.
const batchBytes, commandBytes = 4 << 20, 256

var okReply, queuedReply = frame("+OK\r\n"), frame("+QUEUED\r\n")

// A conversation is what a connection remembers from one batch to the next.
type conversation struct {
	// The caller has been told that a WATCH succeeded, and has not ended it.
	isWatching, hasLostWatch bool
	// A block must be in one batch, so its commands wait here for their EXEC.
	openBlock []request
}

// divide returns the commands of each batch that can now be sent. docs/clients.md says where they end.
func (c *conversation) divide(commands []request) [][]request {
	parts := [][]request{nil}
	partBytes := 0
	for _, command := range commands {
		if partBytes >= batchBytes {
			parts, partBytes = append(parts, nil), 0
		}
		partBytes += len(command.frame) + commandBytes
		switch last := &parts[len(parts)-1]; {
		case len(c.openBlock) > 0 && command.endsBlock():
			*last, c.openBlock = append(append(*last, c.openBlock...), command), nil
		case len(c.openBlock) > 0 || command.is("MULTI"):
			c.openBlock = append(c.openBlock, command)
		case command.isPop():
			parts = append(parts, []request{command}, nil)
		case command.is("WATCH"):
			*last = append(*last, command)
			parts = append(parts, nil)
		default:
			*last = append(*last, command)
		}
	}
	return slices.DeleteFunc(parts, func(part []request) bool { return part == nil })
}

// A batch is commands that are sent together, until each has a reply that is final.
// docs/clients.md describes BATCH.
type batch struct {
	*conversation
	commands                    []request
	replies                     []frame
	token                       string
	began, beganDate, lastReply time.Time
	sends, refusals             int
	problem                     error
	pause                       time.Duration
	// The age at which a blocking pop was last known to be waiting.
	waited   time.Duration
	knownAge time.Duration
}

func newBatch(c *conversation, commands []request) *batch {
	b := &batch{conversation: c, commands: commands, token: rand.Text()[:20], began: time.Now()}
	b.replies, b.lastReply, b.pause = make([]frame, len(commands)), b.began, firstPause
	b.beganDate = b.began.Round(0)
	return b
}

// age also goes by the date, since tokens expire while this machine is suspended.
func (b *batch) age() time.Duration {
	b.knownAge = max(b.knownAge, time.Since(b.began), time.Since(b.beganDate))
	return b.knownAge
}

// answered is the number of leading commands that have their reply.
func (b *batch) answered() int {
	if first := slices.IndexFunc(b.replies, func(reply frame) bool { return reply == nil }); first >= 0 {
		return first
	}
	return len(b.replies)
}

func (b *batch) isAnswered() bool {
	return b.answered() == len(b.replies)
}

// header begins a send.
func (b *batch) header() frame {
	words := []any{"BATCH", b.token, len(b.commands)}
	if b.sends > 0 {
		words = append(words, "AGAIN", b.age().Milliseconds(), b.answered())
	}
	if b.waited > 0 {
		words = append(words, "WAITED", b.waited.Milliseconds())
	}
	if b.isWatching && (b.sends > 0 || b.hasLostWatch) {
		words = append(words, "LOSTWATCH")
	}
	b.sends, b.refusals = b.sends+1, 0
	return command(words...)
}

func (b *batch) noteReply(place int, reply frame) {
	if reply.invitesRepeat() {
		b.problem = reply
		if strings.HasPrefix(reply.Error(), "TRYAGAIN ") {
			b.refusals++
		}
		if b.sends == 1 && b.refusals == len(b.commands) && b.commands[0].is("PUBLISH", "SPUBLISH") {
			// Nothing has run, and only a first send publishes a leading message.
			b.sends = 0
		}
		if reply.Error() == "UNKNOWN still waiting" {
			b.lastReply, b.waited, b.pause = time.Now(), b.age(), 0
		}
	} else if b.replies[place] == nil {
		b.replies[place], b.lastReply = reply, time.Now()
	}
}

// finish returns a reply for each command.
func (b *batch) finish() []frame {
	for place, command := range b.commands {
		if b.replies[place] == nil {
			why := strings.Join(strings.Fields(b.problem.Error()), " ")
			b.replies[place] = frame("-UNKNOWN it may or may not have been applied: " + why + "\r\n")
		}
		if command.endsWatch() {
			b.isWatching = false
		} else if command.is("WATCH") && !b.replies[place].isError() {
			b.isWatching, b.hasLostWatch = true, b.isWatching && b.hasLostWatch
		}
	}
	return b.replies
}
