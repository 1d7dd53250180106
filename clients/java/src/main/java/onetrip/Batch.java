package onetrip;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.exceptions.JedisDataException;

/** Commands that are sent together, until each has a reply that is final. docs/clients.md describes BATCH. */
final class Batch {
    private static final Object UNANSWERED = new Object();
    private static final long FIRST_PAUSE_MS = 50;

    final List<CommandArguments> commands;
    private final Conversation conversation;
    private final Object[] replies;
    final String token = UUID.randomUUID().toString();
    private final long beganNs = System.nanoTime();
    private final long beganDateMs = System.currentTimeMillis();
    private long knownAgeMs;
    private long lastReplyNs = beganNs;
    /** The age at which a blocking pop was last known to be waiting. */
    private long waitedMs;
    private long pauseMs = FIRST_PAUSE_MS;
    private boolean isHopeless;
    /** How many more replies must be TRYAGAIN to show that no send has run anything. */
    private int unrefused;
    boolean wasSent;
    /** Such a node keeps its connections, and so does a load balancer, which sends only new ones elsewhere. */
    boolean isNodeOutOfTouch;
    RuntimeException problem;

    Batch(Conversation conversation, List<CommandArguments> commands) {
        this.conversation = conversation;
        this.commands = commands;
        replies = new Object[commands.size()];
        Arrays.fill(replies, UNANSWERED);
    }

    boolean isPop() {
        return Conversation.BLOCKING_POPS.contains(Conversation.nameOf(commands.get(0)));
    }

    boolean isAnswered() {
        return answered() == replies.length;
    }

    boolean mayGoOn(Duration repeatFor) {
        var silence = Duration.ofNanos(System.nanoTime() - lastReplyNs).plusMillis(pauseMs);
        return !isHopeless && (pauseMs == 0 || silence.compareTo(repeatFor) <= 0);
    }

    long nextPauseMs() {
        long drawnMs = ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs + 1);
        pauseMs = Math.min(Math.max(2 * pauseMs, FIRST_PAUSE_MS), 1000);
        return drawnMs;
    }

    /** Begins a send. */
    CommandArguments header() {
        var words = new CommandArguments(() -> "BATCH".getBytes(UTF_8)).addObjects(token, commands.size());
        if (wasSent) words.addObjects("AGAIN", ageMs(), answered());
        if (waitedMs > 0) words.addObjects("WAITED", waitedMs);
        if (conversation.isWatching && (wasSent || conversation.hasLostWatch)) words.add("LOSTWATCH");
        unrefused = wasSent ? Integer.MAX_VALUE : commands.size();
        wasSent = true;
        isNodeOutOfTouch = false;
        return words;
    }

    void noteReply(int place, Object reply) {
        if (invitesRepeat(reply)) {
            problem = (JedisDataException) reply;
            isNodeOutOfTouch |= begins(reply, "TRYAGAIN this node has not heard from a majority");
            boolean isUntouched = begins(reply, "TRYAGAIN ") && --unrefused == 0;
            // Only a first send publishes a leading message.
            if (isUntouched && Conversation.nameOf(commands.get(0)).endsWith("PUBLISH")) wasSent = false;
            if (problem.getMessage().equals("UNKNOWN still waiting")) {
                lastReplyNs = System.nanoTime();
                waitedMs = ageMs();
                pauseMs = 0;
            }
        } else if (replies[place] == UNANSWERED) {
            replies[place] = reply;
            lastReplyNs = System.nanoTime();
        }
    }

    /** Takes note of a failed connection or credential provider, or of the refusal of a login or a BATCH. */
    void noteFailedTry(RuntimeException error) {
        problem = error;
        isHopeless = error instanceof JedisDataException && !invitesRepeat(error)
            && !begins(error, "ERR max number of clients");
    }

    /** UNKNOWN is no JedisConnectionException, since libraries answer those by sending the command again. */
    List<Object> finish() {
        for (int place = 0; place < replies.length; place++) {
            if (replies[place] == UNANSWERED) {
                replies[place] =
                    new JedisDataException("UNKNOWN it may or may not have been applied: " + problem.getMessage());
            }
            conversation.noteEnded(commands.get(place), !(replies[place] instanceof Exception));
        }
        return Arrays.asList(replies);
    }

    /** Tokens expire while this machine is suspended, and only its date counts that time. */
    private long ageMs() {
        long nowMs = Math.max((System.nanoTime() - beganNs) / 1_000_000, System.currentTimeMillis() - beganDateMs);
        knownAgeMs = Math.max(knownAgeMs, nowMs);
        return knownAgeMs;
    }

    private static boolean invitesRepeat(Object reply) {
        return begins(reply, "TRYAGAIN ") || begins(reply, "UNKNOWN ");
    }

    private static boolean begins(Object reply, String words) {
        return reply instanceof JedisDataException error && String.valueOf(error.getMessage()).startsWith(words);
    }

    private int answered() {
        int first = Arrays.asList(replies).indexOf(UNANSWERED);
        return first < 0 ? replies.length : first;
    }
}
