// Purchases through go-redis's cluster client, which sends each to the node that holds the player.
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

// Sends a command until it is answered. The library does not know ONCE, so it is told where the key is.
// Otherwise it would pick a node by the token, which works too but may cost a hop.
func send(ctx context.Context, store *redis.ClusterClient, keyPosition int8, args ...any) int {
	// The library's own repeats end with the context too.
	ctx, cancel := context.WithTimeout(ctx, repeatFor)
	defer cancel()
	for tries := 0; tries < 100 && ctx.Err() == nil; tries++ {
		command := redis.NewCmd(ctx, args...)
		command.SetFirstKeyPos(keyPosition)
		err := store.Process(ctx, command)
		var reply redis.Error
		if err == nil || errors.As(err, &reply) && !redis.HasErrorPrefix(err, "TRYAGAIN") && !redis.HasErrorPrefix(err, "UNKNOWN") &&
			!redis.HasErrorPrefix(err, "max number of clients") {
			return must(command.Int())
		}
		time.Sleep(200 * time.Millisecond)
	}
	log.Fatal("it may or may not have gone through")
	return 0
}

func main() {
	ctx := context.Background()
	store := redis.NewClusterClient(must(redis.ParseClusterURL(cmp.Or(os.Getenv("REDIS_URL"), "redis://127.0.0.1:7001"))))
	end := time.Now().Add(must(time.ParseDuration(cmp.Or(os.Getenv("SECONDS_TO_SHOP"), "1") + "s")))
	nodes, orders := map[string]bool{}, 0
	must(store.Ping(ctx).Result())
	fmt.Println("go-redis's cluster client: shopping")
	for ; time.Now().Before(end); orders++ {
		player := rand.Text()
		wallet, inventory := "{"+player+"}:gold", "{"+player+"}:items"
		nodes[must(store.MasterForKey(ctx, wallet)).Options().Addr] = true
		gift := send(ctx, store, 3, "ONCE", "gift", "INCRBY", wallet, 100)
		first := send(ctx, store, 5, "ONCE", "order-1", "EVAL", script, 2, wallet, inventory, "sword", 70)
		repeat := send(ctx, store, 5, "ONCE", "order-1", "EVAL", script, 2, wallet, inventory, "sword", 70)
		if gold := send(ctx, store, 1, "GET", wallet); gift != 100 || first != 30 || repeat != 30 || gold != 30 {
			log.Fatalf("replies %d, %d and %d, gold %d", gift, first, repeat, gold)
		}
	}
	fmt.Printf("go-redis's cluster client: %d players paid once each, through %d nodes\n", orders, len(nodes))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
