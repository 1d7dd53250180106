//! Compresses the frames of a connection between regions, while that pays.
//!
//! ```text
//! payload = COMPRESSED | the plain frame's header | the next part of the connection's zstd stream
//!         | PACKED | the plain frame's header | its payload, packed by its shape
//! ```
//!
//! A frame often holds a single value, which has far more in common with earlier values than with
//! itself. So each direction of a connection is one stream, which is flushed with every frame.
//! Plain frames may come in between, and are no part of it.
//!
//! Compressing all that a write sends adds a fifth to its processor time. So a connection that
//! gains little sends plain frames, and only tries again now and then.
//!
//! The size of such a frame tells what it has in common with earlier ones, which TLS is there to
//! hide. So a node with TLS only [packs](crate::packing) its frames, unless it is told otherwise.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use bytes::{Bytes, BytesMut};
use onetrip_protocol::codec::Malformed;
use onetrip_protocol::version::Version;
use zstd::zstd_safe::CParameter::{CompressionLevel, HashLog, WindowLog};
use zstd::zstd_safe::zstd_sys::ZSTD_EndDirective::ZSTD_e_flush;
use zstd::zstd_safe::{CCtx, DCtx, DParameter, InBuffer, OutBuffer, compress_bound};

use crate::frame::{self, HEADER_BYTES};
use crate::hello::wire_version;
use crate::{Error, packing};

/// The first byte of a payload that is a compressed frame. No other payload begins with it.
const COMPRESSED: u8 = 7;
/// The same for a packed frame.
const PACKED: u8 = 15;
/// A shorter frame has no value in it, and a longer one would hold up the thread.
const FRAME_BYTES: std::ops::RangeInclusive<usize> = 256..=2 << 20;
/// For that same reason, no more than about this much of a backlog is compressed.
const BYTES_AT_ONCE: usize = 4 << 20;
/// A node that is short of cores sends a larger backlog plain. A bulk load would otherwise keep the
/// network threads from the heartbeats.
const BYTES_AT_ONCE_WITHOUT_CORES: usize = 64 << 10;
/// How far back the stream looks, as a power of two. Each end takes about 8 times that in memory.
const WINDOW_LOG: u32 = 15;
/// The gain is judged each time that this much has been compressed.
const SAMPLE_BYTES: usize = 32 << 10;
/// After a poor sample, twice as much goes plain as after the last, up to so many times its size.
const LONGEST_REST: usize = 128;

/// How a node shortens what it sends to other regions.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Compression {
    /// By what repeats. Sizes can then be used to test guesses at the data.
    #[default]
    ByContent,
    /// By the shape of JSON, which gains about half as much and tests no guess.
    ByShape,
    /// Not at all.
    Off,
}

/// The sending end. It takes no memory until it has a frame to compress.
#[derive(Default)]
pub(crate) struct Compressor {
    pub is_short_of_cores: bool,
    /// Set if it only packs. It is the oldest wire version that the peer may have as its newest.
    packs_from: Option<Arc<AtomicU8>>,
    stream: Option<CCtx<'static>>,
    /// The size of the present sample, before and after.
    sample: (usize, usize),
    /// How much is to go plain before the next sample, and how many times the last one that was.
    rest_bytes: usize,
    rest_factor: usize,
}

impl Compressor {
    /// `required_version` is the dialer's, which rises when an upgrade is finalized.
    pub fn new(compression: Compression, required_version: &Arc<AtomicU8>) -> Option<Compressor> {
        let packs_from = (compression == Compression::ByShape).then(|| required_version.clone());
        (compression != Compression::Off).then(|| Compressor { packs_from, ..Default::default() })
    }

    /// Takes whole frames with their headers, which must then be sent in the order of the calls.
    pub fn compress(&mut self, frames: &mut Vec<u8>) {
        let is_too_costly = self.is_short_of_cores && frames.len() > BYTES_AT_ONCE_WITHOUT_CORES;
        if let Some(version) = &self.packs_from {
            if !is_too_costly && version.load(Ordering::Acquire) >= wire_version(Version::V0_7) {
                pack(frames);
            }
            return;
        }
        if self.rest_bytes > 0 || is_too_costly || frames.len() < *FRAME_BYTES.start() {
            self.rest_bytes = self.rest_bytes.saturating_sub(frames.len());
            return;
        }
        let (mut output, mut rest) = (Vec::new(), &frames[..]);
        while let Some(length) = rest.first_chunk()
            && self.rest_bytes == 0
            && frames.len() - rest.len() < BYTES_AT_ONCE
        {
            let frame;
            (frame, rest) = rest.split_at(HEADER_BYTES + u32::from_le_bytes(*length) as usize);
            if FRAME_BYTES.contains(&frame.len()) {
                let start = output.len();
                self.compress_frame(frame, &mut output);
                self.judge(frame.len(), output.len() - start);
            } else {
                output.extend_from_slice(frame);
            }
        }
        frames.drain(..frames.len() - rest.len());
        output.append(frames);
        frames.extend_from_slice(&output);
    }

