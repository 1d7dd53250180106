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

// The order's id is the ONCE token, so however often this is sent, the player pays once.
func buy(ctx context.Context, store *redis.Client, order, player, item string, price int) (left int, err error) {
	wallet, inventory := "{"+player+"}:gold", "{"+player+"}:items"
	for range 20 {
		left, err = store.Do(ctx, "ONCE", order, "EVAL", script, 2, wallet, inventory, item, price).Int()
		if !worthRetrying(err) {
			break
		}
		time.Sleep(200 * time.Millisecond)
	}
	return left, err
}

func worthRetrying(err error) bool {
	var reply redis.Error
	connectionFailed := err != nil && !errors.As(err, &reply)
	return connectionFailed || redis.HasErrorPrefix(err, "TRYAGAIN") || redis.HasErrorPrefix(err, "UNKNOWN")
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
