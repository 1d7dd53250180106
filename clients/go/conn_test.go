package onetrip

import (
	"bufio"
	"context"
	"net"
	"slices"
	"testing"
	"time"
)

func TestALaterSocketIsNotStaleAfterReadWrite(t *testing.T) {
	heard := make(chan string, 100)
	c := newConn(time.Minute, nil, func(context.Context) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go func() {
			for reader := bufio.NewReader(theirs); ; {
				request, err := appendFrame(nil, reader)
				if err != nil {
					return
				}
				heard <- new(splitter).add(request)[0].name
				theirs.Write([]byte("+OK\r\n"))
			}
		}()
		return ours, nil
	})
	defer c.Close()
	call := func(words ...any) (names []string) {
		c.Write(command(words...))
		c.Read(make([]byte, 100))
		for len(heard) > 0 {
			names = append(names, <-heard)
		}
		return names
	}
	call("READONLY", 1000)
	c.hangUp()
	if names := call("GET", "gold"); !slices.Equal(names, []string{"READONLY", "CLIENT", "SENT", "BATCH", "GET"}) {
		t.Fatal(names)
	}
	call("READWRITE")
	c.hangUp()
	if names := call("GET", "gold"); !slices.Equal(names, []string{"CLIENT", "SENT", "BATCH", "GET"}) {
		t.Fatal(names)
	}
}

func TestARepeatCountsTheTimeOfASuspend(t *testing.T) {
	b := newBatch(new(conversation), new(splitter).add(command("INCR", "gold")))
	b.beginSend()
	b.beganDate = b.beganDate.Add(-time.Hour)
	words := new(splitter).add(b.beginSend())[0].words
	if age, _ := time.ParseDuration(string(words[4]) + "ms"); age < time.Hour-time.Minute {
		t.Fatalf("%s", words)
	}
}
