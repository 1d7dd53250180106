// A purchase that is safe to retry, with StackExchange.Redis.

using System.Diagnostics;
using StackExchange.Redis;

// Half of a token's life. Once the token has gone, a repeat would be applied again.
var repeatFor = TimeSpan.FromSeconds(int.Parse(Environment.GetEnvironmentVariable("ONCE_TTL_S") ?? "600") / 2.0);
var url = new Uri(Environment.GetEnvironmentVariable("REDIS_URL") ?? "redis://127.0.0.1:7001");
var options = new ConfigurationOptions
{
    EndPoints = { { url.Host, url.Port } },
    // A node gives an answer of its own within 10 s, so wait for longer than that.
    SyncTimeout = 15_000,
    AsyncTimeout = 15_000,
    ConnectTimeout = 15_000,
    AbortOnConnectFail = false,
    // The library would otherwise subscribe to a channel of its own, and ask for the server's settings.
    CommandMap = CommandMap.Create(new HashSet<string> { "SUBSCRIBE", "CONFIG", "CLUSTER", "SENTINEL" }, available: false),
    ConfigurationChannel = "",
    TieBreaker = "",
    Ssl = url.Scheme == "rediss",
};
if (url.UserInfo.Split(':', 2) is [var user, var password])
{
    (options.User, options.Password) = (user, Uri.UnescapeDataString(password));
}
if (Environment.GetEnvironmentVariable("SSL_CERT_FILE") is { } authority)
{
    // The cluster's own authority publishes no list of revoked certificates.
    options.CheckCertificateRevocation = false;
    options.TrustIssuer(authority);
}

using var connection = await ConnectionMultiplexer.ConnectAsync(options);
var store = connection.GetDatabase();
var script = await File.ReadAllTextAsync("../buy.lua");

var player = Guid.NewGuid().ToString();
string gold = "{" + player + "}:gold", items = "{" + player + "}:items";
await store.StringSetAsync(gold, 100);
Check(await Buy("order-1", "sword", 70), 30);
Check(await Buy("order-1", "sword", 70), 30);
Check((long)await store.StringGetAsync(gold), 30);
Check((long)await store.HashGetAsync(items, "sword"), 1);
Console.WriteLine("StackExchange.Redis: ordered twice, paid once");

// The order's id is the ONCE token, so the player pays once however often this sends it.
async Task<long> Buy(string order, string item, int price)
{
    var watch = Stopwatch.StartNew();
    var last = "";
    for (var tries = 0; tries < 20 && watch.Elapsed < repeatFor; tries++)
    {
        try
        {
            return (long)await store.ExecuteAsync("ONCE", order, "EVAL", script, 2, gold, items, item, price);
        }
        catch (Exception error) when (IsWorthRetrying(error))
        {
            last = error.Message;
            await Task.Delay(200);
        }
    }
    // TRYAGAIN speaks only of its own send. An earlier one may have been applied.
    throw new TimeoutException($"{order} may or may not have gone through; its last send got: {last}");
}

static bool IsWorthRetrying(Exception error) =>
    error is RedisConnectionException or RedisTimeoutException
    || error is RedisServerException && (error.Message.StartsWith("TRYAGAIN") || error.Message.StartsWith("UNKNOWN")
        || error.Message.StartsWith("ERR max number of clients"));

static void Check(long found, long expected)
{
    if (found != expected) throw new InvalidOperationException($"expected {expected}, found {found}");
}
