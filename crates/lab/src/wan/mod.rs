//! A wide-area network with real packets of 1,500 bytes, on one machine. It needs root.
//!
//! The lab's proxies delay a stream of bytes, and so hide all that TCP does about distance and
//! loss. Here each region is a network namespace whose only way out is the [`Wire`], and the
//! kernel's own TCP runs over that. The players have one more namespace, with a link to each region
//! that adds no delay.

mod namespace;
mod nodes;
mod path;
mod run;
mod wire;

use std::net::Ipv4Addr;

use anyhow::{Context, Result, ensure};

pub use namespace::Namespace;
pub use nodes::Nodes;
pub use path::{Bottleneck, Conditions, Counts};
pub use wire::{Traffic, Wire};

use crate::topology::Topology;
use wire::DEVICE;

/// What the Debian package installs.
const KERNEL_SETTINGS: &str = include_str!("../../../../deploy/90-onetrip.conf");
/// A namespace can take only a default that the machine allows to all users, so it goes on a route.
const CONGESTION_CONTROL: &str = "net.ipv4.tcp_congestion_control";

pub struct Network {
    pub topology: Topology,
    pub wire: Wire,
    pub regions: Vec<Namespace>,
    pub players: Namespace,
}

/// A region's address for the other regions. Both ranges are those that RFC 2544 keeps for tests.
pub fn wan_address(region: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, 18, region as u8, 1)
}

/// Its address for the players.
pub fn lan_address(region: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, 19, region as u8, 1)
}

fn region_at(address: Ipv4Addr, regions: usize) -> Option<usize> {
    (0..regions).find(|&region| wan_address(region) == address)
}

impl Network {
    /// `route_options` are given to `ip route` for the way between regions.
    pub fn new(topology: &Topology, route_options: &str) -> Result<Network> {
        let (players, mut regions, mut devices) = (Namespace::new()?, Vec::new(), Vec::new());
        let control = kernel_settings().find(|&(name, _)| name == CONGESTION_CONTROL);
        let control = control.map(|(_, name)| format!("congctl {name}")).unwrap_or_default();
        for number in 0..topology.regions.len() {
            let region = Namespace::new()?;
            devices.push(region.run(wire::open_device)?);
            region.run(apply_kernel_settings)?;
            for words in [
                "link set lo up".into(),
                format!("address add {}/32 dev {DEVICE}", wan_address(number)),
                format!("link set {DEVICE} mtu 1500 txqueuelen 10000 up"),
                format!("route add 198.18.0.0/16 dev {DEVICE} {control} {route_options}"),
                format!("link add lan type veth peer name lan{number} netns {}", players.path()),
                format!("address add {}/24 dev lan", lan_address(number)),
                "link set lan up".into(),
            ] {
                region.ip(&words)?;
            }
            players.ip(&format!("address add 198.19.{number}.2/24 dev lan{number}"))?;
            players.ip(&format!("link set lan{number} up"))?;
            regions.push(region);
        }
        let wire = Wire::start(topology, devices);
        Ok(Network { topology: topology.clone(), wire, regions, players })
    }
}

fn kernel_settings() -> impl Iterator<Item = (&'static str, &'static str)> {
    let lines = KERNEL_SETTINGS.lines().filter(|line| line.starts_with("net.ipv4.tcp_"));
    lines.filter_map(|line| line.split_once(" = "))
}

/// Each namespace has TCP's settings for itself, so this leaves the machine's alone. Only the
/// machine says which congestion controls a user may choose, and it must allow BBR.
fn apply_kernel_settings() -> Result<()> {
    let allowed = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_allowed_congestion_control")?;
    ensure!(allowed.contains("bbr"), "users may not choose BBR here; see deploy/90-onetrip.conf");
    for (name, value) in kernel_settings().filter(|(name, _)| !name.ends_with("control")) {
        std::fs::write(format!("/proc/sys/{}", name.replace('.', "/")), value)
            .with_context(|| format!("cannot set {name} in a network namespace"))?;
    }
    Ok(())
}
