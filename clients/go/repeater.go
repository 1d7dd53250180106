package onetrip

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"
)

type dialer func(context.Context) (net.Conn, error)

// Half of a token's usual life.
const giveUpFor = 5 * time.Minute

// Each pop that is being given up has a connection, and a place here.
var givingUp = make(chan struct{}, 256)

// A repeater sends batches until they are answered, through as many sockets as that takes.
//
// Invariant: between two calls of run, its socket is nil or owes no reply.
type repeater struct {
	conversation
	dial      dialer
	login     login
	repeatFor time.Duration
	// Ends when the connection is closed, which another goroutine may do.
	life context.Context

	socket   *socket
	detach   func() bool
	greeting greeting
	sender   sender
	window   window
	// The caller's own, for the commands that are being run.
	deadline time.Time
}

// run fails only if nothing was sent. Otherwise it returns a reply for each command.
func (r *repeater) run(commands []request, deadline time.Time) (frame, error) {
	r.deadline = deadline
	// The caller has had a reply for the commands of the open block.
	held := len(r.openBlock)
	var replies []frame
	var failure error
	for part := range r.window.batches(r.divide(commands)) {
		b := newBatch(&r.conversation, part)
		if b.problem = failure; failure == nil {
			began := time.Now()
			failure = r.repeat(b)
			r.window.note(part, time.Since(began))
		}
		if failure != nil && b.sends == 0 && replies == nil {
			return nil, failure
		}
		replies = append(replies, b.finish()...)
		for place, command := range part {
			// A later socket must not bring back an age that the caller may have given up.
			reply := b.replies[place]
			if command.is("READWRITE") || !reply.isError() && !slices.Equal(reply, queuedReply) {
				r.greeting.note(command)
			}
		}
	}
	for place := range r.openBlock {
		replies = append(replies, []frame{okReply, queuedReply}[min(place, 1)])
	}
	return slices.Concat(replies[held:]...), nil
}

// repeat fails if it leaves a command unanswered.
func (r *repeater) repeat(b *batch) error {
	if r.socket == nil && len(b.commands) == 1 && b.commands[0].is("UNWATCH") {
		// Tidying up after an outage need not wait for its end.
		b.noteReply(0, okReply)
		return nil
	}
	for {
		err := r.exchange(b)
		if err != nil {
			b.problem = err
		}
		end := earlier(b.lastReply.Add(r.repeatFor), r.deadline)
		b.pause = max(b.pause, min(2*b.retryAfter(), r.repeatFor/leastTries, time.Until(end)/2))
		isOver := b.pause > 0 && time.Until(end) < b.pause || err != nil && !isOutage(err) || r.life.Err() != nil
		if isOver && !b.isAnswered() {
			if r.socket != nil {
				r.socket.quit()
			}
			r.hangUp()
			if b.sends > 0 && b.commands[0].isPop() {
				r.giveUp(b)
			}
			return b.problem
		}
		if err != nil {
			r.hangUp()
		}
		if b.isAnswered() {
			if r.socket != nil {
				r.socket.watchWhileIdle()
			}
			return nil
		}
		select {
		case <-time.After(b.pause/2 + rand.N(b.pause/2+1)):
		case <-r.life.Done():
		}
		b.pause = min(max(2*b.pause, firstPause), time.Second)
	}
}

// giveUp has the element of an unanswered pop put back. A QUIT needs a sound connection for that,
// and comes too late for a reply that is on its way.
func (r *repeater) giveUp(b *batch) {
	words := []any{"GIVEUP", b.token}
	for _, word := range b.commands[0].words {
		words = append(words, string(word))
	}
	twin := &repeater{dial: r.dial, login: r.login, repeatFor: giveUpFor, life: context.Background()}
	twin.greeting = slices.Clone(r.greeting)
	select {
	case givingUp <- struct{}{}:
		go func() {
			twin.run(new(splitter).add(command(words...)), time.Time{})
			twin.hangUp()
			<-givingUp
		}()
	default:
	}
}

func (r *repeater) exchange(b *batch) error {
	if err := r.connect(r.life); err != nil {
		return err
	}
	// BATCH needs a login, so what sets the connection up goes without it.
	isBare := !slices.ContainsFunc(b.commands, func(command request) bool { return command.setting() == "" })
	var data frame
	if isBare {
		data = b.frames()
	} else if err := r.askClock(); err != nil {
		return err
	} else {
		data = b.beginSend()
	}
	if err := r.socket.send(data, r.deadline); err != nil {
		return err
	}
	if !isBare {
		if b.commands[0].isPop() {
			r.socket.unanswered.Store(&b.token)
		}
		acceptance, err := r.receiveSuccess()
		if err != nil {
			return err
		}
		b.noteAcceptance(acceptance)
	}
	var reasonToLeave error
	for _, place := range b.places {
		reply, err := r.socket.receive(r.deadline)
		if err != nil {
			return err
		}
		if isBare && isOutage(reply) {
			return reply
		}
		if reply.isOutOfTouch() {
			reasonToLeave = reply
		}
		b.noteReply(place, reply)
	}
	b.endSend()
	return reasonToLeave
}

// askClock takes a socket's first reading, and says whose its messages are.
func (r *repeater) askClock() error {
	if r.socket.hasAskedClock {
		return nil
	}
	if err := r.socket.send(append(r.sender.move(), command("SENT")...), r.deadline); err != nil {
		return err
	}
	// An earlier release refuses it.
	if _, err := r.receiveSuccess(); err != nil && isOutage(err) {
		return err
	}
	reading, err := r.receiveSuccess()
	if err != nil && isOutage(err) {
		return err
	}
	if r.socket.hasAskedClock, r.clock = true, new(clock); !r.clock.hear(reading) {
		r.clock = nil
	}
	return nil
}

func (r *repeater) isConnected() bool {
	return r.socket != nil && !r.socket.wasClosed.Load()
}

func (r *repeater) connect(ctx context.Context) error {
	if r.isConnected() {
		return nil
	}
	r.hangUp()
	if !r.deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, r.deadline)
		defer cancel()
	}
	greeting, err := r.greeting.frames(ctx, r.login)
	if err != nil {
		return err
	}
	dialed, err := r.dial(ctx)
	if err != nil {
		return err
	}
	r.socket = newSocket(dialed)
	r.detach = context.AfterFunc(r.life, r.socket.quit)
	err = r.socket.send(slices.Concat(greeting...), r.deadline)
	for place := 0; place < len(greeting) && err == nil; place++ {
		_, err = r.receiveSuccess()
	}
	if err != nil {
		r.hangUp()
	}
	return err
}

func (r *repeater) hangUp() {
	if r.socket != nil {
		r.detach()
		r.socket.Close()
	}
	r.socket, r.hasLostWatch = nil, true
}

func (r *repeater) receiveSuccess() (frame, error) {
	reply, err := r.socket.receive(r.deadline)
	if err == nil && reply.isError() {
		return nil, reply
	}
	return reply, err
}
