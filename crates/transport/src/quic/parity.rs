//! Repairs a stream's lost packets at the receiver, without the round trip of a resend.
//!
//! The sender cuts what it has written into groups, and each group into symbols of one size. It
//! sends a few Reed-Solomon symbols behind each group. Any of those makes up for any missing symbol
//! of the group, so it does not matter where the packets began and ended.
//!
//! ```text
//! datagram = Header | one symbol of parity
//! ```

use std::collections::VecDeque;
use std::ops::Range;

use bytes::{Buf, Bytes, BytesMut};
use onetrip_protocol::codec::{self, Malformed};
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use serde::{Deserialize, Serialize};

/// A group with 8 symbols of parity, so that they add 6% to a busy link.
pub const GROUP_BYTES: usize = 64 << 10;
/// A third of a packet, so that a lost one spoils four at most.
const SYMBOL_BYTES: usize = 480;
const SYMBOLS_A_PACKET: usize = 4;
/// A group of up to this size survives one lost packet, and a larger one two. Each survives two
/// more on a path that loses over this share.
const HEAVY_LOSS_SHARE: f64 = 0.0025;
const SMALL_GROUP_BYTES: usize = 12 << 10;
/// What may arrive behind a gap: four round trips at the highest rate.
const MOST_HELD_BYTES: u64 = 4 * super::port::WINDOW_BYTES as u64;
const MOST_GROUPS: usize = 256;
const MALFORMED: Malformed = Malformed { what: "parity" };

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    /// The group's place in the stream.
    offset: u64,
    bytes: u32,
    is_loss_heavy: bool,
    /// Which of its symbols of parity this is.
    number: u8,
}

/// How a group of some size is cut.
#[derive(PartialEq)]
struct Shape {
    symbol_bytes: usize,
    symbols: usize,
    parities: usize,
}

impl Shape {
    fn of(bytes: usize, is_loss_heavy: bool) -> Shape {
        let symbol_bytes = SYMBOL_BYTES.min(bytes.next_multiple_of(2));
        let symbols = bytes.div_ceil(symbol_bytes);
        let losses = 1 + usize::from(bytes > SMALL_GROUP_BYTES) + 2 * usize::from(is_loss_heavy);
        Shape { symbol_bytes, symbols, parities: symbols.min(losses * SYMBOLS_A_PACKET) }
    }

    /// Gives `take` that symbol. A group's last is filled up with zeros.
    fn with_symbol<T>(&self, bytes: &[u8], take: impl FnOnce(&[u8]) -> T) -> T {
        if bytes.len() == self.symbol_bytes {
            return take(bytes);
        }
        let mut filled = [0; SYMBOL_BYTES];
        filled[..bytes.len()].copy_from_slice(bytes);
        take(&filled[..self.symbol_bytes])
    }
}

/// The library computes its tables when they are first used, which takes some milliseconds.
pub fn prepare() {
    let (mut encoder, mut repairer) = (Encoder::new(0), Repairer::new(0));
    encoder.push(&[0]);
    encoder.flush(|datagram| _ = repairer.take_parity(datagram));
    repairer.repair();
}

pub struct Encoder {
    /// What was written since the last flush, and where that begins.
    unprotected: Vec<u8>,
    offset: u64,
    coder: Option<ReedSolomonEncoder>,
    is_loss_heavy: bool,
}

impl Encoder {
    pub fn new(offset: u64) -> Encoder {
        Encoder { unprotected: Vec::new(), offset, coder: None, is_loss_heavy: false }
    }

    /// Takes the share of packets that the path has lately lost.
    pub fn expect_loss(&mut self, share: f64) {
        self.is_loss_heavy = share > HEAVY_LOSS_SHARE;
    }

    pub fn push(&mut self, written: &[u8]) {
        self.unprotected.extend_from_slice(written);
    }

    pub fn unprotected_bytes(&self) -> usize {
        self.unprotected.len()
    }

