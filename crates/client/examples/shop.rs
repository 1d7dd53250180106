//! A wallet, an inventory, and a purchase that is safe to retry.
//!
//!     cargo run --release -p onetrip-client --example shop -- REDIS_ADDRESS...
//!
//! A lab cluster lists its nodes' Redis addresses in `cluster.json`, as `resp`.

use std::time::{Duration, Instant};

use onetrip_client::{Client, Error, Options, Pipeline, Reply};

const BUY: &str = "
    if not ARGV[2]:match('^%d+$') or #ARGV[2] > 14 then
        return redis.error_reply('PRICE not a whole number of gold')
    end
    local price = tonumber(ARGV[2])
    if tonumber(redis.call('GET', KEYS[1]) or 0) < price then
        return redis.error_reply('POOR not enough gold')
    end
    redis.call('HINCRBY', KEYS[2], ARGV[1], 1)
    return redis.call('DECRBY', KEYS[1], price)";

/// Half of a token's life, with the default `once_ttl_s`. Once the token has gone, a repeat would
/// be applied again.
const REPEAT_FOR: Duration = Duration::from_secs(300);

/// The order's id is the token, so the player pays once however often this sends it.
async fn buy(
    store: &Pipeline,
    order: &str,
    player: &str,
    item: &str,
    price: &str,
) -> Result<Reply, Error> {
    let (wallet, inventory) = (format!("{{{player}}}:gold"), format!("{{{player}}}:items"));
    let began = Instant::now();
    for _ in (0..10).take_while(|_| began.elapsed() < REPEAT_FOR) {
        match store.once(order, &["EVAL", BUY, "2", &wallet, &inventory, item, price]).await {
            Err(Error::TryAgain(_) | Error::Unknown(_)) => {}
            answer => return answer,
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    // TRYAGAIN speaks only of its own send. An earlier one may have been applied.
    Err(Error::Unknown("the order may or may not have gone through"))
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let client = Client::connect(Options::new(std::env::args().skip(1))).await?;
    let store = client.pipeline();
    let player = format!("player-{}", rand::random::<u32>());
    store.call(&["SET", &format!("{{{player}}}:gold"), "100"]).await?;

    let began = Instant::now();
    let left = buy(&store, "order-1", &player, "sword", "70").await?;
    println!("bought a sword in {:.0?}; gold left: {left:?}", began.elapsed());

    assert_eq!(buy(&store, "order-1", &player, "sword", "70").await?, Reply::Int(30));
    assert!(matches!(buy(&store, "order-2", &player, "shield", "70").await, Err(Error::Failed(_))));
    assert_eq!(
        store.call(&["HGET", &format!("{{{player}}}:items"), "sword"]).await?,
        Reply::bulk("1")
    );
    println!("repeating the order charged nothing, and a second one was more than the wallet held");
    Ok(())
}
