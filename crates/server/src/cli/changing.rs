//! Sending a change of the cluster map, which holds the users and settings too.
//!
//! A send whose answer is lost may have made its change, and somebody may have changed that again.
//! So each send names the map that it is meant for, and a node changes no newer one.

use anyhow::{Result, anyhow};

use super::choosing::{KEEP_TRYING, for_up_to};
use super::connection::{Connection, Rejection, Target};
use crate::admin::MAP_HAS_CHANGED;

const MAY_BE_MADE: &str = "the change may have been made, but was not confirmed; look at the \
                           cluster, and run this again if it is still wanted";

#[derive(Clone, Copy)]
pub struct Attempt {
    pub seen_version: u64,
    /// An earlier send may have made the change.
    pub is_repeat: bool,
}

impl Target {
    /// As [`Target::ask`]. It moves on to a newer map only while no send can have made the change.
    pub fn change<T>(
        &self,
        mut send: impl FnMut(&mut Connection, Attempt) -> Result<T>,
    ) -> Result<T> {
        let (may_go_on, mut is_repeat) = (for_up_to(KEEP_TRYING), false);
        let is_refusal = |error: &anyhow::Error| {
            error.is::<Rejection>() || error.to_string().starts_with("TRYAGAIN")
        };
        loop {
            let seen_version = self.status()?.map_version;
            let outcome = self.ask(|node| {
                let outcome = send(node, Attempt { seen_version, is_repeat });
                outcome.inspect_err(|error| is_repeat |= !is_refusal(error))
            });
            let Err(error) = outcome else { return outcome };
            match (error.to_string() == MAP_HAS_CHANGED, is_repeat) {
                (true, false) if may_go_on() => {}
                (_, false) => return Err(error),
                (true, true) => return Err(anyhow!("{MAY_BE_MADE}: others have changed it since")),
                (false, true) => return Err(error.context(MAY_BE_MADE)),
            }
        }
    }

    /// `args` follow `ONETRIP`. Returns the version of the map that has the change.
    pub fn change_map(&self, args: &[&str]) -> Result<u64> {
        self.change(|node, attempt| attempt.change_map(node, args))
    }
}

impl Attempt {
    pub fn change_map(self, node: &mut Connection, args: &[&str]) -> Result<u64> {
        node.administer(&[&["SEEN", &self.seen_version.to_string()], args].concat())
    }
}
