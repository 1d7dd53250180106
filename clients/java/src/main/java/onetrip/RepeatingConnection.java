package onetrip;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Connection;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.util.IOUtils;

/** What Jedis takes for its connection. It outlives the real ones, and sends each flush as a batch. */
final class RepeatingConnection extends Connection {
    private final HostAndPort node;
    private final JedisClientConfig config;
    private final Duration repeatFor;
    private Connection real;
    /** While this is set, the library uses the real connection as it is, from any thread. */
    private volatile boolean isSubscriber;

    private List<CommandArguments> unsent = new ArrayList<>();
    /** A block must be in one batch, so its commands wait here for their EXEC. */
    private final List<CommandArguments> openBlock = new ArrayList<>();
    /** So many of the next batch's commands have had their reply while they were in the open block. */
    private int held;
    /** A reply may be null. */
    private final Queue<Object> replies = new LinkedList<>();
    private boolean isWatching;
    private boolean wasWatching;
    private boolean hasLostWatch;

    RepeatingConnection(HostAndPort node, JedisClientConfig config, RedisProtocol protocol, Duration repeatFor) {
        super(node);
        this.node = node;
        this.config = config;
        this.protocol = protocol;
        this.repeatFor = repeatFor;
    }

    @Override
    public void sendCommand(CommandArguments command) {
        String name = nameOf(command);
        if (!isSubscriber && name.endsWith("SUBSCRIBE")) {
            disconnect();
            real = new Connection(node, config);
            real.setTimeoutInfinite();
            isSubscriber = true;
        }
        if (isSubscriber) {
            real.sendCommand(command);
        } else if (!openBlock.isEmpty() || name.equals("MULTI")) {
            openBlock.add(command);
            if (name.equals("EXEC") || name.equals("DISCARD")) {
                unsent.addAll(openBlock);
                openBlock.clear();
                isWatching = false;
            }
        } else {
            unsent.add(command);
            isWatching = name.equals("WATCH") || isWatching && !name.equals("UNWATCH");
        }
    }

    @Override
    protected void flush() {
        if (isSubscriber) {
            // No other public method only flushes.
            real.getMany(0);
            return;
        }
        var batch = new Batch(unsent);
        unsent = new ArrayList<>();
        try {
            repeat(batch);
            var all = batch.finish();
            for (int place = 0; place < openBlock.size(); place++) {
                all.add((place == 0 ? "OK" : "QUEUED").getBytes(UTF_8));
            }
            replies.addAll(all.subList(held, all.size()));
        } finally {
            held = openBlock.size();
            // A WATCH that this batch began is on the connection that answered it.
            hasLostWatch &= isWatching && (wasWatching || batch.problem != null);
            if (!batch.commands.isEmpty()) wasWatching = isWatching;
        }
    }

    @Override
    protected Object readProtocolWithCheckingBroken() {
        if (isSubscriber) return real.getUnflushedObject();
        Object reply = replies.remove();
        if (reply instanceof JedisDataException error) throw error;
        return reply;
    }

    private void repeat(Batch batch) {
        for (; !batch.isDone(); batch.pauseMs = Math.min(2 * batch.pauseMs, 1000)) {
            try {
                exchange(batch);
            } catch (JedisConnectionException | JedisDataException error) {
                batch.problem = error;
                disconnect();
                if (error instanceof JedisDataException && !Batch.invitesRepeat(error)) return;
            }
            long pauseMs = batch.pauseMs;
            boolean isOver = batch.sinceLastReplyMs() + pauseMs > repeatFor.toMillis();
            if (batch.isDone() || isOver || Thread.currentThread().isInterrupted()) return;
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs) * 1_000_000);
        }
    }

    private void exchange(Batch batch) {
        if (real == null) real = new Connection(node, config);
        real.sendCommand(batch.header(wasWatching, hasLostWatch));
        batch.commands.forEach(real::sendCommand);
        real.getOne();
        for (int place = 0; place < batch.commands.size(); place++) {
            batch.noteReply(place, real.getMany(1).get(0));
        }
    }

    /** Of the command itself, if it is under a ONCE of the application's own. */
    private static String nameOf(CommandArguments command) {
        for (int at = 0; ; at += 2) {
            String name = new String(command.get(at).getRaw(), UTF_8).toUpperCase(Locale.ROOT);
            if (!(name.equals("ONCE") || name.equals("PX")) || at + 2 >= command.size()) return name;
        }
    }

    @Override
    public void disconnect() {
        isSubscriber = false;
        IOUtils.closeQuietly(real);
        real = null;
        hasLostWatch = true;
    }

    @Override
    public boolean isConnected() {
        return true;
    }

    @Override
    public void setTimeoutInfinite() {}

    /** The library calls this when it has stopped listening. */
    @Override
    public void rollbackTimeout() {
        if (isSubscriber) disconnect();
    }
}
