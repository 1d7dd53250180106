//! A wallet, an inventory, and a purchase that is safe to retry.
//!
//!     cargo run --release -p onetrip-client --example shop -- PEER_ADDRESS...
//!
//! A lab cluster lists its nodes' peer addresses in `cluster.json`.

use std::time::{Duration, Instant};

use onetrip_client::{Client, Error, Options, Pipeline, Reply};

const BUY: &str = "
    local price = tonumber(ARGV[2])
    if tonumber(redis.call('GET', KEYS[1]) or 0) < price then
        return redis.error_reply('POOR not enough gold')
    end
    redis.call('HINCRBY', KEYS[2], ARGV[1], 1)
    return redis.call('DECRBY', KEYS[1], price)";

/// The order's id is the token, so however often this is repeated, the player pays once.
async fn buy(
    store: &Pipeline,
    order: &str,
    player: &str,
    item: &str,
    price: &str,
) -> Result<Reply, Error> {
    let (wallet, inventory) = (format!("{{{player}}}:gold"), format!("{{{player}}}:items"));
    let mut attempts = 0;
    loop {
        match store.once(order, &["EVAL", BUY, "2", &wallet, &inventory, item, price]).await {
            Err(Error::TryAgain(_) | Error::Unknown(_)) if attempts < 10 => attempts += 1,
            for_cluster => return for_cluster,
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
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
