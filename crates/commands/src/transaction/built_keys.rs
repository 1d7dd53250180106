//! Finds the keys that a batch's scripts build, so that the next attempt can name them.
//!
//! A decision cannot add a key, and stops at the first script that builds one. If each script found
//! that out in an attempt of its own, a pipeline of them would time out. So the decision runs the
//! rest of its batch on copies, with every unnamed key taken as absent. The result is only a guess.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use super::stand_in::StandIn;
use super::trial::Trial;
use super::{STEP_BATCH, Wanted};
use crate::date::Date;
use crate::keyspace::Slot;
use crate::lua::Interpreter;
use crate::program::Program;
use crate::{Command, Key, limits};

/// A script is run again for each key that it builds.
const KEYS_OF_A_REQUEST: usize = 16;
const KEYS_OF_A_BATCH: usize = 4 * STEP_BATCH;

/// What these requests lack of [built keys](Wanted::keys_built_by), if they begin with `slots`.
pub(super) fn foresee(
    requests: &[Command],
    slots: &[Slot],
    stand_ins: &[StandIn],
    now_ms: u64,
    lua: &mut Interpreter,
) -> Wanted {
    let (date, nothing) = (Date::new(now_ms, None), BTreeMap::new());
    // The slots borrow their keys from here.
    let names = vec![OnceCell::new(); KEYS_OF_A_BATCH];
    let (mut names, mut slots) = (names.iter(), slots.to_vec());
    let stand_ins = Vec::from_iter(stand_ins);
    let (mut wanted, mut steps) = (Wanted::default(), 0);
    for (position, request) in requests.iter().enumerate() {
        let Some(program) = Program::decode(&request.program) else { continue };
        let mut keys = request.keys.clone();
        while steps <= limits::STEPS / 8 && keys.len() <= request.keys.len() + KEYS_OF_A_REQUEST {
            let find = |key: &Key| slots.binary_search_by(|slot| slot.key.cmp(key));
            let indexes = Vec::from_iter(keys.iter().flat_map(find));
            if indexes.len() < keys.len() {
                break;
            }
            let originals = Vec::from_iter(indexes.iter().map(|&index| &slots[index]));
            let mut trial = Trial::new(&program, &originals, &stand_ins, &date, lua);
            let (_, copies) = trial.run_once();
            steps += trial.steps + super::decide::steps_of_copying(request, &copies);
            let Some(key) = trial.unnamed_key else {
                indexes.into_iter().zip(copies).for_each(|(index, copy)| slots[index] = copy);
                break;
            };
            if let Err(index) = find(&key) {
                let Some(name) = names.next() else { return wanted };
                slots.insert(index, Slot::load(name.get_or_init(|| key.clone()), &nothing));
            }
            wanted.note_built(position, key.clone());
            keys.insert(keys.partition_point(|other| *other < key), key);
        }
    }
    wanted
}
