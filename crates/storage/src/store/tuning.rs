//! RocksDB's options. `journal/store-tuning.md` has the measurements behind them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rust_rocksdb::event_listener::{CompactionJobInfo, EventListener, FlushJobInfo};
use rust_rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DBCompressionType, LogLevel, Options,
    SliceTransform, WriteBufferManager, WriteOptions,
};

use super::io_priority::IoPriority;
use super::{garbage, id};
use crate::{DiskSettings, StorageError};

const MIB: u64 = 1 << 20;
pub const LEVELS: u32 = 7;
/// So many flushed files are merged at a time.
pub const MERGED_NEW_FILES: u64 = 8;
/// Compaction has fallen behind once this many flushed files wait for it.
pub const MANY_NEW_FILES: u64 = 14;
pub const MOST_NEW_FILES_WHILE_FILLING: u64 = MANY_NEW_FILES * 3 / 2;
/// A ninth of a share. Flushing is little work, but comes all at once.
const FLUSH_NICER_BY: i32 = 10;
/// The same share. With less, compactions starve on a machine that has no idle core, and the files
/// that they would have replaced fill the disk.
const COMPACTION_NICER_BY: i32 = 10;
/// A value of this size goes to a blob file. It is more than a pack of tokens, which all die young.
pub const MIN_BLOB_BYTES: usize = 32 << 10;
/// Smaller blocks compress worse and need a larger index. Larger ones make a cold read dearer.
const BLOCK_BYTES: usize = 16 << 10;
/// The quickest level that codes single bytes too, which is much of the gain on one value.
pub const ZSTD_LEVEL: i32 = 1;
pub const WRITE_BUFFERS: i32 = 3;
/// Only a store that is being filled has more than one flush at a time.
pub const FLUSHES_AT_ONCE: i32 = 4;

pub fn options(
    settings: &DiskSettings,
    cache: &Cache,
    written: Arc<AtomicU64>,
    io_priority: Arc<IoPriority>,
) -> Result<Options, StorageError> {
    let mut options = table_format(cache)?;
    set_memory(&mut options, settings, cache);
    set_compaction(&mut options, settings);
    set_blobs(&mut options, settings, cache);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_max_log_file_size(4 * MIB as usize);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options.set_max_file_opening_threads(4);
    // A shard's thread may be the last to let go of a file, and must not be the one to delete it.
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_enable_write_thread_adaptive_yield(false);
    options.add_event_listener(CountWrites(written));
    options.add_event_listener(PlaceThreads(io_priority));
    Ok(options)
}

/// The options that say how a file is laid out.
pub fn table_format(cache: &Cache) -> Result<Options, StorageError> {
    let levels = format!(
        "blob_compression_opts={{level={ZSTD_LEVEL}}};\
         bottommost_compression_opts={{level={ZSTD_LEVEL};enabled=true}}"
    );
    let mut options = Options::default().get_options_from_string(levels)?;
    options.set_block_based_table_factory(&table_options(cache));
    // The filters know tags too, so that a walk within one skips the files that lack it.
    options.set_prefix_extractor(SliceTransform::create(
        "onetrip.tag",
        |key| id::tag_prefix(key).unwrap_or(key),
        Some(|key| id::tag_prefix(key).is_some()),
    ));
    options.set_prefix_seek_opt_in_only(true);
    // Each is turned off while the values do not compress: see [`super::compression`].
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_blob_compression_type(DBCompressionType::Zstd);
    // This one never is. The last level holds nine tenths of the data, whatever is being written.
    options.set_bottommost_compression_type(DBCompressionType::Zstd);
    Ok(options)
}

pub fn write_options() -> WriteOptions {
    let mut options = WriteOptions::default();
    options.disable_wal(true);
    options.set_memtable_insert_hint_per_batch(true);
    options
}

/// Write buffers, indexes and filters are all charged to the cache, so its size is the one bound.
fn set_memory(options: &mut Options, settings: &DiskSettings, cache: &Cache) {
    // Only a backstop: the flusher starts each flush before this is reached.
    options.set_write_buffer_size(settings.write_buffer_bytes() * 3 / 2);
    options.set_max_write_buffer_number(WRITE_BUFFERS);
    options.set_write_buffer_manager(&WriteBufferManager::new_write_buffer_manager_with_cache(
        0,
        false,
        cache.clone(),
    ));
    options.set_memtable_whole_key_filtering(true);
    options.set_memtable_prefix_bloom_ratio(0.01);
}

