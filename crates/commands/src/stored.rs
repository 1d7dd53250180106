//! Which argument of a request is stored in which cell, judged without looking at any value.

use smallvec::SmallVec;

use crate::keyspace::layout;
use crate::program::{Call, Program, is_users_program};
use crate::table::Verb;

/// The values that a request stores just as it was given them.
///
/// Invariant: the request changes values in no other way. So a user's value that it writes to one
/// of these cells is that cell's argument, whatever the shard held before.
#[derive(Default)]
pub struct StoredArguments<'a>(SmallVec<[Stored<'a>; 2]>);

struct Stored<'a> {
    key: &'a [u8],
    /// Empty for a string.
    field: &'a [u8],
    value: &'a [u8],
}

impl<'a> StoredArguments<'a> {
    /// There are none if the program has any other kind of write, such as a script.
    pub fn of(program: &'a [u8]) -> StoredArguments<'a> {
        let program = is_users_program(program).then(|| Program::decode(program)).flatten();
        let mut all = SmallVec::new();
        for call in program.iter().flat_map(|program| &program.calls) {
            let Call::Run(spec, args) = call else { continue };
            let mut add = |key, field, value| all.push(Stored { key, field, value });
            match (spec.verb, &args[..]) {
                (Verb::Set | Verb::SetNx | Verb::GetSet, &[key, value, ..])
                | (Verb::SetEx | Verb::PSetEx, &[key, _, value]) => add(key, b"", value),
                (Verb::MSet | Verb::MSetNx, pairs) => {
                    pairs.as_chunks().0.iter().for_each(|&[key, value]| add(key, b"", value))
                }
                (Verb::HSet | Verb::HMSet | Verb::HSetNx, [key, pairs @ ..]) => {
                    pairs.as_chunks().0.iter().for_each(|&[field, value]| add(key, field, value))
                }
                _ if spec.writes => return StoredArguments::default(),
                _ => {}
            }
        }
        StoredArguments(all)
    }

    /// The part of the program that is the argument for this cell, unless there are several.
    pub fn for_cell(&self, cell: &[u8]) -> Option<&'a [u8]> {
        let (key, header_bytes) = layout::owner_of(cell).filter(|_| !self.0.is_empty())?;
        let name = (key.user_name()?, layout::field_in(&cell[header_bytes..]).unwrap_or_default());
        let mut found = self.0.iter().filter(|it| (it.key, it.field) == name);
        found.next().filter(|_| found.next().is_none()).map(|it| it.value)
    }
}
