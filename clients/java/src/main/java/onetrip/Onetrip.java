package onetrip;

import java.net.URI;
import java.time.Duration;
import org.apache.commons.pool2.BasePooledObjectFactory;
import org.apache.commons.pool2.PooledObject;
import org.apache.commons.pool2.impl.DefaultPooledObject;
import redis.clients.jedis.Connection;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.providers.PooledConnectionProvider;
import redis.clients.jedis.util.JedisURIHelper;

/**
 * Makes Jedis clients whose every write takes effect at most once, whichever nodes of Onetrip
 * fail meanwhile. Use {@code Onetrip.create} in place of {@code RedisClient.create}.
 */
public final class Onetrip {
    /** A node answers by itself after 10 s, unless its machine has gone. */
    private static final int SILENCE_MS = 15_000;
    /** Each makes 5 to 10 requests a second, so Jedis's own eight would be far too few. */
    private static final int CONNECTIONS = 256;

    private Onetrip() {}

    public static RedisClient create(String url) {
        return create(URI.create(url));
    }

    public static RedisClient create(URI url) {
        var config = DefaultJedisClientConfig.builder(url).build();
        return create(JedisURIHelper.getHostAndPort(url), config, Duration.ofMinutes(1));
    }

    /**
     * A command is repeated for {@code repeatFor}, and then fails with UNKNOWN. This connects once
     * at the start, so that a wrong address or password fails here.
     *
     * @throws IllegalArgumentException if the config has an {@code AuthXManager}
     */
    public static RedisClient create(HostAndPort node, JedisClientConfig config, Duration repeatFor) {
        if (config.getAuthXManager() != null) {
            throw new IllegalArgumentException("Onetrip has no tokens for an AuthXManager; use a credentialsProvider");
        }
        int timeoutMs = Math.max(config.getSocketTimeoutMillis(), SILENCE_MS);
        var patient = DefaultJedisClientConfig.builder().from(config).socketTimeoutMillis(timeoutMs).build();
        RedisProtocol protocol;
        try (var first = new Connection(node, patient)) {
            protocol = first.getRedisProtocol();
        }
        var connections = new BasePooledObjectFactory<Connection>() {
            @Override
            public Connection create() {
                return new RepeatingConnection(node, patient, protocol, repeatFor);
            }

            @Override
            public PooledObject<Connection> wrap(Connection connection) {
                return new DefaultPooledObject<>(connection);
            }

            @Override
            public void destroyObject(PooledObject<Connection> pooled) {
                pooled.getObject().disconnect();
            }
        };
        var pool = new ConnectionPoolConfig();
        pool.setMaxTotal(CONNECTIONS);
        pool.setMaxIdle(CONNECTIONS);
        pool.setFairness(true);
        var provider = new PooledConnectionProvider(connections, pool);
        return RedisClient.builder().hostAndPort(node).clientConfig(patient).connectionProvider(provider).build();
    }
}
