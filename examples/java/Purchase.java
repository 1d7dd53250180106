import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import onetrip.Onetrip;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.RedisClient;

/** A purchase that is safe to retry, with Jedis. */
public class Purchase {
    /**
     * The package repeats this until it is answered. With the order's id as a token of our own, the
     * player also pays once if the order itself comes twice.
     */
    static long buy(RedisClient store, String order, String player, String item, int price) throws Exception {
        var command = new CommandArguments(() -> "ONCE".getBytes()).addObjects(
            order, "EVAL", Files.readString(Path.of("../buy.lua")), 2,
            "{" + player + "}:gold", "{" + player + "}:items", item, price);
        return (Long) store.executeCommand(command);
    }

    public static void main(String[] args) throws Exception {
        var url = URI.create(System.getenv().getOrDefault("REDIS_URL", "redis://127.0.0.1:7001"));
        try (var store = Onetrip.create(url)) {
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
