import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import onetrip.Onetrip;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.JedisPubSub;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.util.JedisURIHelper;

/** A player's commands through the Java package. check.py says what a shop does. */
public final class Shop {
    private static final String EARN = "return redis.call('INCR', KEYS[1]) -- java";
    private static final AtomicLong DEPOSITS = new AtomicLong();
    private static volatile boolean isClosing;

    private Shop() {}

    private static void expect(Object found, Object expected) {
        if (!expected.equals(found)) throw new AssertionError("expected " + expected + ", found " + found);
    }

    private static void deposit(UnifiedJedis store) {
        try (var block = store.transaction(false)) {
            block.watch("javabank");
            String before = block.get("javabank").get();
            block.multi();
            block.set("javabank", String.valueOf(before == null ? 1 : Long.parseLong(before) + 1));
            if (block.exec() != null) DEPOSITS.incrementAndGet();
        }
    }

    private static void play(UnifiedJedis store, int player) {
        String gold = "{java" + player + "}gold", log = "{java" + player + "}log", guild = "java" + player + "guild";
        String earn = store.scriptLoad(EARN);
        try {
            throw new AssertionError(store.eval("return {err='UNKNOWN_ITEM'}", 1, gold));
        } catch (JedisDataException error) {
            expect(error.getMessage(), "UNKNOWN_ITEM");
        }
        for (long rounds = 0; !isClosing; rounds++) {
            expect(store.incr(gold), 3 * rounds + 1);
            try (var pipeline = store.pipelined()) {
                pipeline.set(log, "a");
                var replies = List.of(
                    pipeline.incr(guild), pipeline.get(log), pipeline.append(log, "b"), pipeline.get(log));
                pipeline.sync();
                expect(replies.stream().map(reply -> reply.get()).toList(), List.of(2 * rounds + 1, "a", 2L, "ab"));
            }
            try (var block = store.multi()) {
                block.incr(gold);
                block.incr(guild);
                expect(block.exec(), List.of(3 * rounds + 2, 2 * rounds + 2));
            }
            expect(store.evalsha(earn, 1, gold), 3 * rounds + 3);
            if (player < 2) deposit(store);
            System.out.println("round");
        }
    }

    private static UnifiedJedis repeatingFor(URI url, int seconds) {
        var config = DefaultJedisClientConfig.builder(url).build();
        return Onetrip.create(JedisURIHelper.getHostAndPort(url), config, Duration.ofSeconds(seconds));
    }

    private static void sendLongPipeline(URI url) {
        try (var store = repeatingFor(url, 8); var pipeline = store.pipelined()) {
            for (int count = 1; count < 200; count++) {
                pipeline.incr("javalong");
                pipeline.sendCommand(Protocol.Command.PING, "next");
            }
            var last = pipeline.incr("javalong");
            pipeline.sync();
            System.out.println(last.get());
        }
    }

    private static void waitForJob(URI url) {
        try (var store = repeatingFor(url, 8)) {
            var worker = new Thread(() -> store.publish("javanews", store.blpop(0, "jobs").get(1)));
            worker.setDaemon(true);
            store.subscribe(new JedisPubSub() {
                @Override
                public void onSubscribe(String channel, int count) {
                    System.out.println("subscribed");
                    worker.start();
                }

                @Override
                public void onMessage(String channel, String message) {
                    System.out.println(message);
                    unsubscribe();
                }
            }, "javanews");
            expect(store.incr("javaheard"), 1L);
        }
    }

    private static void giveUp(URI url) {
        try (var store = repeatingFor(url, 4)) {
            store.incr("lost");
        } catch (JedisDataException error) {
            System.out.println(error.getMessage());
        }
    }

    public static void main(String[] args) throws Exception {
        if (args[1].equals("give-up")) {
            giveUp(URI.create(args[0]));
            return;
        }
        if (args[1].equals("wait")) {
            waitForJob(URI.create(args[0]));
            return;
        }
        if (args[1].equals("long")) {
            sendLongPipeline(URI.create(args[0]));
            return;
        }
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace();
            System.exit(1);
        });
        try (var store = Onetrip.create(args[0])) {
            var players = Stream.of(0, 1, 2, 3, 4, 5).map(player -> new Thread(() -> play(store, player))).toList();
            players.forEach(Thread::start);
            System.in.readAllBytes();
            isClosing = true;
            for (var player : players) player.join();
            expect(store.incrBy("javabank", 0), DEPOSITS.get());
        }
    }
}
