package onetrip

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/auth"
)

// A login gives the user and the password that hold now.
type login func(context.Context) (user, password string, err error)

// loginOf is nil if the options have no provider. They take precedence as in go-redis.
func loginOf(options *redis.Options) login {
	switch {
	case options.StreamingCredentialsProvider != nil:
		return func(context.Context) (string, string, error) {
			credentials, unsubscribe, err := options.StreamingCredentialsProvider.Subscribe(new(deafListener))
			if err != nil {
				return "", "", err
			}
			if unsubscribe != nil {
				defer unsubscribe()
			}
			user, password := credentials.BasicAuth()
			return user, password, nil
		}
	case options.CredentialsProviderContext != nil:
		return options.CredentialsProviderContext
	case options.CredentialsProvider != nil:
		return func(context.Context) (string, string, error) {
			user, password := options.CredentialsProvider()
			return user, password, nil
		}
	}
	return nil
}

// It has a size so that a provider can tell two of them apart.
type deafListener struct{ _ byte }

func (*deafListener) OnNext(auth.Credentials) {}
func (*deafListener) OnError(error)           {}

// A greeting is the commands that have set a connection up, for its later sockets.
type greeting []request

// setting names what the command sets on its connection, if anything. Such a command is safe to
// repeat as it is.
func (r request) setting() string {
	switch {
	case r.is("AUTH", "SELECT"), r.is("HELLO") && len(r.words) > 1:
		return r.name
	case r.is("READONLY", "READWRITE"):
		return "READONLY"
	case r.is("CLIENT") && len(r.words) > 2:
		switch what := string(bytes.ToUpper(r.words[1])); what {
		case "SETNAME", "ORDER", "MAINT_NOTIFICATIONS":
			return what
		case "SETINFO":
			return string(bytes.ToUpper(r.words[2]))
		}
	}
	return ""
}

// note takes a command that has succeeded.
func (g *greeting) note(command request) {
	if command.is("RESET") {
		*g = nil
	}
	setting := command.setting()
	if setting == "" {
		return
	}
	// A login goes first, as an AUTH of its own, so that a later one can replace it.
	if command.is("HELLO") && len(command.words) >= 5 && bytes.EqualFold(command.words[2], []byte("AUTH")) {
		g.note(request{name: "AUTH", words: command.words[2:5]})
		command.words = slices.Concat(command.words[:2], command.words[5:])
	}
	*g = slices.DeleteFunc(*g, func(older request) bool { return older.setting() == setting })
	if command.is("AUTH") {
		*g = slices.Insert(*g, 0, command)
	} else if !command.is("READWRITE") {
		*g = append(*g, command)
	}
}

// frames asks the provider, if there is one, since it may have replaced its password.
func (g greeting) frames(ctx context.Context, login login) (frames []frame, err error) {
	for _, request := range g {
		var words []any
		for _, word := range request.words {
			words = append(words, string(word))
		}
		if request.is("AUTH") && login != nil {
			user, password, err := login(ctx)
			if err != nil {
				return nil, err
			}
			words = []any{"AUTH", cmp.Or(user, "default"), password}
		}
		frames = append(frames, command(words...))
	}
	return frames, nil
}