    /// Gives `send` the datagrams for all that was pushed.
    pub fn flush(&mut self, mut send: impl FnMut(Bytes)) {
        const SUPPORTED: &str = "the library supports every shape";
        let (all_bytes, is_loss_heavy) = (self.unprotected.len().max(1), self.is_loss_heavy);
        let group_bytes = all_bytes.div_ceil(all_bytes.div_ceil(GROUP_BYTES));
        for (at, group) in (0..).step_by(group_bytes).zip(self.unprotected.chunks(group_bytes)) {
            let shape @ Shape { symbol_bytes, symbols, parities } =
                Shape::of(group.len(), is_loss_heavy);
            let new = || ReedSolomonEncoder::new(1, 1, 2).expect(SUPPORTED);
            let coder = self.coder.get_or_insert_with(new);
            coder.reset(symbols, parities, symbol_bytes).expect(SUPPORTED);
            for symbol in group.chunks(symbol_bytes) {
                shape.with_symbol(symbol, |it| coder.add_original_shard(it)).expect(SUPPORTED);
            }
            for (number, parity) in (0..).zip(coder.encode().expect(SUPPORTED).recovery_iter()) {
                let (offset, bytes) = (self.offset + at, group.len() as u32);
                let header = Header { offset, bytes, is_loss_heavy, number };
                let mut datagram = Vec::with_capacity(size_of::<Header>() + parity.len());
                codec::encode_into(&header, &mut datagram);
                datagram.extend_from_slice(parity);
                send(datagram.into());
            }
        }
        self.skip();
    }

    /// Leaves all that was pushed without parity.
    pub fn skip(&mut self) {
        self.offset += self.unprotected.len() as u64;
        self.unprotected.clear();
        self.unprotected.shrink_to(2 * GROUP_BYTES);
    }
}

/// Puts a stream together from pieces that come in any order, and from parity.
pub struct Repairer {
    /// The stream from `offset` on, with zeros in its gaps. It keeps a group's worth of what has
    /// been read, which a repair may need.
    held: BytesMut,
    offset: u64,
    read_to: u64,
    /// What has arrived, in order, with gaps between. Invariant: the first begins at zero.
    present: Vec<Range<u64>>,
    /// Those of which something is missing.
    groups: VecDeque<Group>,
}

struct Group {
    range: Range<u64>,
    shape: Shape,
    parities: Vec<(u8, Bytes)>,
}

impl Repairer {
    pub fn new(offset: u64) -> Repairer {
        let (held, groups) = Default::default();
        Repairer { held, offset, read_to: offset, present: Vec::from([0..offset; 1]), groups }
    }

    pub fn take_piece(&mut self, offset: u64, piece: &[u8]) -> Result<(), Malformed> {
        if offset > self.read_to + MOST_HELD_BYTES {
            return Err(Malformed { what: "stream" });
        }
        self.put(offset, piece);
        Ok(())
    }

    pub fn take_parity(&mut self, datagram: Bytes) -> Result<(), Malformed> {
        let (Header { offset, bytes, is_loss_heavy, number }, parity) =
            codec::decode_prefix(&datagram)?;
        let shape = (1..=GROUP_BYTES)
            .contains(&(bytes as usize))
            .then(|| Shape::of(bytes as usize, is_loss_heavy));
        let fits =
            |it: &Shape| parity.len() == it.symbol_bytes && usize::from(number) < it.parities;
        let shape = shape.filter(fits).ok_or(MALFORMED)?;
        let range = offset..offset.checked_add(bytes.into()).ok_or(MALFORMED)?;
        if self.has(&range) || offset > self.read_to + MOST_HELD_BYTES {
            return Ok(());
        }
        let parity = (number, datagram.slice_ref(parity));
        let has_room = self.groups.len() < MOST_GROUPS;
        match self.groups.iter_mut().rfind(|group| group.range == range && group.shape == shape) {
            Some(group) if group.parities.iter().any(|it| it.0 == number) => {}
            Some(group) => group.parities.push(parity),
            None if has_room => {
                self.groups.push_back(Group { range, shape, parities: vec![parity] })
            }
            None => {}
        }
        Ok(())
    }

    /// Fills the gaps that it can, in order. That takes a good part of a millisecond for each
    /// group, so take all that has arrived first.
    ///
    /// Gaps behind one that must wait for a resend are left alone, since most are resent with it. A
    /// starved receiver loses packets in bursts, and must not be given more work for that.
    pub fn repair(&mut self) {
        let mut groups = std::mem::take(&mut self.groups);
        loop {
            let gap_at = self.present[0].end;
            if !groups.iter().any(|it| it.range.contains(&gap_at) && self.repair_group(it)) {
                break;
            }
        }
        groups.retain(|group| group.range.end > self.present[0].end);
        self.groups = groups;
    }

