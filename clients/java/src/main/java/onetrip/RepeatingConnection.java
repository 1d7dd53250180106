package onetrip;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Connection;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;

/**
 * What Jedis takes for its connection. It outlives the real ones, and sends each flush in batches.
 *
 * <p>Invariant: after a flush, each command has a reply and the link owes none, or else this is broken.
 */
final class RepeatingConnection extends Connection {
    /** Half of a token's usual life. */
    private static final Duration GIVE_UP_FOR = Duration.ofMinutes(5);
    /** Each pop that is being given up has a thread and a connection. */
    private static final Semaphore ROOM_TO_GIVE_UP = new Semaphore(256);

    private final HostAndPort node;
    private final JedisClientConfig config;
    private final Duration repeatFor;
    private volatile Link link;
    /** While this is set, the library uses its connection as it is, from any thread. */
    private volatile Link subscriber;
    /** A listener keeps its connection when it has stopped listening, and may still send on it. */
    private volatile boolean hasHadListener;
    private volatile boolean isDisconnected;

    private final Conversation conversation = new Conversation();
    private List<CommandArguments> unsent = new ArrayList<>();
    /** A reply may be null. */
    private final Queue<Object> replies = new LinkedList<>();

    RepeatingConnection(HostAndPort node, JedisClientConfig config, RedisProtocol protocol, Duration repeatFor) {
        super(node);
        this.node = node;
        this.config = config;
        this.protocol = protocol;
        this.repeatFor = repeatFor;
    }

    @Override
    public void sendCommand(CommandArguments command) {
        if (subscriber == null && Conversation.nameOf(command).endsWith("SUBSCRIBE")) {
            hasHadListener = true;
            flush();
            hangUp();
            subscriber = new Link(node, config);
            subscriber.connection.setTimeoutInfinite();
        }
        var listening = subscriber;
        if (listening != null) listening.connection.sendCommand(command);
        else unsent.add(command);
    }

    @Override
    protected void flush() {
        if (isDisconnected) throw new JedisConnectionException("Attempting to write to a broken connection.");
        var listening = subscriber;
        if (listening != null) {
            listening.flush();
            return;
        }
        var commands = unsent;
        unsent = new ArrayList<>();
        try {
            replies.addAll(run(commands));
        } catch (RuntimeException | Error error) {
            disconnect();
            throw error;
        }
    }

    @Override
    protected Object readProtocolWithCheckingBroken() {
        if (replies.isEmpty()) {
            var listening = subscriber;
            if (listening == null) throw new JedisConnectionException("Attempting to read from a broken connection.");
            return listening.connection.getUnflushedObject();
        }
        Object reply = replies.remove();
        if (reply instanceof JedisDataException error) throw error;
        return reply;
    }

    /** Throws only if nothing was sent. Otherwise it returns a reply for each command. */
    private List<Object> run(List<CommandArguments> commands) {
        // The caller has had a reply for the commands of the open block.
        int held = conversation.openBlock.size();
        var all = new ArrayList<Object>();
        RuntimeException failure = null;
        for (var rest : conversation.divide(commands)) {
            while (!rest.isEmpty()) {
                var part = rest.subList(0, conversation.window.fitting(rest));
                rest = rest.subList(part.size(), rest.size());
                var batch = new Batch(conversation, part);
                if (failure == null) {
                    long beganNs = System.nanoTime();
                    repeat(batch);
                    conversation.window.note(part, System.nanoTime() - beganNs);
                } else {
                    batch.problem = failure;
                }
                if (!batch.isAnswered()) failure = batch.problem;
                if (failure != null && !batch.wasSent && all.isEmpty()) throw failure;
                all.addAll(batch.finish());
            }
        }
        for (int place = 0; place < conversation.openBlock.size(); place++) {
            all.add((place == 0 ? "OK" : "QUEUED").getBytes(UTF_8));
        }
        return all.subList(held, all.size());
    }

    private void repeat(Batch batch) {
        if (link != null && link.wasClosedByNode()) hangUp();
        if (link == null && batch.commands.size() == 1 && Conversation.nameOf(batch.commands.get(0)).equals("UNWATCH")) {
            // Tidying up after an outage need not wait for its end.
            batch.noteReply(0, "OK".getBytes(UTF_8));
            return;
        }
        while (true) {
            boolean isLinkSound = exchange(batch);
            boolean isGivenUp = isDisconnected || Thread.currentThread().isInterrupted();
            if (!batch.isAnswered() && (isGivenUp || !batch.mayGoOn(repeatFor))) {
                if (link != null) link.quit();
                hangUp();
                giveUp(batch);
                return;
            }
            if (!isLinkSound) hangUp();
            if (batch.isAnswered()) {
                if (link != null) link.noteIdle();
                return;
            }
            LockSupport.parkNanos(batch.nextPauseMs() * 1_000_000);
        }
    }

    /**
     * Has the element of an unanswered pop put back. A QUIT needs a sound connection for that, and comes too
     * late for a reply that is on its way.
     */
    private void giveUp(Batch batch) {
        if (!batch.wasSent || !batch.isPop()) return;
        var command = Conversation.command("GIVEUP").add(batch.token);
        for (var word : batch.commands.get(0)) command.add(word.getRaw().clone());
        var thread = new Thread(() -> {
            var twin = new RepeatingConnection(node, config, protocol, GIVE_UP_FOR);
            twin.repeat(new Batch(twin.conversation, List.of(command)));
            twin.hangUp();
            ROOM_TO_GIVE_UP.release();
        }, "onetrip-giving-up");
        thread.setDaemon(true);
        if (ROOM_TO_GIVE_UP.tryAcquire()) thread.start();
    }

    /** Returns whether the link may be used again. */
    private boolean exchange(Batch batch) {
        try {
            if (link == null) {
                // Not when the last one is lost, since a WATCH on that may be noted only afterwards.
                conversation.hasLostWatch = true;
                link = new Link(node, config);
                conversation.clock = link.greet(conversation.greeting());
            }
            if (isDisconnected) throw new JedisConnectionException("The connection was closed.");
            link.send(batch);
            batch.noteAcceptance(link.receive());
            for (int place : batch.places) batch.noteReply(place, link.receive());
            batch.endSend();
            return !batch.isNodeOutOfTouch;
        } catch (RuntimeException error) {
            batch.noteFailedTry(error);
            return false;
        }
    }

    private void hangUp() {
        if (link != null) link.close();
        link = null;
    }

    /** Returns it to the pool, which must not lend out what one user has left unfinished. */
    @Override
    public void close() {
        if (hasHadListener || !unsent.isEmpty() || !replies.isEmpty()) disconnect();
        super.close();
    }

    /** Another thread may call this, to end a call that is under way. */
    @Override
    public void disconnect() {
        isDisconnected = true;
        setBroken();
        rollbackTimeout();
        var current = link;
        if (current != null) current.quit();
    }

    @Override
    public void forceDisconnect() {
        disconnect();
    }

    @Override
    public void connect() {}

    @Override
    public boolean isConnected() {
        return !isDisconnected;
    }

    @Override
    public void setTimeoutInfinite() {}

    /** The library calls this when it has stopped listening. */
    @Override
    public void rollbackTimeout() {
        var listening = subscriber;
        subscriber = null;
        if (listening != null) listening.close();
    }
}
