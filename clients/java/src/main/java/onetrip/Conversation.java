package onetrip;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import redis.clients.jedis.CommandArguments;

/** What a connection remembers from one batch to the next. */
final class Conversation {
    static final Set<String> ENDS_BLOCK = Set.of("EXEC", "DISCARD", "RESET");
    static final Set<String> BLOCKING_POPS =
        Set.of("BLPOP", "BRPOP", "BLMOVE", "BRPOPLPUSH", "BLMPOP", "BZPOPMIN", "BZPOPMAX", "BZMPOP");
    /** A batch is written before any reply is read, and a node stops reading if too many are unread. */
    private static final int BATCH_BYTES = 4 << 20;
    private static final int COMMAND_BYTES = 256;

    /** A block must be in one batch, so its commands wait here for their EXEC. */
    final List<CommandArguments> openBlock = new ArrayList<>();
    final Window window = new Window();
    /** The caller has been told that a WATCH succeeded, and has not ended it. */
    boolean isWatching;
    boolean hasLostWatch;
    /** That of the link. A node of 0.5.0 has none. */
    Clock clock;
    /** The epoch rises with each link, so that a message which an earlier one's node still holds is dropped. */
    private final long senderId = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    private long epoch;
    /** The application's own CLIENT ORDER, if any. */
    private CommandArguments order;

    /** The first commands of a new link. An earlier release refuses them. */
    List<CommandArguments> greeting() {
        var from = command("CLIENT").addObjects("FROM", senderId, epoch++);
        return order == null ? List.of(from, command("SENT")) : List.of(from, order, command("SENT"));
    }

    /** The commands of each batch that can now be sent. docs/clients.md says where they end. */
    List<List<CommandArguments>> divide(List<CommandArguments> commands) {
        var parts = new ArrayList<List<CommandArguments>>();
        var part = new ArrayList<CommandArguments>();
        long partBytes = 0;
        for (var command : commands) {
            partBytes += COMMAND_BYTES + bytesOf(command);
            if (!part.isEmpty() && isMessage(part.get(0)) && !isMessage(command)) {
                parts.add(part);
                part = new ArrayList<>();
            }
            String name = nameOf(command);
            if (!openBlock.isEmpty() || name.equals("MULTI")) {
                openBlock.add(command);
                if (ENDS_BLOCK.contains(name)) {
                    part.addAll(openBlock);
                    openBlock.clear();
                }
            } else if (BLOCKING_POPS.contains(name)) {
                parts.addAll(List.of(part, List.of(command)));
                part = new ArrayList<>();
            } else {
                part.add(command);
            }
            if (name.equals("WATCH") || partBytes >= BATCH_BYTES) {
                parts.add(part);
                part = new ArrayList<>();
                partBytes = 0;
            }
        }
        parts.add(part);
        parts.removeIf(List::isEmpty);
        return parts;
    }

    void noteEnded(CommandArguments command, boolean hasSucceeded) {
        String name = nameOf(command);
        if (name.equals("RESET")) order = null;
        if (name.equals("CLIENT") && command.size() == 3 && wordAt(command, 1).equals("ORDER") && hasSucceeded) {
            order = command;
        }
        if (ENDS_BLOCK.contains(name) || name.equals("UNWATCH")) {
            isWatching = false;
        } else if (name.equals("WATCH") && hasSucceeded) {
            hasLostWatch &= isWatching;
            isWatching = true;
        }
    }

    static long bytesOf(CommandArguments command) {
        long bytes = 0;
        for (var word : command) bytes += word.getRaw().length;
        return bytes;
    }

    /** Whether it is a PUBLISH with no ONCE, which no token keeps from going out twice. */
    static boolean isMessage(CommandArguments command) {
        String first = new String(command.get(0).getRaw(), UTF_8);
        return first.equalsIgnoreCase("PUBLISH") || first.equalsIgnoreCase("SPUBLISH");
    }

    static CommandArguments command(String name) {
        return new CommandArguments(() -> name.getBytes(UTF_8));
    }

    private static String wordAt(CommandArguments command, int at) {
        return new String(command.get(at).getRaw(), UTF_8).toUpperCase(Locale.ROOT);
    }

    /** Of the command itself, if it is under a ONCE of the application's own. */
    static String nameOf(CommandArguments command) {
        for (int at = 0; ; at += 2) {
            String name = wordAt(command, at);
            if (!(name.equals("ONCE") || name.equals("PX")) || at + 2 >= command.size()) return name;
        }
    }
}
