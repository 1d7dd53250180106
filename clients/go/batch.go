package onetrip

import (
	"crypto/rand"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const firstPause = 50 * time.Millisecond

// Whatever pause a refusal asks for, there is time for so many.
const leastTries = 8

var refusalForLoad = regexp.MustCompile(`^TRYAGAIN .*; retry after (\d{1,5}) ms$`)

// A batch is written before any reply is read, and a node stops reading if too many are unread.
const batchBytes, commandBytes = 4 << 20, 256

// A longer batch may be overdue when it has crossed a slow link, so the node keeps it for a repeat.
const keepBytes = 16 << 10

const mayBePublished = "-ERR an earlier send of this batch may have published this message\r\n"

var okReply, queuedReply = frame("+OK\r\n"), frame("+QUEUED\r\n")

// A conversation is what a connection remembers from one batch to the next.
type conversation struct {
	// The caller has been told that a WATCH succeeded, and has not ended it.
	isWatching, hasLostWatch bool
	// A block must be in one batch, so its commands wait here for their EXEC.
	openBlock []request
	// That of the socket. A node of 0.5.0 has none.
	clock *clock
}

// divide returns the commands of each batch that can now be sent. docs/clients.md says where they end.
func (c *conversation) divide(commands []request) [][]request {
	parts := [][]request{nil}
	partBytes := 0
	for _, command := range commands {
		part := parts[len(parts)-1]
		if partBytes >= batchBytes || part != nil && part[0].isMessage() && !command.isMessage() {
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
	firstClusterDate            time.Time
	problem                     error
	pause                       time.Duration
	// Those that may have run something.
	sends int
	// Those of the commands of the latest send.
	places []int
	// The clock of the socket whose node keeps the commands, and of one that will once it has answered.
	keptBy, toBeKeptBy *clock
	// The age at which a blocking pop was last known to be waiting.
	waited   time.Duration
	knownAge time.Duration
}

func newBatch(c *conversation, commands []request) *batch {
	b := &batch{conversation: c, commands: commands, token: rand.Text()[:20], began: time.Now()}
	b.replies, b.lastReply, b.pause = make([]frame, len(commands)), b.began, firstPause
	b.beganDate = b.began.Round(0)
	for place := range commands {
		b.places = append(b.places, place)
	}
	return b
}

// age also goes by the date, since tokens expire while this machine is suspended. If it is frozen
// with its clocks, only the cluster's date counts that time.
func (b *batch) age() time.Duration {
	b.knownAge = max(b.knownAge, time.Since(b.began), time.Since(b.beganDate))
	if !b.firstClusterDate.IsZero() {
		b.knownAge = max(b.knownAge, b.clock.date().Sub(b.firstClusterDate))
	}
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

// isMessages says that each send is a first one, and has only what all earlier sends had refused.
func (b *batch) isMessages() bool {
	return b.commands[0].isMessage()
}

// frames are those of the commands of this send.
func (b *batch) frames() (data frame) {
	for _, place := range b.places {
		data = append(data, b.commands[place].frame...)
	}
	return data
}

// beginSend returns what to write.
func (b *batch) beginSend() frame {
	var stamp []any
	if b.clock != nil {
		// It comes before the age, so that a pause between the two makes the send overdue.
		stamp = []any{"SENT", b.clock.stampMs()}
	}
	if b.isMessages() {
		b.places = slices.DeleteFunc(b.places, func(place int) bool { return b.replies[place] != nil })
		for _, place := range b.places {
			b.replies[place] = inDoubt("the connection was lost")
		}
	}
	words := []any{"BATCH", b.token, len(b.places)}
	if b.sends == 0 {
		b.firstClusterDate = b.clock.date()
	} else if !b.isMessages() {
		words = append(words, "AGAIN", b.age().Milliseconds(), b.answered())
	}
	if b.waited > 0 {
		words = append(words, "WAITED", b.waited.Milliseconds())
	}
	if b.isWatching && (b.sends > 0 || b.hasLostWatch) {
		words = append(words, "LOSTWATCH")
	}
	words = append(words, stamp...)
	data := b.frames()
	if b.clock != nil && b.clock == b.keptBy {
		words, data = append(words, "KEPT"), nil
	} else if b.clock != nil && !b.isMessages() && len(data) > keepBytes {
		words, b.toBeKeptBy = append(words, "KEEP"), b.clock
	}
	b.sends, b.keptBy = b.sends+1, nil
	return append(command(words...), data...)
}

// noteAcceptance takes the reply to BATCH.
func (b *batch) noteAcceptance(reply frame) {
	if b.clock != nil && b.clock.hear(reply) && b.sends == 1 {
		b.firstClusterDate = b.clock.date()
	}
}

// endSend follows a send's last reply.
func (b *batch) endSend() {
	b.keptBy = b.toBeKeptBy
	if b.isMessages() && !slices.ContainsFunc(b.replies, func(reply frame) bool { return reply != nil }) {
		b.sends = 0
	}
}

func (b *batch) noteReply(place int, reply frame) {
	if b.isMessages() {
		b.replies[place] = nil
	}
	if reply.invitesRepeat() {
		b.problem = reply
		if b.isMessages() && strings.HasPrefix(reply.Error(), "UNKNOWN ") {
			b.replies[place] = inDoubt(reply.Error())
		}
		if reply.Error() == "UNKNOWN still waiting" {
			b.lastReply, b.waited, b.pause = time.Now(), b.age(), 0
		}
	} else if b.replies[place] == nil {
		if string(reply) == mayBePublished {
			reply = inDoubt(reply.Error())
		}
		if reply.isDenial() {
			// The user may have more rights at a repeat.
			b.commands[place].frame, b.toBeKeptBy = b.commands[place].standIn(), nil
		}
		b.replies[place], b.lastReply = reply, time.Now()
	}
}

// retryAfter is for how long a refusal for load has asked us to stay away, or else 0.
func (b *batch) retryAfter() time.Duration {
	if b.problem == nil {
		return 0
	}
	found := refusalForLoad.FindStringSubmatch(b.problem.Error())
	if found == nil {
		return 0
	}
	ms, _ := strconv.Atoi(found[1])
	return time.Duration(ms) * time.Millisecond
}

func inDoubt(why string) frame {
	return frame("-UNKNOWN it may or may not have been applied: " + strings.Join(strings.Fields(why), " ") + "\r\n")
}

// finish returns a reply for each command.
func (b *batch) finish() []frame {
	for place, command := range b.commands {
		if b.replies[place] == nil {
			b.replies[place] = inDoubt(b.problem.Error())
		}
		if command.endsWatch() {
			b.isWatching = false
		} else if command.is("WATCH") && !b.replies[place].isError() {
			b.isWatching, b.hasLostWatch = true, b.isWatching && b.hasLostWatch
		}
	}
	return b.replies
}
