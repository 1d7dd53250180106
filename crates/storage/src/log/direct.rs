//! Reads and writes of any size, past the page cache. Once files are reused, that halves what an
//! fsync costs.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

const BLOCK: usize = 4096;
/// A buffer that grew beyond this in a burst is given back.
const KEPT_BLOCKS: usize = 512;

#[derive(Clone)]
#[repr(C, align(4096))]
struct Block([u8; BLOCK]);

/// Memory that is aligned as the disk needs.
#[derive(Default)]
struct Buffer(Vec<Block>);

impl Buffer {
    /// The whole blocks that hold the first `bytes`. What they held before is kept.
    fn blocks(&mut self, bytes: usize) -> &mut [u8] {
        let count = bytes.div_ceil(BLOCK);
        self.0.resize(count.max(self.0.len().min(KEPT_BLOCKS)), Block([0; BLOCK]));
        self.0.shrink_to(KEPT_BLOCKS);
        // SAFETY: a block is bytes with no padding, and there are at least `count`.
        unsafe { std::slice::from_raw_parts_mut(self.0.as_mut_ptr().cast(), count * BLOCK) }
    }
}

pub struct DirectFile(File);

impl DirectFile {
    /// `None` where the file system can't do it.
    pub fn open(path: &Path) -> Option<DirectFile> {
        let file =
            File::options().read(true).write(true).custom_flags(libc::O_DIRECT).open(path).ok()?;
        // Some agree to open, and then want larger blocks.
        file.read_at(Buffer::default().blocks(BLOCK), BLOCK as u64).ok()?;
        Some(DirectFile(file))
    }

    /// May be short, and is empty only at the end of the file.
    pub fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<usize> {
        let (skip, mut buffer) = (offset as usize % BLOCK, Buffer::default());
        let blocks = buffer.blocks(skip + into.len());
        let count =
            self.0.read_at(blocks, offset - skip as u64)?.saturating_sub(skip).min(into.len());
        into[..count].copy_from_slice(&blocks[skip..][..count]);
        Ok(count)
    }
}

/// Appends by writing the last block again with more in it, as the page cache would.
///
/// It is good only while each append succeeds and begins where the last ended, and nothing else
/// writes the file.
pub struct Appender {
    /// Begins with the bytes that the last block has so far.
    buffer: Buffer,
    /// Where the next append must begin.
    end: u64,
}

impl Appender {
    pub fn starting_at(file: &DirectFile, offset: u64) -> io::Result<Appender> {
        let (kept, mut buffer) = (offset % BLOCK as u64, Buffer::default());
        if kept > 0 {
            file.0.read_exact_at(buffer.blocks(BLOCK), offset - kept)?;
        }
        Ok(Appender { buffer, end: offset })
    }

    /// An append that begins here leaves the blocks before this one alone.
    pub fn block_start(offset: u64) -> u64 {
        offset - offset % BLOCK as u64
    }

    /// How far an append that ends here really writes. The rest is zeros.
    pub fn reach(end: u64) -> u64 {
        end.next_multiple_of(BLOCK as u64)
    }

    pub fn append(&mut self, file: &DirectFile, bytes: &[u8], offset: u64) -> io::Result<()> {
        assert_eq!(offset, self.end, "the buffer holds the block in which the last append ended");
        self.end += bytes.len() as u64;
        let kept = offset as usize % BLOCK;
        let (start, filled) = (offset - kept as u64, kept + bytes.len());
        let blocks = self.buffer.blocks(filled);
        blocks[kept..filled].copy_from_slice(bytes);
        blocks[filled..].fill(0);
        file.0.write_all_at(blocks, start)?;
        blocks.copy_within(filled / BLOCK * BLOCK..filled, 0);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn appends_of_any_size_read_back() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(8 << 20).unwrap();
        let Some(direct) = DirectFile::open(file.path()) else { return };
        let (mut random, mut appender, mut all) =
            (SmallRng::seed_from_u64(1), Appender::starting_at(&direct, 0).unwrap(), Vec::new());
        for length in
            [BLOCK, 1, BLOCK - 1, 2 << 20].into_iter().chain((1..200).map(|n| n * n % 9000))
        {
            let bytes: Vec<u8> = (0..length).map(|_| random.random()).collect();
            if random.random_bool(0.2) {
                appender = Appender::starting_at(&direct, all.len() as u64).unwrap();
            }
            appender.append(&direct, &bytes, all.len() as u64).unwrap();
            all.extend(bytes);
            let from = random.random_range(0..all.len());
            let mut read = vec![0; all.len() - from];
            assert_eq!(direct.read_at(&mut read, from as u64).unwrap(), read.len());
            assert!(read == all[from..]);
        }
    }
}
