import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import onetrip.Onetrip;
import redis.clients.jedis.AbstractTransaction;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.DefaultRedisCredentials;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisPubSub;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.RedisProtocol;

/** Makes calls through Jedis. callers.py says what a caller does. */
public final class Caller {
    private final AtomicReference<String> password = new AtomicReference<>();
    private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
    private final RedisClient store;
    private AbstractTransaction watched;

    private Caller(String[] args) {
        password.set(args[3]);
        var node = new HostAndPort("127.0.0.1", Integer.parseInt(args[1]));
        var config = DefaultJedisClientConfig.builder().timeoutMillis(15_000).credentialsProvider(() -> {
            if (password.getAndUpdate(it -> it.equals("fail-once") ? args[3] : it).equals("fail-once")) {
                throw new IllegalStateException("the vault is away");
            }
            return new DefaultRedisCredentials(args[2], password.get());
        }).protocol(args[5].equals("2") ? RedisProtocol.RESP2 : RedisProtocol.RESP3).build();
        store = args[0].equals("plain") ? RedisClient.builder().hostAndPort(node).clientConfig(config).build()
            : Onetrip.create(node, config, Duration.ofSeconds(Long.parseLong(args[4])));
    }

    private static String text(Object reply) {
        if (reply instanceof Exception error) return "-" + error.getMessage();
        if (reply instanceof byte[] bytes) return new String(bytes, UTF_8);
        if (reply instanceof List<?> items) {
            return items.stream().map(Caller::text).collect(Collectors.joining(" ", "[", "]"));
        }
        return reply == null ? "nil" : reply.toString();
    }

    private static String outcome(Callable<Object> work) {
        try {
            return text(work.call());
        } catch (Exception error) {
            return text(error);
        }
    }

    private static CommandArguments command(String line) {
        var words = Arrays.stream(line.split(" ")).map(word -> word.replace('~', ' ')).toList();
        return new CommandArguments(() -> words.get(0).getBytes(UTF_8)).addObjects(words.subList(1, words.size()));
    }

    private String pipeline(List<String> commands) {
        try (var pipeline = store.pipelined()) {
            var replies = commands.stream().map(line -> pipeline.sendCommand(command(line))).toList();
            pipeline.sync();
            return replies.stream().map(reply -> outcome(reply::get)).collect(Collectors.joining("\t"));
        }
    }

    private Object block(List<String> commands) {
        try (var block = watched == null ? store.transaction(false) : watched) {
            watched = null;
            block.multi();
            commands.forEach(line -> block.sendCommand(command(line)));
            var replies = block.exec();
            return replies == null ? "aborted" : replies;
        }
    }

    private String subscribe(String name) throws InterruptedException {
        new Thread(() -> store.subscribe(new JedisPubSub() {
            @Override
            public void onSubscribe(String channel, int count) {
                messages.add("OK");
            }

            @Override
            public void onMessage(String channel, String message) {
                messages.add(message);
            }
        }, name)).start();
        return messages.take();
    }

    /** Closing its connection is the only way to give a call up. */
    private Object within(long limitMs, String line) {
        try (var connection = store.getPool().getResource()) {
            CompletableFuture.delayedExecutor(limitMs, TimeUnit.MILLISECONDS).execute(connection::disconnect);
            return connection.executeCommand(command(line));
        }
    }

    /** The first part meets an outage, and the provider then lets the second through. */
    private Object pipelineUsedAgain(String key) {
        String right = password.getAndSet("wrong");
        var pipeline = store.pipelined();
        var first = pipeline.sendCommand(command("ECHO first"));
        outcome(() -> { pipeline.sync(); return key; });
        password.set(right);
        pipeline.sendCommand(command("INCR " + key));
        outcome(() -> { pipeline.close(); return key; });
        return List.of(outcome(first::get).startsWith("-"), text(store.get(key)));
    }

    private Object latePing(String name) {
        var listener = new JedisPubSub() {
            @Override
            public void onSubscribe(String channel, int count) {
                unsubscribe();
            }
        };
        store.subscribe(listener, name);
        outcome(() -> { listener.ping(); return name; });
        return store.executeCommand(command("ECHO mine"));
    }

    /** A program cannot set its own date, so this moves that of a batch's start. */
    private static Object ageAfterSuspend() throws ReflectiveOperationException {
        var type = Class.forName("onetrip.Batch");
        var constructor = type.getDeclaredConstructors()[0];
        var date = type.getDeclaredField("beganDateMs");
        var age = type.getDeclaredMethod("ageMs");
        List.of(constructor, date, age).forEach(member -> member.setAccessible(true));
        var batch = constructor.newInstance(null, List.of());
        date.setLong(batch, date.getLong(batch) - 3_600_000);
        return age.invoke(batch);
    }

    private Object own(String name, String key) throws ReflectiveOperationException {
        return switch (name) {
            case "late_ping" -> latePing(key);
            case "age_after_suspend" -> ageAfterSuspend();
            default -> pipelineUsedAgain(key);
        };
    }

    private Object answer(String verb, long limitMs, List<String> commands) throws Exception {
        String first = commands.isEmpty() ? "" : commands.get(0);
        if (limitMs > 0) return within(limitMs, (verb.equals("pop") ? "BLPOP " : verb.equals("watch") ? "WATCH " : "") + first);
        switch (verb) {
            case "call": return store.executeCommand(command(first));
            case "pipeline": return pipeline(commands);
            case "block": return block(commands);
            case "watch":
                watched = store.transaction(false);
                return watched.watch(first);
            case "read": return watched.get(first).get();
            case "unwatch":
                watched.close();
                watched = null;
                return "OK";
            case "pop": return store.blpop(Integer.parseInt(first.split(" ")[1]), first.split(" ")[0]);
            case "subscribe": return subscribe(first);
            case "hear": return messages.take();
            case "own": return own(first.split(" ")[0], first.split(" ")[1]);
            default:
                password.set(first);
                return "OK";
        }
    }

    public static void main(String[] args) {
        var caller = new Caller(args);
        new BufferedReader(new InputStreamReader(System.in, UTF_8)).lines().forEach(line -> {
            var fields = List.of(line.split("\t"));
            var commands = fields.subList(2, fields.size());
            System.out.println(outcome(() -> caller.answer(fields.get(0), Long.parseLong(fields.get(1)), commands)));
        });
    }
}