    fn compress_frame(&mut self, frame: &[u8], output: &mut Vec<u8>) {
        let stream = self.stream.get_or_insert_with(|| {
            let mut stream = CCtx::create();
            for parameter in [CompressionLevel(1), WindowLog(WINDOW_LOG), HashLog(12)] {
                stream.set_parameter(parameter).expect("it is within zstd's bounds");
            }
            stream
        });
        let (start, (header, payload)) = (output.len(), frame.split_at(HEADER_BYTES));
        output.reserve(2 * HEADER_BYTES + 1 + compress_bound(payload.len()));
        output.extend([0; HEADER_BYTES].iter().chain(&[COMPRESSED]).chain(header));
        let mut input = InBuffer::around(payload);
        loop {
            let end = output.len();
            let mut room = OutBuffer::around_pos(output, end);
            let left = stream.compress_stream2(&mut room, &mut input, ZSTD_e_flush);
            match left.expect("any bytes can be compressed") {
                0 => break,
                left => output.reserve(left),
            }
        }
        frame::write_header(&mut output[start..]);
    }

    /// Keys and our own headers shrink any traffic by up to a third, which is not worth the time.
    fn judge(&mut self, plain_bytes: usize, compressed_bytes: usize) {
        let (before, after) = (self.sample.0 + plain_bytes, self.sample.1 + compressed_bytes);
        self.sample = (before, after);
        if before >= SAMPLE_BYTES {
            let pays = after * 5 < before * 3;
            self.rest_factor = if pays { 0 } else { (2 * self.rest_factor).clamp(1, LONGEST_REST) };
            (self.sample, self.rest_bytes) = ((0, 0), self.rest_factor * before);
        }
    }
}

/// Packs each of these frames that gets shorter by it. With no JSON, nothing is copied.
fn pack(frames: &mut Vec<u8>) {
    let (mut packed, mut read, mut written) = (Vec::new(), 0, 0);
    while let Some(length) = frames[read..].first_chunk()
        && read < BYTES_AT_ONCE
    {
        let frame = read..read + HEADER_BYTES + u32::from_le_bytes(*length) as usize;
        let (header, payload) = frames[frame.clone()].split_at(HEADER_BYTES);
        read = frame.end;
        packed.clear();
        packed.extend([0; HEADER_BYTES].iter().chain(&[PACKED]).chain(header));
        if frame.len() <= *FRAME_BYTES.end()
            && packing::pack(payload, &mut packed)
            && packed.len() < frame.len()
        {
            frame::write_header(&mut packed);
            frames[written..][..packed.len()].copy_from_slice(&packed);
            written += packed.len();
        } else {
            if written < frame.start {
                frames.copy_within(frame.clone(), written);
            }
            written += frame.len();
        }
    }
    frames.drain(written..read);
}

