//! A run of packets, as the kernel hands it to a network card that can divide it.
//!
//! A run is a `virtio_net_hdr`, the IP and TCP headers, and the data of up to 44 packets. Passing
//! runs on whole lets one thread carry gigabits. They are cut only around a packet that is lost.

use std::net::Ipv4Addr;
use std::ops::Range;

/// The size of the `virtio_net_hdr`, and the places of its fields that describe the division.
pub(super) const PREFIX_BYTES: usize = 10;
const DIVISION: Range<usize> = 1..6;
const PACKET_DATA_BYTES: Range<usize> = 4..6;
/// TCP's flags that belong only to a run's last packet.
const FIN_AND_PUSH: u8 = 0x09;

pub(super) struct Run<'a>(&'a [u8]);

impl<'a> Run<'a> {
    /// `None` unless it is of IPv4.
    pub fn new(bytes: &'a [u8]) -> Option<Run<'a>> {
        (bytes.len() >= PREFIX_BYTES + 20 && bytes[PREFIX_BYTES] >> 4 == 4).then_some(Run(bytes))
    }

    pub fn destination(&self) -> Ipv4Addr {
        let ip = &self.0[PREFIX_BYTES..];
        Ipv4Addr::new(ip[16], ip[17], ip[18], ip[19])
    }

    /// Asks `survives` about each packet in turn, by its size, and gives the runs that are left.
    pub fn thinned(&self, mut survives: impl FnMut(usize) -> bool) -> Vec<Vec<u8>> {
        if self.0[DIVISION.start] == 0 {
            return Vec::from_iter(survives(self.0.len() - PREFIX_BYTES).then(|| self.0.to_vec()));
        }
        let (data_at, step) = (self.data_at(), self.packet_data_bytes());
        let (mut parts, mut from) = (Vec::new(), data_at);
        for at in (data_at..self.0.len()).step_by(step) {
            if !survives(data_at - PREFIX_BYTES + step.min(self.0.len() - at)) {
                parts.extend(self.part(from..at));
                from = at + step;
            }
        }
        parts.extend(self.part(from..self.0.len()));
        parts
    }

    fn packet_data_bytes(&self) -> usize {
        u16::from_ne_bytes(self.0[PACKET_DATA_BYTES].try_into().expect("they are two")).into()
    }

    fn tcp_at(&self) -> usize {
        PREFIX_BYTES + usize::from(self.0[PREFIX_BYTES] & 15) * 4
    }

    fn data_at(&self) -> usize {
        self.tcp_at() + usize::from(self.0[self.tcp_at() + 12] >> 4) * 4
    }

    /// A run with only these bytes of the data. The prefix still leaves TCP's checksum to the card,
    /// so the receiver does not look at that.
    fn part(&self, data: Range<usize>) -> Option<Vec<u8>> {
        if data.is_empty() {
            return None;
        }
        let (tcp_at, data_at) = (self.tcp_at(), self.data_at());
        let mut part = [&self.0[..data_at], &self.0[data.clone()]].concat();
        if data.len() <= self.packet_data_bytes() {
            part[DIVISION].fill(0);
        }
        let ip_bytes = (part.len() - PREFIX_BYTES) as u16;
        let (ip, tcp) = part[PREFIX_BYTES..].split_at_mut(tcp_at - PREFIX_BYTES);
        ip[2..4].copy_from_slice(&ip_bytes.to_be_bytes());
        ip[10..12].fill(0);
        let checksum = checksum(ip);
        ip[10..12].copy_from_slice(&checksum.to_be_bytes());
        let sequence = u32::from_be_bytes(tcp[4..8].try_into().expect("they are four"));
        let sequence = sequence.wrapping_add((data.start - data_at) as u32);
        tcp[4..8].copy_from_slice(&sequence.to_be_bytes());
        if data.end < self.0.len() {
            tcp[13] &= !FIN_AND_PUSH;
        }
        Some(part)
    }
}

/// That of RFC 1071.
fn checksum(header: &[u8]) -> u16 {
    let words = header.as_chunks::<2>().0.iter().map(|&word| u32::from(u16::from_be_bytes(word)));
    let fold = |sum: u32| (sum & 0xffff) + (sum >> 16);
    !(fold(fold(words.sum())) as u16)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_is_cut_only_around_its_lost_packets() {
        let mut bytes = vec![0; PREFIX_BYTES + 40];
        (bytes[1], bytes[10], bytes[42], bytes[43]) = (1, 0x45, 0x50, 0x18);
        bytes[PACKET_DATA_BYTES].copy_from_slice(&100u16.to_ne_bytes());
        bytes[34..38].copy_from_slice(&(u32::MAX - 49).to_be_bytes());
        bytes.extend((0..350).map(|at| (at / 100) as u8));

        let mut sizes = Vec::new();
        let parts = Run::new(&bytes).unwrap().thinned(|size| {
            sizes.push(size);
            sizes.len() != 3
        });
        assert_eq!(sizes, [140, 140, 140, 90]);
        let described = parts.iter().map(|part| {
            assert_eq!(checksum(&part[10..30]), 0);
            let sequence = u32::from_be_bytes(part[34..38].try_into().unwrap());
            (part[1], u16::from_be_bytes([part[12], part[13]]), sequence, part[43], &part[50..])
        });
        let first = (1, 240, u32::MAX - 49, 0x10, &bytes[50..250]);
        assert_eq!(Vec::from_iter(described), [first, (0, 90, 250, 0x18, &bytes[350..])]);
    }
}
