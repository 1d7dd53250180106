package onetrip;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.exceptions.JedisDataException;

/** The commands of one flush, until each has a reply that is final. docs/clients.md describes BATCH. */
final class Batch {
    private static final Object UNANSWERED = new Object();
    private static final long FIRST_PAUSE_MS = 50;

    final List<CommandArguments> commands;
    private final Object[] replies;
    private final String token = UUID.randomUUID().toString();
    private final long beganNs = System.nanoTime();
    private long lastReplyNs = beganNs;
    /** The age at which a blocking pop was last known to be waiting. */
    private long waitedMs;
    long pauseMs = FIRST_PAUSE_MS;
    boolean wasSent;
    RuntimeException problem;

    Batch(List<CommandArguments> commands) {
        this.commands = commands;
        replies = new Object[commands.size()];
        Arrays.fill(replies, UNANSWERED);
    }

    static boolean invitesRepeat(Object reply) {
        return reply instanceof JedisDataException error
            && String.valueOf(error.getMessage()).matches("(TRYAGAIN |UNKNOWN |ERR max number of clients).*");
    }

    long sinceLastReplyMs() {
        return (System.nanoTime() - lastReplyNs) / 1_000_000;
    }

    boolean isDone() {
        return answered() == replies.length;
    }

    /** Begins a send. */
    CommandArguments header(boolean wasWatching, boolean hasLostWatch) {
        var words = new CommandArguments(() -> "BATCH".getBytes(UTF_8)).addObjects(token, commands.size());
        if (wasSent) words.addObjects("AGAIN", (System.nanoTime() - beganNs) / 1_000_000, answered());
        if (waitedMs > 0) words.addObjects("WAITED", waitedMs);
        if (wasWatching && (wasSent || hasLostWatch)) words.add("LOSTWATCH");
        wasSent = true;
        return words;
    }

    void noteReply(int place, Object reply) {
        if (invitesRepeat(reply)) {
            problem = (JedisDataException) reply;
            if (problem.getMessage().equals("UNKNOWN still waiting")) {
                lastReplyNs = System.nanoTime();
                waitedMs = (lastReplyNs - beganNs) / 1_000_000;
                pauseMs = FIRST_PAUSE_MS;
            }
        } else if (replies[place] == UNANSWERED) {
            replies[place] = reply;
            lastReplyNs = System.nanoTime();
        }
    }

    /** UNKNOWN is no JedisConnectionException, since libraries answer those by sending the command again. */
    List<Object> finish() {
        if (!wasSent && problem != null) throw problem;
        var all = new ArrayList<Object>(Arrays.asList(replies));
        all.replaceAll(reply -> reply != UNANSWERED ? reply
            : new JedisDataException("UNKNOWN it may or may not have been applied: " + problem.getMessage()));
        return all;
    }

    private int answered() {
        int first = Arrays.asList(replies).indexOf(UNANSWERED);
        return first < 0 ? replies.length : first;
    }
}
