package onetrip

import (
	"iter"
	"time"
)

const leastWindowBytes, windowTarget = 256 << 10, 2 * time.Second

// A window says how long a batch may be. A node says nothing until it has up to 1 MiB of one, and a
// long silence counts as its death. So a batch holds what gets through in about two seconds.
type window struct{ bytes float64 }

// batches cuts the parts further, each only when its turn has come.
func (w *window) batches(parts [][]request) iter.Seq[[]request] {
	return func(yield func([]request) bool) {
		for _, rest := range parts {
			for len(rest) > 0 {
				count := w.fitting(rest)
				if !yield(rest[:count]) {
					return
				}
				rest = rest[count:]
			}
		}
	}
}

// fitting says how many of them go next. The rest begins neither within a block nor with a message.
func (w *window) fitting(commands []request) int {
	roomBytes, isInBlock := max(w.bytes, leastWindowBytes), false
	for place, command := range commands {
		if roomBytes <= 0 && !isInBlock && !command.isMessage() {
			return place
		}
		roomBytes -= float64(len(command.frame))
		isInBlock = (isInBlock || command.is("MULTI")) && !command.endsBlock()
	}
	return len(commands)
}

// note passes over a short batch, whose time says nothing of the link's speed.
func (w *window) note(commands []request, took time.Duration) {
	sentBytes := 0
	for _, command := range commands {
		sentBytes += len(command.frame)
	}
	if sentBytes >= leastWindowBytes {
		w.bytes = float64(sentBytes) * windowTarget.Seconds() / took.Seconds()
	}
}