    /// Appends the bytes that are next in order, and says how many those were.
    pub fn read(&mut self, output: &mut BytesMut) -> usize {
        let new = self.read_to..self.present[0].end;
        output.extend_from_slice(self.bytes(&new));
        self.read_to = new.end;
        let kept_from = self.read_to.saturating_sub(GROUP_BYTES as u64).max(self.offset);
        let has_held_much = self.held.len() > 16 * GROUP_BYTES;
        self.held.advance((kept_from - self.offset) as usize);
        if has_held_much && self.held.len() < 8 * GROUP_BYTES {
            self.held = BytesMut::from(&self.held[..]);
        }
        self.offset = kept_from;
        (new.end - new.start) as usize
    }

    fn repair_group(&mut self, Group { range, shape, parities }: &Group) -> bool {
        const CHECKED: &str = "its shape was checked";
        let starts = range.clone().step_by(shape.symbol_bytes);
        let symbols = starts.map(|start| start..range.end.min(start + shape.symbol_bytes as u64));
        if symbols.clone().filter(|it| !self.has(it)).nth(parities.len()).is_some() {
            return false;
        }
        let (whole, missing): (Vec<_>, Vec<_>) =
            symbols.enumerate().partition(|it| self.has(&it.1));
        let coder = ReedSolomonDecoder::new(shape.symbols, shape.parities, shape.symbol_bytes);
        let mut coder = coder.expect(CHECKED);
        for (number, symbol) in whole {
            let add = |bytes: &[u8]| coder.add_original_shard(number, bytes);
            shape.with_symbol(self.bytes(&symbol), add).expect(CHECKED);
        }
        for (number, parity) in parities {
            coder.add_recovery_shard(usize::from(*number), parity).expect(CHECKED);
        }
        let restored = coder.decode().expect(CHECKED);
        for (number, Range { start, end }) in missing {
            let symbol = restored.restored_original(number).expect("it was left out");
            self.put(start, &symbol[..(end - start) as usize]);
        }
        true
    }

    fn has(&self, range: &Range<u64>) -> bool {
        let first = self.present.partition_point(|it| it.end < range.end);
        self.present.get(first).is_some_and(|it| it.start <= range.start)
    }

    fn bytes(&self, range: &Range<u64>) -> &[u8] {
        &self.held[(range.start - self.offset) as usize..(range.end - self.offset) as usize]
    }

