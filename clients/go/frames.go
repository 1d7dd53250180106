package onetrip

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var onceExec = regexp.MustCompile(`(?is)^(\*3\r\n.*|\*5\r\n.*\nPX\r\n\$\d+\r\n\d+\r\n\$4\r)\nEXEC\r\n$`)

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

// name is that of the command itself, if it is under a ONCE of the application's own.
func (f frame) name() string {
	lines := bytes.SplitN(f, []byte("\r\n"), 4)
	if !bytes.EqualFold(lines[2], []byte("ONCE")) {
		return strings.ToUpper(string(lines[2]))
	}
	if onceExec.Match(f) {
		return "EXEC"
	}
	return "ONCE"
}

func (f frame) isError() bool {
	return f[0] == '-'
}

func (f frame) invitesRepeat() bool {
	return slices.ContainsFunc([]string{"-TRYAGAIN ", "-UNKNOWN ", "-ERR max number of clients"},
		func(code string) bool { return bytes.HasPrefix(f, []byte(code)) })
}

// Error is the text of a frame that is an error.
func (f frame) Error() string {
	return string(bytes.TrimSpace(f[1:]))
}
