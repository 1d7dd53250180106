// A player's commands through the Go package. clients/tests/check.py says what a shop does.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"onetrip"
)

var (
	ctx       = context.Background()
	earn      = redis.NewScript("return redis.call('INCR', KEYS[1]) -- go")
	isClosing atomic.Bool
	deposits  atomic.Int64
)

func expect[T comparable](command interface{ Result() (T, error) }, expected T) {
	if found, err := command.Result(); err != nil || found != expected {
		log.Panicf("expected %v, found %v", expected, command)
	}
}

func deposit(watched *redis.Tx) error {
	before, err := watched.Get(ctx, "gobank").Int()
	if err != nil && err != redis.Nil {
		return err
	}
	_, err = watched.TxPipelined(ctx, func(block redis.Pipeliner) error {
		return block.Set(ctx, "gobank", before+1, 0).Err()
	})
	return err
}

func play(store *redis.Client, player int) {
	gold, text := fmt.Sprintf("{go%d}gold", player), fmt.Sprintf("{go%d}log", player)
	guild := fmt.Sprintf("go%dguild", player)
	if err := store.Eval(ctx, "return {err='UNKNOWN_ITEM'}", []string{gold}).Err(); err.Error() != "UNKNOWN_ITEM" {
		log.Panic(err)
	}
	for rounds := int64(0); !isClosing.Load(); rounds++ {
		expect(store.Incr(ctx, gold), 3*rounds+1)

		pipeline := store.Pipeline()
		pipeline.Set(ctx, text, "a", 0)
		count, before := pipeline.Incr(ctx, guild), pipeline.Get(ctx, text)
		pipeline.Append(ctx, text, "b")
		after := pipeline.Get(ctx, text)
		pipeline.Exec(ctx)
		expect(count, 2*rounds+1)
		expect(before, "a")
		expect(after, "ab")

		block := store.TxPipeline()
		earned, count := block.Incr(ctx, gold), block.Incr(ctx, guild)
		block.Exec(ctx)
		expect(earned, 3*rounds+2)
		expect(count, 2*rounds+2)
		expect[any](earn.Run(ctx, store, []string{gold}), 3*rounds+3)

		if player < 2 {
			if err := store.Watch(ctx, deposit, "gobank"); err == nil {
				deposits.Add(1)
			} else if err != redis.TxFailedErr {
				log.Panic(err)
			}
		}
		fmt.Println("round")
	}
}

func main() {
	options, err := redis.ParseURL(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	if os.Args[2] == "give-up" {
		fmt.Println(onetrip.NewClientRepeatingFor(options, 4*time.Second).Incr(ctx, "lost").Err())
		return
	}
	if os.Args[2] == "wait" {
		store := onetrip.NewClientRepeatingFor(options, 8*time.Second)
		news := store.Subscribe(ctx, "gonews")
		if _, err := news.Receive(ctx); err != nil {
			log.Fatal(err)
		}
		fmt.Println("subscribed")
		messages := news.Channel()
		store.Publish(ctx, "gonews", store.BLPop(ctx, 0, "jobs").Val()[1])
		fmt.Println((<-messages).Payload)
		return
	}
	if os.Args[2] == "long" {
		pipeline := onetrip.NewClientRepeatingFor(options, 8*time.Second).Pipeline()
		var last *redis.IntCmd
		for range 200 {
			last = pipeline.Incr(ctx, "golong")
			pipeline.Ping(ctx)
		}
		pipeline.Exec(ctx)
		fmt.Println(last.Val())
		return
	}
	store := onetrip.NewClient(options)
	var players sync.WaitGroup
	for player := range 6 {
		players.Go(func() { play(store, player) })
	}
	io.Copy(io.Discard, os.Stdin)
	isClosing.Store(true)
	players.Wait()
	expect(store.IncrBy(ctx, "gobank", 0), deposits.Load())
}
