//! Refuses requests for overload before they are parsed.

use onetrip_driver::{Error, Intake, Pace};

use super::state::Session;
use crate::resp::{Glance, glance};

/// See [`crate::shedding`].
pub(super) const GATEWAY_OVERLOADED: Error = Error::TryAgain("this node's gateway is overloaded");
/// About as much work as starting a few commands.
const REFUSALS_A_CALL: usize = 64;

impl Session {
    /// Refuses the first requests of `input`, up to one that may be served or needs a closer look.
    /// Returns their length.
    pub fn refuse_unparsed(&mut self, input: &[u8]) -> usize {
        // In these states a refusal has further effects, or a read may need no leader.
        let is_plain = || {
            self.is_logged_in()
                && self.block.is_none()
                && self.batch.is_none()
                && self.subscriber.is_none()
                && self.stale_mode.is_none()
        };
        if !((self.is_shedding || self.intake.may_refuse()) && is_plain()) {
            return 0;
        }
        // A slow shard is limited before it is crowded.
        self.look_for_bulk_load(true);
        if self.pace() == Pace::OnlySlowed {
            return 0;
        }
        let (mut count, mut end) = (0, 0);
        while count < REFUSALS_A_CALL
            && let Some(Glance { bytes, first_key, token }) = glance(&input[end..])
            && let stream = self.stream()
            && (self.is_shedding || self.intake.refuses(stream, first_key, token))
        {
            (count, end) = (count + 1, end + bytes);
        }
        if count > 0 {
            let error = if self.is_shedding { GATEWAY_OVERLOADED } else { Intake::OVERLOADED };
            self.shared.client.note_refused(count as u64);
            self.begin_tracked_command();
            self.replies.push_refusals(error.into(), count, self.version);
        }
        end
    }
}
