package onetrip

import (
	"crypto/rand"
	"slices"
	"strings"
	"time"
)

const firstPause = 50 * time.Millisecond

// A conversation is what a connection remembers from one batch to the next.
type conversation struct {
	isWatching, hasLostWatch bool
	// A block must be in one batch, so its commands wait here for their EXEC.
	openBlock []frame
}

// A batch is the commands that were written before a read, until each has a reply that is final.
// docs/clients.md describes BATCH.
type batch struct {
	*conversation
	commands, replies []frame
	// The caller has had a reply for this many commands, which were in the open block.
	held                 int
	token                string
	began, lastReply     time.Time
	wasWatching, wasSent bool
	problem              error
	pause                time.Duration
	// The age at which a blocking pop was last known to be waiting.
	waited time.Duration
}

func newBatch(c *conversation, commands []frame) *batch {
	b := &batch{conversation: c, held: len(c.openBlock), token: rand.Text()[:20], began: time.Now()}
	b.wasWatching, b.lastReply, b.pause = c.isWatching, b.began, firstPause
	for _, command := range commands {
		switch name := command.name(); {
		case len(c.openBlock) > 0 && (name == "EXEC" || name == "DISCARD"):
			b.commands = append(append(b.commands, c.openBlock...), command)
			c.openBlock, c.isWatching = nil, false
		case len(c.openBlock) > 0 || name == "MULTI":
			c.openBlock = append(c.openBlock, command)
		default:
			b.commands = append(b.commands, command)
			c.isWatching = name == "WATCH" || c.isWatching && name != "UNWATCH"
		}
	}
	b.replies = make([]frame, len(b.commands))
	return b
}

// answered is the number of leading commands that have their reply.
func (b *batch) answered() int {
	if first := slices.IndexFunc(b.replies, func(reply frame) bool { return reply == nil }); first >= 0 {
		return first
	}
	return len(b.replies)
}

// header begins a send.
func (b *batch) header() frame {
	words := []any{"BATCH", b.token, len(b.commands)}
	if b.wasSent {
		words = append(words, "AGAIN", time.Since(b.began).Milliseconds(), b.answered())
	}
	if b.waited > 0 {
		words = append(words, "WAITED", b.waited.Milliseconds())
	}
	if b.wasWatching && (b.wasSent || b.hasLostWatch) {
		words = append(words, "LOSTWATCH")
	}
	b.wasSent = true
	return command(words...)
}

func (b *batch) noteReply(place int, reply frame) {
	if reply.invitesRepeat() {
		b.problem = reply
		if reply.Error() == "UNKNOWN still waiting" {
			b.lastReply, b.waited, b.pause = time.Now(), time.Since(b.began), firstPause
		}
	} else if b.replies[place] == nil {
		b.replies[place], b.lastReply = reply, time.Now()
	}
}

// finish returns a reply for each of the caller's commands.
func (b *batch) finish() []frame {
	// A WATCH that this batch began is on the connection that answered it.
	b.hasLostWatch = b.hasLostWatch && b.isWatching && (b.wasWatching || b.problem != nil)
	for place, reply := range b.replies {
		if reply == nil {
			why := strings.Join(strings.Fields(b.problem.Error()), " ")
			b.replies[place] = frame("-UNKNOWN it may or may not have been applied: " + why + "\r\n")
		}
	}
	for place := range b.openBlock {
		b.replies = append(b.replies, frame([]string{"+OK\r\n", "+QUEUED\r\n"}[min(place, 1)]))
	}
	return b.replies[b.held:]
}
