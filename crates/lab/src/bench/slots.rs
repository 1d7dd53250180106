//! The slot maps that `--routing cluster` follows, kept fresh as a cluster client would keep its
//! own.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};

use crate::resp::{Client, Frame};

pub(super) const SLOTS: usize = 16_384;
const PATIENCE: Duration = Duration::from_millis(500);

/// `key` starts with its `{tag}`.
pub(super) fn slot_of(key: &str) -> u16 {
    let tag = key[1..].bytes().take_while(|&byte| byte != b'}');
    let step = |crc: u16, _| crc << 1 ^ if crc & 0x8000 == 0 { 0 } else { 0x1021 };
    tag.fold(0, |crc, byte| (0..8).fold(crc ^ u16::from(byte) << 8, step)) % SLOTS as u16
}

/// For each hash slot, the position of its node among a region's gateways.
#[derive(Clone)]
pub(super) struct SlotMap(Arc<[AtomicU16]>);

impl SlotMap {
    pub fn new() -> SlotMap {
        SlotMap((0..SLOTS).map(|_| AtomicU16::new(0)).collect())
    }

    pub fn gateway_of(&self, key: &str) -> usize {
        self.0[usize::from(slot_of(key))].load(Relaxed).into()
    }

    /// Asks the first of a region's gateways that answers.
    pub fn refresh(&self, gateways: &[SocketAddr]) -> Result<()> {
        let ask = |address: &SocketAddr| {
            let mut client = Client::connect(&address.to_string()).ok()?;
            client.set_timeout(PATIENCE).ok()?;
            client.call(&["CLUSTER", "SLOTS"]).ok()
        };
        let reply = gateways.iter().find_map(ask).context("no node answers CLUSTER SLOTS")?;
        let Frame::Array(rows) = &reply else { bail!("CLUSTER SLOTS was answered {reply}") };
        for row in rows {
            let parse = || {
                let Frame::Array(row) = row else { return None };
                let [first, last, Frame::Array(node), ..] = &row[..] else { return None };
                let (host, port) =
                    (str::from_utf8(node.first()?.bytes()?).ok()?, node.get(1)?.int()?);
                let slots = self.0.get(first.int()? as usize..=last.int()? as usize)?;
                Some((slots, host, port as u16))
            };
            let (slots, host, port) =
                parse().with_context(|| format!("CLUSTER SLOTS gave {row}"))?;
            let position = (host, port)
                .to_socket_addrs()?
                .find_map(|address| gateways.iter().position(|gateway| *gateway == address))
                .with_context(|| {
                    format!("the slot map names {host}:{port}, which the cluster file lacks")
                })?;
            slots.iter().for_each(|slot| slot.store(position as u16, Relaxed));
        }
        Ok(())
    }
}
