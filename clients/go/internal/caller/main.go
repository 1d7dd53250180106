// Makes calls through go-redis. clients/tests/callers.py says what a caller does.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"onetrip"
)

var (
	input    = bufio.NewReader(os.Stdin)
	store    *redis.Client
	password atomic.Value
	messages <-chan *redis.Message
)

func number(word any) int {
	parsed, _ := strconv.Atoi(word.(string))
	return parsed
}

func text(reply any, err error) string {
	switch {
	case err == redis.Nil:
		return "nil"
	case err != nil:
		return "-" + err.Error()
	}
	return strings.ReplaceAll(fmt.Sprint(reply), "<nil>", "nil")
}

func execute(ctx context.Context, pipeline redis.Pipeliner, commands [][]any) (replies []string, err error) {
	for _, words := range commands {
		pipeline.Do(ctx, words...)
	}
	results, err := pipeline.Exec(ctx)
	for _, result := range results {
		replies = append(replies, text(result.(*redis.Cmd).Result()))
	}
	return replies, err
}

// serve answers lines. Under a WATCH, it returns the reply to the one that ends it.
func serve(watched *redis.Tx) string {
	for {
		line, err := input.ReadString('\n')
		if err != nil {
			os.Exit(0)
		}
		fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		commands := make([][]any, len(fields)-2)
		for place := range commands {
			for word := range strings.SplitSeq(fields[place+2], " ") {
				commands[place] = append(commands[place], strings.ReplaceAll(word, "~", " "))
			}
		}
		reply := answer(watched, fields[0], time.Duration(number(fields[1]))*time.Millisecond, commands)
		if watched != nil && (fields[0] == "block" || fields[0] == "unwatch") {
			return reply
		}
		fmt.Println(reply)
	}
}

func answer(watched *redis.Tx, verb string, limit time.Duration, commands [][]any) (reply string) {
	ctx := context.Background()
	if limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	word := func(place int) string { return commands[0][place].(string) }
	switch verb {
	case "call":
		return text(store.Do(ctx, commands[0]...).Result())
	case "pipeline":
		replies, _ := execute(ctx, store.Pipeline(), commands)
		return strings.Join(replies, "\t")
	case "block":
		block := store.TxPipeline()
		if watched != nil {
			block = watched.TxPipeline()
		}
		replies, err := execute(ctx, block, commands)
		if err == redis.TxFailedErr {
			return "aborted"
		}
		return fmt.Sprint(replies)
	case "watch":
		err := store.Watch(ctx, func(watched *redis.Tx) error {
			fmt.Println("OK")
			reply = serve(watched)
			return nil
		}, word(0))
		return text(reply, err)
	case "read":
		return text(watched.Get(ctx, word(0)).Result())
	case "pop":
		return text(store.BLPop(ctx, time.Duration(number(word(1)))*time.Second, word(0)).Result())
	case "subscribe":
		news := store.Subscribe(ctx, word(0))
		_, err := news.Receive(ctx)
		messages = news.Channel()
		return text("OK", err)
	case "hear":
		return (<-messages).Payload
	case "password":
		password.Store(word(0))
	case "own":
		defer func() {
			if refusal := recover(); refusal != nil {
				reply = fmt.Sprint("-", refusal)
			}
		}()
		return own(ctx, word(0), word(1))
	}
	return "OK"
}

func own(ctx context.Context, name, key string) string {
	switch name {
	case "automatic_pipeline":
		return fullDuplex(ctx)
	case "empty_subscription":
		news := store.Subscribe(ctx)
		time.AfterFunc(300*time.Millisecond, func() { news.Subscribe(ctx, key) })
		return text(news.Receive(ctx))
	case "subscription_behind_ping":
		news := store.Subscribe(ctx)
		news.Ping(ctx)
		news.Subscribe(ctx, key)
		news.Receive(ctx)
		return text(news.Receive(ctx))
	case "tracking":
		fresh := onetrip.NewClient(&redis.Options{Addr: store.Options().Addr, CredentialsProviderContext: login})
		return text(fresh.Do(ctx, "CLIENT", "TRACKING", "ON").Result())
	case "close_between_messages":
		brief := onetrip.NewClient(&redis.Options{
			Addr: store.Options().Addr, CredentialsProviderContext: login, ConnMaxLifetime: time.Millisecond,
		})
		brief.Publish(ctx, key, "earlier")
		time.Sleep(100 * time.Millisecond)
		return text(brief.Publish(ctx, key, "later").Result())
	case "copy":
		return text(onetrip.NewClient(&redis.Options{
			Addr: store.Options().Addr, Dialer: store.Options().Dialer, CredentialsProviderContext: login,
		}).Incr(ctx, key).Result())
	case "cache":
		onetrip.NewClient(&redis.Options{Addr: store.Options().Addr, ClientSideCacheConfig: &redis.ClientSideCacheConfig{}})
	}
	return "OK"
}

func fullDuplex(ctx context.Context) string {
	pipe, err := store.AsyncAutoPipelineWithOptions(&redis.AutoPipelineOptions{FullDuplex: true})
	if err != nil {
		return text(nil, err)
	}
	var players sync.WaitGroup
	var verdict atomic.Value
	verdict.Store("OK")
	for player := range 16 {
		players.Go(func() {
			for round := range 100 {
				// Some are longer than the library's buffer, and so are written in parts.
				mine := fmt.Sprint(player, " ", round, strings.Repeat(".", round%25/24*50_000))
				if echo := text(pipe.Echo(ctx, mine).Result()); echo != mine {
					verdict.Store(fmt.Sprintf("%.20q for %.20q", echo, mine))
					return
				}
			}
		})
	}
	players.Wait()
	return verdict.Load().(string)
}

func login(context.Context) (string, string, error) {
	if password.CompareAndSwap("fail-once", os.Args[4]) {
		return "", "", errors.New("the vault is away")
	}
	return os.Args[3], password.Load().(string), nil
}

func main() {
	logging.Disable()
	password.Store(os.Args[4])
	options := &redis.Options{Addr: "127.0.0.1:" + os.Args[2], CredentialsProviderContext: login, Protocol: number(os.Args[6])}
	if os.Args[1] == "plain" {
		store = redis.NewClient(options)
	} else {
		store = onetrip.NewClientRepeatingFor(options, time.Duration(number(os.Args[5]))*time.Second)
	}
	serve(nil)
}
