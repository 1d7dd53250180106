package onetrip;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.exceptions.JedisDataException;

/** Commands that are sent together, until each has a reply that is final. docs/clients.md describes BATCH. */
final class Batch {
    private static final Object UNANSWERED = new Object();
    private static final String MAY_BE_PUBLISHED = "ERR an earlier send of this batch may have published this message";
    private static final long FIRST_PAUSE_MS = 50;
    /** Whatever pause a refusal asks for, there is time for so many. */
    private static final int LEAST_TRIES = 8;
    private static final Pattern REFUSAL_FOR_LOAD = Pattern.compile("TRYAGAIN .*; retry after (\\d{1,5}) ms");
    /** A longer batch may be overdue when it has crossed a slow link, so the node keeps it for a repeat. */
    private static final int KEEP_BYTES = 16 << 10;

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
    private long firstClusterDateMs;
    /** Each send of messages is a first one, and has only those that all earlier sends had refused. */
    private final boolean isMessages;
    /** What a repeat sends in each place. */
    private final List<CommandArguments> toRepeat;
    /** The clock of the link whose node keeps the commands, and of one that will once it has answered. */
    private Clock keptBy;
    private Clock toBeKeptBy;
    private boolean isFirstSend;
    /** Those of the commands of the latest send. */
    int[] places;
    boolean wasSent;
    /** Such a node keeps its connections, and so does a load balancer, which sends only new ones elsewhere. */
    boolean isNodeOutOfTouch;
    RuntimeException problem;

    Batch(Conversation conversation, List<CommandArguments> commands) {
        this.conversation = conversation;
        this.commands = commands;
        replies = new Object[commands.size()];
        Arrays.fill(replies, UNANSWERED);
        toRepeat = new ArrayList<>(commands);
        isMessages = !commands.isEmpty() && Conversation.isMessage(commands.get(0));
    }

    boolean isPop() {
        return Conversation.BLOCKING_POPS.contains(Conversation.nameOf(commands.get(0)));
    }

    boolean isAnswered() {
        return answered() == replies.length;
    }

    boolean mayGoOn(Duration repeatFor) {
        pauseMs = Math.max(pauseMs, Math.min(2 * retryAfterMs(), repeatFor.toMillis() / LEAST_TRIES));
        var silence = Duration.ofNanos(System.nanoTime() - lastReplyNs).plusMillis(pauseMs);
        return !isHopeless && (pauseMs == 0 || silence.compareTo(repeatFor) <= 0);
    }

