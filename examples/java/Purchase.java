import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisException;

/** A purchase that is safe to retry, with Jedis. */
public class Purchase {
    /** Half of a token's life. Once the token has gone, a repeat would be applied again. */
    static final Duration REPEAT_FOR =
        Duration.ofSeconds(Long.parseLong(System.getenv().getOrDefault("ONCE_TTL_S", "600"))).dividedBy(2);

    /** The order's id is the ONCE token, so the player pays once however often this sends it. */
    static long buy(RedisClient store, String order, String player, String item, int price) throws Exception {
        var command = new CommandArguments(() -> "ONCE".getBytes()).addObjects(
            order, "EVAL", Files.readString(Path.of("../buy.lua")), 2,
            "{" + player + "}:gold", "{" + player + "}:items", item, price);
        long began = System.nanoTime();
        String last = null;
        for (int tries = 0; tries < 20 && System.nanoTime() - began < REPEAT_FOR.toNanos(); tries++) {
            try {
                return (Long) store.executeCommand(command);
            } catch (JedisException error) {
                last = String.valueOf(error.getMessage());
                if (!(error instanceof JedisConnectionException || last.matches("(TRYAGAIN|UNKNOWN|ERR max number of clients).*"))) throw error;
                Thread.sleep(200);
            }
        }
        // TRYAGAIN speaks only of its own send. An earlier one may have been applied.
        throw new TimeoutException(order + " may or may not have gone through; its last send got: " + last);
    }

    public static void main(String[] args) throws Exception {
        var url = URI.create(System.getenv().getOrDefault("REDIS_URL", "redis://127.0.0.1:7001"));
        try (var store = RedisClient.create(url)) {
            String player = UUID.randomUUID().toString();
            store.set("{" + player + "}:gold", "100");
            check(buy(store, "order-1", player, "sword", 70), 30L);
            check(buy(store, "order-1", player, "sword", 70), 30L);
            check(store.get("{" + player + "}:gold"), "30");
            check(store.hgetAll("{" + player + "}:items"), Map.of("sword", "1"));
            System.out.println("Jedis: ordered twice, paid once");
        }
    }

    static void check(Object found, Object expected) {
        if (!expected.equals(found)) throw new AssertionError("expected " + expected + ", found " + found);
    }
}
