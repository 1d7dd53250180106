package onetrip;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Connection;
import redis.clients.jedis.DefaultJedisSocketFactory;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.util.IOUtils;

/** One real connection to a node. */
final class Link {
    /** Looking at a socket takes a millisecond, which a connection in constant use is spared. */
    private static final long IDLE_NS = 5_000_000;
    /** A QUIT fits into the socket's buffer at once, unless the node has stopped reading. */
    private static final long TIME_TO_QUIT_MS = 1000;
    /** Java's timeouts are for reads alone, so a write that is stuck has its socket closed. */
    private static final ScheduledThreadPoolExecutor WATCHDOG = new ScheduledThreadPoolExecutor(1, work -> {
        var thread = new Thread(work, "onetrip-write-timeouts");
        thread.setDaemon(true);
        return thread;
    });

    static {
        WATCHDOG.setRemoveOnCancelPolicy(true);
    }

    final Connection connection;
    private final long silenceMs;
    private volatile Socket socket;
    private volatile long usedNs = System.nanoTime();
    /** The token of a whole pop that is unanswered. Behind half of one, a QUIT could join a value. */
    private final AtomicReference<String> unanswered = new AtomicReference<>();

    Link(HostAndPort node, JedisClientConfig config) {
        silenceMs = config.getSocketTimeoutMillis();
        var sockets = new DefaultJedisSocketFactory(node, config);
        try {
            connection = new Connection(() -> socket = sockets.createSocket(), config);
        } catch (RuntimeException error) {
            close();
            throw error;
        }
    }

    /** A send to a closed socket would count as one, and a PUBLISH is not repeated. */
    boolean wasClosedByNode() {
        if (System.nanoTime() - usedNs < IDLE_NS) return false;
        try {
            socket.setSoTimeout(1);
            try {
                socket.getInputStream().read();
            } catch (SocketTimeoutException stillOpen) {
                socket.setSoTimeout((int) silenceMs);
                return false;
            }
            return true;
        } catch (IOException closed) {
            return true;
        }
    }

    /** Returns the clock that the last command asks for, or null if the node has none. */
    Clock greet(List<CommandArguments> greeting) {
        greeting.forEach(connection::sendCommand);
        Object reply = null;
        for (int place = 0; place < greeting.size(); place++) {
            reply = receive();
            if (reply instanceof RuntimeException error && Batch.isOutage(error)) throw error;
        }
        return reply instanceof List<?> reading ? new Clock(reading) : null;
    }

    void send(Batch batch) {
        unanswered.set(null);
        usedNs = System.nanoTime();
        var watch = WATCHDOG.scheduleWithFixedDelay(() -> {
            if ((System.nanoTime() - usedNs) / 1_000_000 > silenceMs) close();
        }, 1, 1, TimeUnit.SECONDS);
        try {
            for (var command : batch.beginSend()) {
                connection.sendCommand(command);
                usedNs = System.nanoTime();
            }
            flush();
            if (batch.isPop()) unanswered.set(batch.token);
        } finally {
            watch.cancel(false);
        }
    }

    void flush() {
        // No other public method only flushes.
        connection.getMany(0);
    }

    /** An error that the node has sent is returned like any other reply. */
    Object receive() {
        return connection.getMany(1).get(0);
    }

    void noteIdle() {
        unanswered.set(null);
        usedNs = System.nanoTime();
    }

    /** Tells the node that no repeat will come, so that it puts back what a pop has taken. */
    void quit() {
        var watch = WATCHDOG.schedule(this::close, TIME_TO_QUIT_MS, TimeUnit.MILLISECONDS);
        try {
            String token = unanswered.getAndSet(null);
            if (token == null) return;
            String quit = "*2\r\n$4\r\nQUIT\r\n$" + token.length() + "\r\n" + token + "\r\n";
            socket.getOutputStream().write(quit.getBytes(US_ASCII));
            // Jedis closes with a reset, at which a load balancer may drop what it has not passed on.
            socket.setSoLinger(false, 0);
        } catch (IOException lost) {
            // Nobody is left to tell.
        } finally {
            watch.cancel(false);
            close();
        }
    }

    /** Jedis makes this a reset. After a plain close, a write that was given up could land minutes later. */
    void close() {
        try {
            // Under TLS 1.3, closing waits for input for as long as a read would.
            if (socket != null) socket.setSoTimeout(1);
        } catch (IOException closed) {
            // Then nothing waits.
        }
        IOUtils.closeQuietly(socket);
    }
}
