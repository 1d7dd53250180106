package onetrip;

import java.util.List;
import redis.clients.jedis.CommandArguments;

/**
 * How long a batch may be. A node says nothing until it has up to 1 MiB of one, and a long silence counts
 * as its death. So a batch holds what the link and the cluster get through in about two seconds.
 */
final class Window {
    private static final int LEAST_BYTES = 256 << 10;
    private static final double TARGET_NS = 2e9;

    private double bytes = LEAST_BYTES;

    /** How many of them go next. The rest begins neither within a block nor with a message. */
    int fitting(List<CommandArguments> commands) {
        double roomBytes = bytes;
        boolean isInBlock = false;
        for (int place = 0; place < commands.size(); place++) {
            var command = commands.get(place);
            if (roomBytes <= 0 && !isInBlock && !Conversation.isMessage(command)) return place;
            roomBytes -= Conversation.bytesOf(command);
            String name = Conversation.nameOf(command);
            isInBlock = (isInBlock || name.equals("MULTI")) && !Conversation.ENDS_BLOCK.contains(name);
        }
        return commands.size();
    }

    /** The time of a short batch says nothing of the link's speed. */
    void note(List<CommandArguments> commands, long tookNs) {
        long sentBytes = commands.stream().mapToLong(Conversation::bytesOf).sum();
        if (sentBytes >= LEAST_BYTES) bytes = Math.max(sentBytes * TARGET_NS / tookNs, LEAST_BYTES);
    }
}
