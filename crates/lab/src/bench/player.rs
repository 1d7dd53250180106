//! A player's keys and the bytes stored under them.

use super::json_value;
use super::options::Values;

/// Every wallet starts with more gold than any run can spend.
pub(super) const STARTING_GOLD: i64 = 1_000_000_000;
pub(super) const RECORD_BYTES: usize = 750;
pub(super) const ITEM_BYTES: usize = 200;
/// How many times as long the values of `Values::Large` are.
const LARGE_TIMES: usize = 16;
/// A wallet, a session and an inventory. A player's other keys are *saves*, which no run changes.
pub(super) const PLAYED_KEYS: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct PlayerId {
    /// Keeps apart the players of different runs and preloads.
    pub space: u32,
    /// Where the player plays during the run.
    pub region: u8,
    /// Was created in another region, and moves here during the run.
    pub visitor: bool,
    pub index: u32,
}

/// Which write a value came from. Version 0 is the player's creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Stamp {
    pub run: u32,
    pub version: u32,
}

impl PlayerId {
    fn key(&self, name: &str) -> String {
        let PlayerId { space, region, visitor, index } = self;
        format!("{{{}:{space:08x}:{region}:{index}}}:{name}", if *visitor { 'v' } else { 'p' })
    }

    pub fn wallet(&self) -> String {
        self.key("wallet")
    }

    pub fn session(&self) -> String {
        self.key("session")
    }

    /// A hash: the field `gear`, and one field for each item bought.
    pub fn inventory(&self) -> String {
        self.key("inventory")
    }

    /// The numbers of its saves, if preloaded players have so many `keys`. A visitor is never one.
    pub fn saves(&self, keys: u32) -> std::ops::Range<u32> {
        PLAYED_KEYS..if self.visitor { PLAYED_KEYS } else { keys }
    }

    pub fn save_key(&self, number: u32) -> String {
        self.key(&format!("save:{number}"))
    }

    /// What `preload` puts under that key.
    pub fn save(&self, number: u32, form: Values) -> Vec<u8> {
        let stamp = Stamp { run: self.space, version: number };
        self.value::<RECORD_BYTES>(stamp, Salt::Save, form)
    }

    /// The stamp, then content that follows from it, so that it can be checked without a copy.
    pub fn value<const N: usize>(&self, stamp: Stamp, salt: Salt, form: Values) -> Vec<u8> {
        let stamp = u64::from(stamp.run) << 32 | u64::from(stamp.version);
        let who = u64::from(self.index) << 32
            | u64::from(self.region) << 8
            | u64::from(self.visitor) << 4
            | salt as u64;
        let seed = scramble(scramble(who) ^ stamp);
        let mut value = vec![0; if form == Values::Large { LARGE_TIMES * N } else { N }];
        if form == Values::Json {
            json_value::fill(&mut value, stamp, seed);
            return value;
        }
        for (position, chunk) in value.chunks_mut(8).enumerate() {
            let word =
                if position == 0 { stamp } else { scramble(seed.wrapping_add(position as u64)) };
            chunk.copy_from_slice(&word.to_le_bytes()[..chunk.len()]);
        }
        value
    }

    /// The stamp of `bytes`, if they are exactly a value of this player. Any form will do, since
    /// a preloaded player may have values from runs of each.
    pub fn stamp_of<const N: usize>(&self, bytes: &[u8], salt: Salt) -> Option<Stamp> {
        let random = if bytes.len() > N { Values::Large } else { Values::Random };
        let (word, form) = match json_value::stamp(bytes) {
            Some(word) => (word, Values::Json),
            None => (u64::from_le_bytes(*bytes.first_chunk()?), random),
        };
        let stamp = Stamp { run: (word >> 32) as u32, version: word as u32 };
        (self.value::<N>(stamp, salt, form) == bytes).then_some(stamp)
    }
}

/// What a value is for, so that one turning up under the wrong key is noticed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Salt {
    Session,
    Gear,
    Item,
    Save,
}

impl Stamp {
    pub fn item_field(self) -> String {
        format!("item:{:08x}:{}", self.run, self.version)
    }
}

/// The output function of SplitMix64.
pub(super) fn scramble(word: u64) -> u64 {
    let word = word.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: PlayerId = PlayerId { space: 1, region: 2, visitor: false, index: 3 };

    fn is_checked_exactly<const N: usize>(stamp: Stamp, form: Values) {
        let value = ID.value::<N>(stamp, Salt::Gear, form);
        assert_eq!(ID.stamp_of::<N>(&value, Salt::Gear), Some(stamp));
        assert_eq!(ID.stamp_of::<N>(&value, Salt::Session), None);
        assert_eq!(PlayerId { index: 4, ..ID }.stamp_of::<N>(&value, Salt::Gear), None);
        assert_eq!(ID.stamp_of::<N>(&value[..value.len() - 1], Salt::Gear), None);
        for at in 0..value.len() {
            let mut damaged = value.clone();
            damaged[at] ^= 1;
            assert_eq!(ID.stamp_of::<N>(&damaged, Salt::Gear), None);
        }
        let json = serde_json::from_slice::<serde_json::Value>(&value);
        assert_eq!(json.is_ok(), form == Values::Json);
    }

    #[test]
    fn a_value_of_any_form_passes_only_whole_and_under_its_own_key() {
        for (version, form) in (0..20).flat_map(|n| [(n, Values::Random), (n, Values::Json)]) {
            is_checked_exactly::<RECORD_BYTES>(Stamp { run: 0xdead_beef, version }, form);
            is_checked_exactly::<ITEM_BYTES>(Stamp { run: 7, version }, form);
        }
        is_checked_exactly::<ITEM_BYTES>(Stamp { run: 7, version: 1 }, Values::Large);
    }
}
