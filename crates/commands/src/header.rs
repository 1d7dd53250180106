//! The start of a user's program, which says whose results the request must give.
//!
//! ```text
//! header = kind, time, seed, VERSIONED, release, options
//!        | kind, time, seed, flags                          up to release 0.5.0
//! ```
//!
//! A new leader replays a request and must get the reply that its client has had. So when a release
//! changes a command's result, it does so only for requests of its own [`Release`].

use bytes::Bytes;

use crate::Moment;
use crate::program::kind;
use crate::wire::{Put, Reader};

/// The release whose results a request gives, whichever program runs it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Release {
    /// A script gets an error for a key that it has not declared, and for commands on lists.
    #[default]
    V0_1 = 1,
    /// A script cannot publish.
    V0_2,
    /// A script has no [`setresp`](crate::setresp).
    V0_3,
    /// A lone FCALL's token covers its library, and a message does not say which command of a block
    /// has published it. Printing a score takes more steps.
    V0_4,
    /// The last that is told by its flags.
    V0_5,
    V0_6,
    V0_7,
}

/// The bits of a header's options. The flags of earlier releases have them in the same places.
pub mod option {
    pub const HAS_TOKEN: u8 = 1;
    pub const HAS_SCRIPT: u8 = 2;
    pub const KNOWS_JOBS: u8 = 8;
    pub const HAS_LOAN: u8 = 16;
    pub const HAS_WAITED: u8 = 32;
    /// Only a block has this, and only a lone command has waited, so they share a bit.
    pub const IS_DIVISIBLE: u8 = 32;
    /// It has no place among the flags of earlier releases.
    pub const AWAITS_ENTRIES: u8 = 64;
}

/// The flags by which releases up to 0.5.0 are told apart. The first two are set only beside
/// [`option::HAS_SCRIPT`], which release 0.1.0 did not set. Those releases differ only in scripts.
const MAY_PUBLISH: u8 = 4;
const MAY_SET_RESP: u8 = 64;
const IS_OF_0_5: u8 = 128;
const RELEASE_FLAGS: u8 = MAY_PUBLISH | MAY_SET_RESP | IS_OF_0_5;

/// Stands where the flags would. No release has written it, since it lacks `HAS_SCRIPT`.
const VERSIONED: u8 = MAY_PUBLISH;
/// What [`set_release`] may add to a program.
pub const RELEASE_BYTES: usize = 2;

pub struct Header {
    pub is_block: bool,
    pub moment: Moment,
    pub release: Release,
    options: u8,
}

impl Header {
    /// `None` unless it is that of a user's program. The options are the last byte that is read.
    #[inline]
    pub fn read(reader: &mut Reader) -> Option<Header> {
        let is_block = reader.byte().filter(|&kind| kind <= kind::BLOCK)? == kind::BLOCK;
        let moment = Moment { now_ms: reader.number()?, seed: reader.number()? };
        let (release, options) = match reader.byte()? {
            VERSIONED => match reader.byte()? {
                6 => (Release::V0_6, reader.byte()?),
                7 => (Release::V0_7, reader.byte()?),
                _ => return None,
            },
            flags => (release_by(flags), flags & !RELEASE_FLAGS),
        };
        Some(Header { is_block, moment, release, options })
    }

    /// Begins a program that has the results of release 0.4.0, until [`set_release`] is called.
    pub fn write(out: &mut Vec<u8>, kind: u8, moment: Moment, options: u8, may_set_resp: bool) {
        out.push(kind);
        out.put_number(moment.now_ms);
        out.put_number(moment.seed);
        let may_publish = if options & option::HAS_SCRIPT != 0 { MAY_PUBLISH } else { 0 };
        out.push(options | may_publish | if may_set_resp { MAY_SET_RESP } else { 0 });
    }

    #[inline]
    pub fn has(&self, option: u8) -> bool {
        self.options & option != 0
    }
}

fn release_by(flags: u8) -> Release {
    let newest_first = [
        (IS_OF_0_5, Release::V0_5),
        (MAY_SET_RESP, Release::V0_4),
        (MAY_PUBLISH, Release::V0_3),
        (option::HAS_SCRIPT, Release::V0_2),
    ];
    newest_first.into_iter().find(|(flag, _)| flags & flag != 0).map_or(Release::V0_1, |it| it.1)
}

/// Has `change` rewrite a user's program, given its header and the position of its options.
fn rewrite(program: &mut Bytes, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = Vec::from(std::mem::take(program));
    change(&mut bytes);
    *program = bytes.into_boxed_slice().into();
}

/// A user's program's header, and the offset of its options.
fn find_options(program: &[u8]) -> (Header, usize) {
    let mut reader = Reader(program);
    let header = Header::read(&mut reader).expect("it is a user's program");
    (header, program.len() - reader.0.len() - 1)
}

pub fn set_option(program: &mut Bytes, option: u8) {
    let (_, options_at) = find_options(program);
    rewrite(program, |bytes| bytes[options_at] |= option);
}

pub fn set_release(program: &mut Bytes, release: Release) {
    rewrite(program, |bytes| put_release(bytes, release));
}

/// The same for a program that is being written, and has its header.
pub fn put_release(program: &mut Vec<u8>, release: Release) {
    let (header, options_at) = find_options(program);
    assert!(release >= header.release.max(Release::V0_5), "no older results are asked for");
    if release == Release::V0_5 {
        program[options_at] |= IS_OF_0_5;
    } else if header.release <= Release::V0_5 {
        program.reserve_exact(RELEASE_BYTES);
        program.splice(options_at..=options_at, [VERSIONED, release as u8, header.options]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(program: &[u8]) -> Option<(Release, u8, &[u8])> {
        let mut reader = Reader(program);
        Header::read(&mut reader).map(|header| (header.release, header.options, reader.0))
    }

    #[test]
    fn options_are_the_same_whether_they_are_set_before_the_release_or_after() {
        for release in [Release::V0_5, Release::V0_6, Release::V0_7] {
            let mut bytes = Vec::new();
            let moment = Moment { now_ms: 1 << 40, seed: 300 };
            Header::write(&mut bytes, kind::BLOCK, moment, option::HAS_SCRIPT, true);
            let mut program = Bytes::from([&bytes, &b"rest"[..]].concat());
            set_option(&mut program, option::HAS_LOAN);
            set_release(&mut program, release);
            set_option(&mut program, option::KNOWS_JOBS);
            let options = option::HAS_SCRIPT | option::HAS_LOAN | option::KNOWS_JOBS;
            assert_eq!(read(&program), Some((release, options, &b"rest"[..])));
        }
    }

    #[test]
    fn a_script_has_the_results_of_the_release_whose_flags_it_has() {
        let releases = [0, 2, 6, 70, 134].map(|flags| read(&[0, 0, 0, flags]).unwrap().0 as u8);
        assert_eq!(releases, [1, 2, 3, 4, 5]);
    }

    #[test]
    fn a_later_releases_request_is_not_read() {
        assert_eq!(read(&[0, 0, 0, VERSIONED, Release::V0_7 as u8 + 1, 0]), None);
    }
}