    fn put(&mut self, offset: u64, piece: &[u8]) {
        let mut range = offset.max(self.present[0].end)..offset + piece.len() as u64;
        if range.is_empty() {
            return;
        }
        let piece = &piece[(range.start - offset) as usize..];
        let at = (range.start - self.offset) as usize;
        self.held.resize(self.held.len().max(at), 0);
        let (inside, beyond) = piece.split_at(piece.len().min(self.held.len() - at));
        self.held[at..][..inside.len()].copy_from_slice(inside);
        self.held.extend_from_slice(beyond);

        let first = self.present.partition_point(|it| it.end < range.start);
        let touched = first..self.present.partition_point(|it| it.start <= range.end);
        for it in &self.present[touched.clone()] {
            range = range.start.min(it.start)..range.end.max(it.end);
        }
        self.present.splice(touched, [range]);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const PACKET_BYTES: usize = 1_430;
    const START: u64 = 32;

    fn protect(stream: &[u8], lost_share: f64) -> Vec<Bytes> {
        let (mut encoder, mut datagrams) = (Encoder::new(START), Vec::new());
        encoder.expect_loss(lost_share);
        encoder.push(stream);
        encoder.flush(|datagram| datagrams.push(datagram));
        datagrams
    }

    fn random_bytes(rng: &mut StdRng, bytes: usize) -> Vec<u8> {
        (0..bytes).map(|_| rng.random()).collect()
    }

    #[test]
    fn a_group_survives_as_many_lost_packets_as_its_size_and_the_path_call_for() {
        let rng = &mut StdRng::seed_from_u64(1);
        let light = [(1, 1), (481, 1), (12_288, 1), (12_289, 2), (GROUP_BYTES, 2)];
        for (bytes, losses) in light.into_iter().chain([(12_288, 3), (GROUP_BYTES, 4)]) {
            for _ in 0..100 {
                let (stream, mut repairer) = (random_bytes(rng, bytes), Repairer::new(START));
                let (first, rest) = stream.split_at(rng.random_range(1..=bytes.min(PACKET_BYTES)));
                let packets = Vec::from_iter([first].into_iter().chain(rest.chunks(PACKET_BYTES)));
                let lost = Vec::from_iter((0..losses).map(|_| rng.random_range(0..packets.len())));
                let (mut offset, mut output) = (START, BytesMut::new());
                for (number, packet) in packets.iter().enumerate() {
                    if !lost.contains(&number) {
                        repairer.take_piece(offset, packet).unwrap();
                        repairer.read(&mut output);
                    }
                    offset += packet.len() as u64;
                }
                assert!(output.len() < bytes);
                let parity = protect(&stream, if losses > 2 { 0.01 } else { 0.001 });
                parity.into_iter().for_each(|it| repairer.take_parity(it).unwrap());
                repairer.repair();
                repairer.read(&mut output);
                assert!(output == stream, "{bytes} bytes without {lost:?}");
            }
        }
    }

    #[test]
    fn the_stream_is_exact_in_whatever_order_pieces_copies_and_parity_come() {
        let rng = &mut StdRng::seed_from_u64(2);
        for _ in 0..30 {
            let (stream, mut repairer) = (random_bytes(rng, 300_000), Repairer::new(START));
            let pieces = (0..stream.len()).step_by(PACKET_BYTES).map(Ok);
            let copies = Vec::from_iter((0..50).map(|_| Ok(rng.random_range(0..stream.len()))));
            let parity =
                [0.0, 0.0, 0.01].map(|share| protect(&stream, share)).concat().into_iter().map(Err);
            let mut arrivals = Vec::from_iter(pieces.chain(copies).chain(parity));
            arrivals.shuffle(rng);
            let mut output = BytesMut::new();
            for arrival in arrivals {
                let piece = |at: usize| &stream[at..stream.len().min(at + PACKET_BYTES)];
                match arrival {
                    Ok(at) => repairer.take_piece(START + at as u64, piece(at)).unwrap(),
                    Err(datagram) => repairer.take_parity(datagram).unwrap(),
                }
                repairer.repair();
                repairer.read(&mut output);
            }
            assert!(output == stream);
            assert!(repairer.groups.is_empty() && repairer.held.len() == GROUP_BYTES);
        }
    }

    #[test]
    fn gaps_behind_one_that_needs_a_resend_are_repaired_only_once_that_has_come() {
        let stream = random_bytes(&mut StdRng::seed_from_u64(3), 3 * GROUP_BYTES);
        let (mut repairer, mut output) = (Repairer::new(START), BytesMut::new());
        let (burst, later) = (10 * PACKET_BYTES, GROUP_BYTES + PACKET_BYTES);
        for part in [burst..GROUP_BYTES, later..2 * GROUP_BYTES, GROUP_BYTES + later..stream.len()]
        {
            repairer.take_piece(START + part.start as u64, &stream[part]).unwrap();
        }
        protect(&stream, 0.0).into_iter().for_each(|it| repairer.take_parity(it).unwrap());
        repairer.repair();
        assert_eq!((repairer.read(&mut output), repairer.present.len()), (0, 4));
        repairer.take_piece(START, &stream[..burst]).unwrap();
        repairer.repair();
        repairer.read(&mut output);
        assert!(output == stream);
    }

    #[test]
    fn parity_of_no_possible_group_is_an_error() {
        for (offset, bytes, number, symbol_bytes) in
            [(0, 0, 0, 0), (0, 1 << 20, 0, 480), (0, 999, 3, 480), (0, 999, 0, 8), (!0, 2, 0, 2)]
        {
            let header = codec::encode(&Header { offset, bytes, is_loss_heavy: true, number });
            let datagram = [&header[..], &vec![0; symbol_bytes]].concat();
            assert!(Repairer::new(0).take_parity(datagram.into()).is_err());
        }
        assert!(Repairer::new(0).take_piece(1 << 40, b"far").is_err());
    }
}
