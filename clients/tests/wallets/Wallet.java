import io.lettuce.core.RedisClient;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.api.StatefulRedisConnection;

/** Players on plain Lettuce. They share a connection, but for blocks. ../proxied.py says what they do. */
public class Wallet {
  public static void main(String[] arguments) {
    RedisClient client = RedisClient.create("redis://127.0.0.1:" + arguments[0]);
    StatefulRedisConnection<String, String> shared = client.connect();
    String earn = shared.sync().scriptLoad("return redis.call('INCR', KEYS[1]) -- java");
    for (int player = 0; player < 8; player++) {
      String wallet = "{java-" + player + "}";
      var own = client.connect().sync();
      Thread thread = new Thread(() -> {
        for (long gold = 0; ; gold++) {
          Object paid = switch ((int) (gold % 4)) {
            case 0 -> shared.sync().incr(wallet);
            case 1 -> shared.sync().evalsha(earn, ScriptOutputType.INTEGER, wallet);
            case 2 -> {
              shared.async().incr(wallet);
              yield shared.sync().get(wallet);
            }
            default -> {
              own.multi();
              own.incr(wallet);
              own.incr("java-guild");
              yield own.exec().get(0);
            }
          };
          System.out.println(wallet + " " + paid);
        }
      });
      thread.setUncaughtExceptionHandler((failed, error) -> {
        error.printStackTrace();
        System.exit(1);
      });
      thread.start();
    }
  }
}
