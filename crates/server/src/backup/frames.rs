//! The frames of zstd in which a backup's cells and changes travel, and are stored.
//!
//! A compressed frame holds many players' values, and its size tells how much they have in common.
//! So a node that [hides contents](onetrip_protocol::settings::ReplicaSettings::hides_contents)
//! makes *raw* frames, which any reader of zstd takes. The tool compresses those for a folder on
//! its disk, but not for S3, to which they cross another link.

use std::io;

use bytes::{BufMut, Bytes};

const LEVEL: i32 = 1;
/// Zstd's magic number, and a descriptor: a length of four bytes follows, and is the window too.
const RAW_START: [u8; 5] = [0x28, 0xb5, 0x2f, 0xfd, 0xa0];
const BLOCK_BYTES: usize = 128 << 10;
const BLOCK_HEADER_BYTES: usize = 3;

/// One frame with these contents.
pub fn make(contents: &[u8], hides_contents: bool) -> io::Result<Bytes> {
    if !hides_contents {
        return Ok(zstd::bulk::compress(contents, LEVEL)?.into());
    }
    let mut frame = Vec::with_capacity(zstd::zstd_safe::compress_bound(contents.len()));
    frame.put_slice(&RAW_START);
    frame.put_u32_le(contents.len().try_into().map_err(io::Error::other)?);
    let mut rest = contents;
    loop {
        let block;
        (block, rest) = rest.split_at(rest.len().min(BLOCK_BYTES));
        // Its length, two zeros for a raw block, and whether it is the last.
        let header = (block.len() as u64) << 3 | u64::from(rest.is_empty());
        frame.put_uint_le(header, BLOCK_HEADER_BYTES);
        frame.put_slice(block);
        if rest.is_empty() {
            return Ok(frame.into());
        }
    }
}

/// The same frame, but compressed if it is no shorter than its contents.
pub fn compressed(frame: Bytes) -> io::Result<Bytes> {
    match zstd::zstd_safe::get_frame_content_size(&frame) {
        Ok(Some(bytes)) if bytes < frame.len() as u64 => {
            make(&zstd::bulk::decompress(&frame, bytes as usize)?, false)
        }
        _ => Ok(frame),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backup::folder::decompress;

    #[test]
    fn a_raw_frame_reads_back_and_its_size_tells_only_of_its_length() {
        for bytes in [0, 1, 999, BLOCK_BYTES, BLOCK_BYTES + 1, 3 << 20] {
            let varied = |at: usize| xxhash_rust::xxh3::xxh3_64(&at.to_le_bytes()) as u8;
            let both = [vec![7; bytes], (0..bytes).map(varied).collect()];
            let [alike, unlike] = both.map(|contents| {
                let raw = make(&contents, true).unwrap();
                let small = compressed(raw.clone()).unwrap();
                assert_eq!(small, make(&contents, false).unwrap());
                assert!(zstd::decode_all(&raw[..]).unwrap() == contents);
                let part = [&raw[..], &small, &raw].concat();
                assert!(decompress(&part).map(Result::unwrap).eq([&contents; 3].map(Vec::clone)));
                raw.len()
            });
            assert_eq!(alike, unlike);
        }
    }
}
