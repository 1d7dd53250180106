// A purchase that is safe to retry, with go-redis.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

var script = must(os.ReadFile("../buy.lua"))

// Half of a token's life. Once the token has gone, a repeat would be applied again.
var repeatFor = must(time.ParseDuration(cmp.Or(os.Getenv("ONCE_TTL_S"), "600")+"s")) / 2

// The order's id is the ONCE token, so the player pays once however often this sends it.
func buy(ctx context.Context, store *redis.Client, order, player, item string, price int) (left int, err error) {
	wallet, inventory := "{"+player+"}:gold", "{"+player+"}:items"
	// The library's own repeats end with the context too.
	ctx, cancel := context.WithTimeout(ctx, repeatFor)
	defer cancel()
	for tries := 0; tries < 20 && ctx.Err() == nil; tries++ {
		left, err = store.Do(ctx, "ONCE", order, "EVAL", script, 2, wallet, inventory, item, price).Int()
		if !worthRetrying(err) {
			return left, err
		}
		time.Sleep(200 * time.Millisecond)
	}
	// TRYAGAIN speaks only of its own send. An earlier one may have been applied.
	return 0, fmt.Errorf("%s may or may not have gone through; its last send got: %v", order, err)
}

func worthRetrying(err error) bool {
	var reply redis.Error
	connectionFailed := err != nil && !errors.As(err, &reply)
	return connectionFailed || redis.HasErrorPrefix(err, "TRYAGAIN") || redis.HasErrorPrefix(err, "UNKNOWN") ||
		redis.HasErrorPrefix(err, "max number of clients")
}

func main() {
	ctx := context.Background()
	options := must(redis.ParseURL(cmp.Or(os.Getenv("REDIS_URL"), "redis://127.0.0.1:7001")))
	options.ReadTimeout = 15 * time.Second
	store := redis.NewClient(options)
	player := rand.Text()
	must(store.Set(ctx, "{"+player+"}:gold", 100, 0).Result())

	first := must(buy(ctx, store, "order-1", player, "sword", 70))
	repeat := must(buy(ctx, store, "order-1", player, "sword", 70))
	gold := must(store.Get(ctx, "{"+player+"}:gold").Int())
	items := must(store.HGetAll(ctx, "{"+player+"}:items").Result())
	if first != 30 || repeat != 30 || gold != 30 || items["sword"] != "1" {
		log.Fatalf("replies %d and %d, gold %d, items %v", first, repeat, gold, items)
	}
	fmt.Println("go-redis: ordered twice, paid once")
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
