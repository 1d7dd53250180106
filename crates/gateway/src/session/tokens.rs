//! Refuses the writes that have no token, if the user's setting asks for that.
//!
//! Most libraries send a command again after a lost connection, and no node can tell that repeat
//! from a new write. With the setting, a developer finds out at the first write, and not from a
//! player who was paid twice.

use onetrip_commands::{Command, Key, Reply, transaction};

use super::state::{Handled, Session};
use crate::users::Tokens;

const NO_TOKEN: &str = "NOTOKEN this user's writes need a token, so that a repeat is not applied \
                        twice. Use an Onetrip client package, or send ONCE <token> <command>, ONCE \
                        <token> EXEC, or BATCH <token> 1 before the command. Nothing was changed";

impl Session {
    /// Call before a write that is not sent as a [`Command`].
    pub(super) fn check_token(&self, has_token: bool) -> Handled {
        let is_required = || self.login.iter().any(|it| it.settings().tokens == Tokens::Required);
        if !has_token && is_required() { Err(Reply::error(NO_TOKEN)) } else { Ok(()) }
    }

    /// A WATCH or a stored script does no harm if it is repeated.
    pub(super) fn check_token_of(&self, command: &Command) -> Handled {
        let changes_data = !command.read_only && transaction::can_run(command);
        self.check_token(!changes_data || command.keys.last().is_some_and(Key::is_token))
    }
}