/// The receiving end. It takes no memory until a compressed frame arrives.
#[derive(Default)]
pub(crate) struct Decompressor(Option<DCtx<'static>>);

impl Decompressor {
    /// The payload as its sender first had it. Call it for each of a connection's payloads in turn.
    pub fn expand(&mut self, payload: Bytes) -> Result<Bytes, Error> {
        const MALFORMED: Malformed = Malformed { what: "compressed frame" };
        let Some((&kind @ (COMPRESSED | PACKED), rest)) = payload.split_first() else {
            return Ok(payload);
        };
        let (header, shortened) = rest.split_first_chunk::<HEADER_BYTES>().ok_or(MALFORMED)?;
        let [a, b, c, d, ..] = *header;
        let (bytes, limit) = (u32::from_le_bytes([a, b, c, d]) as usize, *FRAME_BYTES.end());
        if bytes > limit {
            return Err(Error::FrameTooLarge { bytes, limit });
        }
        let mut plain = Vec::with_capacity(HEADER_BYTES + bytes + packing::SPARE_BYTES);
        plain.extend_from_slice(header);
        match kind {
            PACKED => packing::unpack(shortened, bytes, &mut plain),
            _ => self.decompress(shortened, bytes, &mut plain),
        }
        .ok_or(MALFORMED)?;
        let mut plain = BytesMut::from(Bytes::from(plain));
        Ok(frame::take_payload(&mut plain, limit)?.ok_or(MALFORMED)?)
    }

    /// Appends so many bytes to `plain`, which has room for them.
    fn decompress(&mut self, compressed: &[u8], bytes: usize, plain: &mut Vec<u8>) -> Option<()> {
        let stream = self.0.get_or_insert_with(|| {
            let mut stream = DCtx::create();
            let parameter = DParameter::WindowLogMax(WINDOW_LOG);
            stream.set_parameter(parameter).expect("it is within zstd's bounds");
            stream
        });
        let (mut input, start) = (InBuffer::around(compressed), plain.len());
        stream.decompress_stream(&mut OutBuffer::around_pos(plain, start), &mut input).ok()?;
        (input.pos == compressed.len() && plain.len() == start + bytes).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn text(rng: &mut StdRng, bytes: usize) -> Vec<u8> {
        let item = || format!(r#"{{"item":"sword","level":{}}},"#, rng.random_range(0..9));
        std::iter::repeat_with(item).flat_map(String::into_bytes).take(bytes).collect()
    }

    fn noise(rng: &mut StdRng, bytes: usize) -> Vec<u8> {
        (0..bytes).map(|at| if at == 0 { 0 } else { rng.random() }).collect()
    }

    fn framed(payload: &[u8]) -> Vec<u8> {
        let mut frame = [&[0; HEADER_BYTES], payload].concat();
        frame::write_header(&mut frame);
        frame
    }

    #[derive(Default)]
    struct Ends(Compressor, Decompressor);

    impl Ends {
        /// Checks that the payloads arrive, and returns how many bytes that took.
        fn carry(&mut self, payloads: &[Vec<u8>]) -> usize {
            let mut frames = payloads.iter().flat_map(|payload| framed(payload)).collect();
            self.0.compress(&mut frames);
            let mut input = BytesMut::from(&frames[..]);
            for payload in payloads {
                let sent = frame::take_payload(&mut input, usize::MAX).unwrap().unwrap();
                assert!(self.1.expand(sent).unwrap() == payload);
            }
            assert!(input.is_empty());
            frames.len()
        }
    }

    #[test]
    fn frames_of_any_size_and_kind_arrive_as_they_were() {
        let (mut ends, rng) = (Ends::default(), &mut StdRng::seed_from_u64(1));
        let most = FRAME_BYTES.end() - HEADER_BYTES;
        let sizes = [0, 1, 247, 248, 1 << 16, (1 << 16) + 1, 200_000, most, most + 1, most, 999];
        for make in [text, noise, text] {
            ends.carry(&sizes.map(|bytes| make(rng, bytes)));
            sizes.iter().for_each(|&bytes| _ = ends.carry(&[make(rng, bytes)]));
        }
    }

    #[test]
    fn frames_are_packed_only_once_the_upgrade_is_finalized() {
        let (version, rng) = (Arc::default(), &mut StdRng::seed_from_u64(5));
        let mut ends =
            Ends(Compressor::new(Compression::ByShape, &version).unwrap(), Decompressor::default());
        let most = FRAME_BYTES.end() - HEADER_BYTES;
        let payloads = [noise(rng, 99), text(rng, 1_000), noise(rng, 999), text(rng, 1_000)];
        version.store(wire_version(Version::V0_5), Ordering::Release);
        assert_eq!(ends.carry(&payloads), 3_098 + 4 * HEADER_BYTES);
        version.store(wire_version(Version::V0_7), Ordering::Release);
        assert!(ends.carry(&payloads) < 2_700);
        ends.carry(&[0, 1, 20, most, most + 1, most, most, 999].map(|bytes| text(rng, bytes)));
    }

    #[test]
    fn it_rests_while_nothing_compresses_and_takes_up_again() {
        let (mut ends, rng) = (Ends::default(), &mut StdRng::seed_from_u64(2));
        let mut sizes = |make: fn(&mut StdRng, usize) -> Vec<u8>, frames| {
            Vec::from_iter((0..frames).map(|_| ends.carry(&[make(rng, 1_000)])))
        };
        let is_plain = |&bytes: &usize| bytes == HEADER_BYTES + 1_000;
        assert!(sizes(text, 200).iter().all(|&bytes| bytes < 250));
        assert!(sizes(noise, 20_000).into_iter().filter(is_plain).count() > 19_500);
        assert!(sizes(text, 5_000)[4_500..].iter().all(|&bytes| bytes < 250));
    }

    #[test]
    fn a_node_that_is_short_of_cores_compresses_no_backlog() {
        let (mut ends, rng) = (Ends::default(), &mut StdRng::seed_from_u64(4));
        let backlog = Vec::from_iter((0..100).map(|_| text(rng, 1_000)));
        ends.0.is_short_of_cores = true;
        assert_eq!(ends.carry(&backlog), 100 * (HEADER_BYTES + 1_000));
        assert!(ends.carry(&backlog[..10]) < 2_500);
        ends.0.is_short_of_cores = false;
        assert!(ends.carry(&backlog) < 25_000);
    }

    #[test]
    fn a_damaged_or_oversized_frame_is_an_error() {
        let plain = text(&mut StdRng::seed_from_u64(3), 2_000);
        let mut frame = framed(&plain);
        Compressor::default().compress(&mut frame);
        let payload = &frame[HEADER_BYTES..];
        let expand = |payload: &[u8]| Decompressor::default().expand(payload.to_vec().into());
        for at in 1..payload.len() {
            assert!(expand(&payload[..at]).is_err());
            let mut damaged = payload.to_vec();
            damaged[at] ^= 0x10;
            assert!(expand(&damaged).ok().is_none_or(|expanded| expanded == plain));
        }
        let oversized = [&payload[..4], &[0xff], &payload[5..]].concat();
        assert!(matches!(expand(&oversized), Err(Error::FrameTooLarge { .. })));
    }
}