fn set_compaction(options: &mut Options, settings: &DiskSettings) {
    let buffer_bytes = settings.write_buffer_bytes() as u64;
    options.set_level_zero_file_num_compaction_trigger(MERGED_NEW_FILES as i32);
    options.set_level_zero_slowdown_writes_trigger(32);
    options.set_level_zero_stop_writes_trigger(48);
    // An older file is compacted into the next level, where it is as old, and so on to the last.
    // By then its tombstones and new values have met all that they replace.
    options.set_ttl(settings.erasure_round().as_secs().max(1));
    // Where a slowing begins: twice what players write at the peak. It falls while the debt grows.
    options.set_delayed_write_rate(96 * MIB);
    options.set_max_bytes_for_level_base(8 * buffer_bytes);
    options.set_target_file_size_base(garbage::bytes_per_file(settings));
    // RocksDB's default, unless the disk is small.
    options.set_max_compaction_bytes((8 * settings.most_file_bytes()).min(25 * 64 * MIB));
    #[expect(
        deprecated,
        reason = "RocksDB's own split gives flushes only a quarter of the threads"
    )]
    {
        options.set_max_background_flushes(FLUSHES_AT_ONCE);
        // RocksDB uses more than one only while it is behind.
        options.set_max_background_compactions(settings.store_threads as i32 + 3);
    }
    // Written back as it is made, so that an fsync of the log never queues behind a whole file.
    options.set_bytes_per_sync(MIB);
    options.set_strict_bytes_per_sync(true);
}

/// Very large values go to files of their own, so that compactions do not move them, and reading a
/// neighbour does not read them. All others stay in the tables, where a tag's cells share a few
/// blocks and compress together.
fn set_blobs(options: &mut Options, settings: &DiskSettings, cache: &Cache) {
    options.set_enable_blob_files(true);
    options.set_min_blob_size(MIN_BLOB_BYTES as u64);
    options.set_blob_file_size(
        garbage::bytes_per_file(settings).max(settings.write_buffer_bytes() as u64),
    );
    // Whatever the collector puts within the cutoff is copied at once.
    options.set_enable_blob_gc(true);
    options.set_blob_gc_age_cutoff(0.0);
    options.set_blob_gc_force_threshold(0.0);
    options.set_blob_cache(cache);
    // A compaction that collects garbage takes each file's values in order. Without this, it waits
    // for the disk once for each value, and new files pile up meanwhile.
    options.set_blob_compaction_readahead_size(256 << 10);
}

fn table_options(cache: &Cache) -> BlockBasedOptions {
    let mut table = BlockBasedOptions::default();
    table.set_block_cache(cache);
    table.set_block_size(BLOCK_BYTES);
    // The index must stay in memory, and neighbouring names differ only in their last few bytes.
    table.set_index_block_restart_interval(8);
    table.set_bloom_filter(10.0, false);
    // In pieces, of which only the top level is pinned: at billions of keys they don't all fit.
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    // But in large pieces. A read asks every new file's filter, and finding one piece among
    // hundreds cost more than all else that it did there.
    table.set_metadata_block_size(64 << 10);
    table.set_cache_index_and_filter_blocks(true);
    table.set_cache_index_and_filter_blocks_with_high_priority(true);
    table.set_pin_top_level_index_and_filter(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);
    table
}

/// Makes RocksDB's threads give way to those that clients wait for.
struct PlaceThreads(Arc<IoPriority>);

/// RocksDB calls these on the thread that does the job.
impl EventListener for PlaceThreads {
    fn on_compaction_begin(&self, _: &CompactionJobInfo) {
        self.0.register_thread();
        onetrip_pacing::lower_priority(COMPACTION_NICER_BY);
        onetrip_pacing::note_yielding_thread();
    }

    fn on_flush_begin(&self, _: &FlushJobInfo) {
        self.0.register_thread();
        onetrip_pacing::lower_priority(FLUSH_NICER_BY);
    }
}

struct CountWrites(Arc<AtomicU64>);

impl EventListener for CountWrites {
    fn on_flush_completed(&self, flush: &FlushJobInfo) {
        let table = flush.table_properties();
        let blobs: u64 = flush.blob_file_addition_infos().map(|blob| blob.total_blob_bytes()).sum();
        self.0.fetch_add(
            table.data_size() + table.index_size() + table.filter_size() + blobs,
            Ordering::Relaxed,
        );
    }

    fn on_compaction_completed(&self, compaction: &CompactionJobInfo) {
        let blobs: u64 =
            compaction.blob_file_addition_infos().map(|blob| blob.total_blob_bytes()).sum();
        self.0.fetch_add(compaction.total_output_bytes() + blobs, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    struct TellPolicy(mpsc::Sender<libc::c_int>);

    impl EventListener for TellPolicy {
        fn on_compaction_completed(&self, _: &CompactionJobInfo) {
            // SAFETY: it takes only an integer.
            _ = self.0.send(unsafe { libc::sched_getscheduler(0) });
        }
    }

    #[test]
    fn a_compaction_does_not_wait_for_an_idle_core() {
        let (dir, (tell, policies)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let (settings, cache) = (DiskSettings::new(8 << 20), Cache::new_lru_cache(1 << 20));
        let mut options = options(&settings, &cache, Arc::default(), Arc::default()).unwrap();
        options.create_if_missing(true);
        options.add_event_listener(TellPolicy(tell));
        let db = rust_rocksdb::DB::open(&options, dir.path()).unwrap();
        db.put("gold", "1").unwrap();
        db.compact_range(Some("a"), Some("z"));
        // SAFETY: as above.
        assert_eq!(policies.recv().unwrap(), unsafe { libc::sched_getscheduler(0) });
    }
}