    long nextPauseMs() {
        long drawnMs = ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs + 1);
        pauseMs = Math.min(Math.max(2 * pauseMs, FIRST_PAUSE_MS), 1000);
        return drawnMs;
    }

    /** Returns what to write. */
    List<CommandArguments> beginSend() {
        var clock = conversation.clock;
        // It comes before the age, so that a pause between the two makes the send overdue.
        long stampMs = clock == null ? 0 : clock.stampMs();
        places = IntStream.range(0, replies.length).filter(at -> !isMessages || replies[at] == UNANSWERED).toArray();
        var words = Conversation.command("BATCH").addObjects(token, places.length);
        var all = new ArrayList<>(List.of(words));
        for (int place : places) {
            all.add(toRepeat.get(place));
            if (isMessages) replies[place] = inDoubt("the connection was lost");
        }
        isFirstSend = !wasSent;
        if (isFirstSend) firstClusterDateMs = clusterDateMs();
        else if (!isMessages) words.addObjects("AGAIN", ageMs(), answered());
        if (waitedMs > 0) words.addObjects("WAITED", waitedMs);
        if (conversation.isWatching && (wasSent || conversation.hasLostWatch)) words.add("LOSTWATCH");
        wasSent = true;
        isNodeOutOfTouch = false;
        if (clock == null) return all;
        words.addObjects("SENT", stampMs);
        boolean isKept = clock == keptBy;
        keptBy = null;
        if (isKept) return List.of(words.add("KEPT"));
        if (!isMessages && all.stream().mapToLong(Conversation::bytesOf).sum() > KEEP_BYTES) {
            words.add("KEEP");
            toBeKeptBy = clock;
        }
        return all;
    }

    /** Takes the reply to BATCH, and throws it if no more of this send's replies count. */
    void noteAcceptance(Object reply) {
        if (reply instanceof JedisDataException refusal) throw refusal;
        if (reply instanceof List<?> reading && conversation.clock != null) {
            conversation.clock.hear(reading);
            if (isFirstSend) firstClusterDateMs = clusterDateMs();
        }
    }

    /** Follows a send's last reply. */
    void endSend() {
        keptBy = toBeKeptBy;
        if (isMessages && Arrays.stream(replies).allMatch(reply -> reply == UNANSWERED)) wasSent = false;
    }

    void noteReply(int place, Object reply) {
        if (isMessages) replies[place] = UNANSWERED;
        if (invitesRepeat(reply)) {
            problem = (JedisDataException) reply;
            isNodeOutOfTouch |= begins(reply, "TRYAGAIN this node has not heard from a majority");
            if (isMessages && begins(reply, "UNKNOWN ")) replies[place] = inDoubt(problem.getMessage());
            if (problem.getMessage().equals("UNKNOWN still waiting")) {
                lastReplyNs = System.nanoTime();
                waitedMs = ageMs();
                pauseMs = 0;
            }
        } else if (replies[place] == UNANSWERED) {
            if (begins(reply, "NOPERM this user has no permissions to run ")) {
                // The user may have more rights at a repeat. This is refused all the same, or ends the block.
                boolean isExec = Conversation.nameOf(commands.get(place)).equals("EXEC");
                toRepeat.set(place, Conversation.command(isExec ? "DISCARD" : "NOPERM"));
                toBeKeptBy = null;
            }
            boolean isInDoubt = begins(reply, MAY_BE_PUBLISHED);
            replies[place] = isInDoubt ? inDoubt(MAY_BE_PUBLISHED) : reply;
            lastReplyNs = System.nanoTime();
        }
    }

    /** Takes note of a failed connection or credential provider, or of the refusal of a login or a BATCH. */
    void noteFailedTry(RuntimeException error) {
        problem = error;
        isHopeless = !isOutage(error);
    }

    /** Whether a connection or a BATCH that failed in this way may succeed later. */
    static boolean isOutage(RuntimeException error) {
        return !(error instanceof JedisDataException) || invitesRepeat(error)
            || begins(error, "ERR max number of clients");
    }

    List<Object> finish() {
        for (int place = 0; place < replies.length; place++) {
            if (replies[place] == UNANSWERED) replies[place] = inDoubt(problem.getMessage());
            conversation.noteEnded(commands.get(place), !(replies[place] instanceof Exception));
        }
        return Arrays.asList(replies);
    }

    /** UNKNOWN is no JedisConnectionException, since libraries answer those by sending the command again. */
    private static JedisDataException inDoubt(String why) {
        return new JedisDataException("UNKNOWN it may or may not have been applied: " + why);
    }

    /** For how long a refusal for load has asked us to stay away, or else 0. */
    private long retryAfterMs() {
        var found = REFUSAL_FOR_LOAD.matcher(problem == null ? "" : String.valueOf(problem.getMessage()));
        return found.matches() ? Long.parseLong(found.group(1)) : 0;
    }

    private long clusterDateMs() {
        return conversation.clock == null ? 0 : conversation.clock.dateMs();
    }

    /**
     * Tokens expire while this machine is suspended, and only its date counts that time. If it is frozen with its
     * clocks, only the cluster's does.
     */
    private long ageMs() {
        long nowMs = Math.max((System.nanoTime() - beganNs) / 1_000_000, System.currentTimeMillis() - beganDateMs);
        if (firstClusterDateMs != 0) nowMs = Math.max(nowMs, clusterDateMs() - firstClusterDateMs);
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
