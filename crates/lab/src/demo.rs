//! What `./run` shows: real purchases and reads from each region, timed beside the floor.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::bench::PURCHASE;
use crate::cluster::{Cluster, Node};
use crate::local;
use crate::resp::Client;
use crate::status::Status;

const ITEMS: [&str; 4] = ["sword", "shield", "potion", "map"];
const PRICE: i64 = 10;
/// About how long the regions take to get their leases once local reads are on, or to lose them.
const LEASES_WITHIN: Duration = Duration::from_millis(1500);

pub fn show(cluster: &Cluster) -> Result<()> {
    let topology = &cluster.topology;
    println!(
        "\nA player in each region buys four items. Each purchase is a script, on disk in a \
         majority of"
    );
    println!(
        "regions before it is answered. The floor is the round trip to the nearest such majority.\n"
    );
    println!("{:10}{:>10}{}", "from", "floor", ITEMS.map(|item| format!("{item:>11}")).concat());
    let gateways = topology
        .regions
        .iter()
        .filter_map(|region| cluster.nodes_in(region).find(|node| node.pid.is_some()));
    let gateways: Vec<&Node> = gateways.collect();
    let shoppers: Vec<_> = gateways
        .iter()
        .map(|&node| node.clone())
        .map(|node| std::thread::spawn(move || shop(&node)))
        .collect();
    for (node, shopper) in gateways.iter().zip(shoppers) {
        let times = shopper
            .join()
            .expect("a shopper does not panic")
            .unwrap_or_else(|error| format!("   {error:#}"));
        println!(
            "{:10}{:7.0} ms{times}",
            node.region,
            topology.floor_ms(topology.region(&node.region)?)
        );
    }

    if gateways.len() > 1
        && let Err(error) = show_reads(&gateways)
    {
        println!("The reads could not be shown: {error:#}");
    }

    println!();
    local::print_addresses(cluster);
    if let (Some(near), Some(far)) = (gateways.first(), gateways.last()) {
        let port = |node: &Node| node.resp.rsplit(':').next().unwrap_or_default().to_string();
        println!("\nAny Redis client can use any node. In another terminal, try:");
        println!("  redis-cli -p {} HGETALL '{{demo:{}}}:inventory'", port(far), near.region);
        println!("  {} status --at {}", crate::process::binary("onetrip")?.display(), near.resp);
    }
    println!("\nCtrl-C stops the cluster.");
    Ok(())
}

fn shop(node: &Node) -> Result<String> {
    let mut client = Client::connect(&node.resp)?;
    let [wallet, inventory] =
        ["wallet", "inventory"].map(|name| format!("{{demo:{}}}:{name}", node.region));
    let loaded = client.call(&["SCRIPT", "LOAD", PURCHASE])?;
    let sha = String::from_utf8_lossy(loaded.bytes().with_context(|| loaded.to_string())?);
    let mut gold = 100;
    let funded = client.call(&["SET", &wallet, &gold.to_string()])?;
    ensure!(funded.is_ok(), "{funded}");
    // A player logs in some time before shopping; by then the write above has given it a home.
    std::thread::sleep(Duration::from_millis(500));
    let mut times = String::new();
    for item in ITEMS {
        let sent = Instant::now();
        let left = client.call(&[
            "EVALSHA",
            &sha,
            "2",
            &wallet,
            &inventory,
            &PRICE.to_string(),
            item,
            "1",
        ])?;
        times += &format!("{:8.1} ms", sent.elapsed().as_secs_f64() * 1000.0);
        gold -= PRICE;
        ensure!(left.int() == Some(gold), "the purchase of a {item} gave {left}, not {gold}");
    }
    Ok(times)
}

/// Times a read from each region. If local reads are off, it turns them on for a second one.
fn show_reads(gateways: &[&Node]) -> Result<()> {
    let time_reads = || gateways.iter().map(|node| time_read(node)).collect::<Result<Vec<_>>>();
    let status = Status::fetch(&gateways[0].resp)?;
    let mut columns = vec![(status.local_reads.clone().unwrap_or_default(), time_reads()?)];
    if !status.has_local_reads() {
        set_local_reads(gateways[0], "one-clock")?;
        let times = time_reads();
        set_local_reads(gateways[0], "off")?;
        columns.push(("one-clock".into(), times?));
    }
    println!(
        "\nEach player reads the wallet. With the setting `local_reads`, the player's own region"
    );
    println!(
        "answers, and the read is still linearizable. docs/local-reads.md says when to use it.\n"
    );
    println!(
        "{:10}{}",
        "from",
        String::from_iter(columns.iter().map(|it| format!("{:>11}", it.0)))
    );
    for (row, node) in gateways.iter().enumerate() {
        let times = columns.iter().map(|(_, times)| format!("{:8.1} ms", times[row]));
        println!("{:10}{}", node.region, String::from_iter(times));
    }
    Ok(())
}

fn time_read(node: &Node) -> Result<f64> {
    let mut client = Client::connect(&node.resp)?;
    client.call(&["PING"])?;
    let sent = Instant::now();
    let gold = client.call(&["GET", &format!("{{demo:{}}}:wallet", node.region)])?;
    ensure!(gold.bytes().is_some(), "a wallet was read as {gold}");
    Ok(sent.elapsed().as_secs_f64() * 1000.0)
}

fn set_local_reads(node: &Node, mode: &str) -> Result<()> {
    let arguments = ["config", "set", "local_reads", mode, "--at", &node.resp];
    let output = Command::new(crate::process::binary("onetrip")?).args(arguments).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    std::thread::sleep(LEASES_WITHIN);
    Ok(())
}
