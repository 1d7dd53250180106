// A purchase that is safe to retry, with go-redis.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"

	"github.com/redis/go-redis/v9"
	"onetrip"
)

var script = must(os.ReadFile("../buy.lua"))

// The package repeats this until it is answered. With the order's id as a token of our own, the
// player also pays once if the order itself comes twice.
func buy(ctx context.Context, store *redis.Client, order, player, item string, price int) (left int, err error) {
	wallet, inventory := "{"+player+"}:gold", "{"+player+"}:items"
	return store.Do(ctx, "ONCE", order, "EVAL", script, 2, wallet, inventory, item, price).Int()
}

func main() {
	ctx := context.Background()
	options := must(redis.ParseURL(cmp.Or(os.Getenv("REDIS_URL"), "redis://127.0.0.1:7001")))
	store := onetrip.NewClient(options)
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
