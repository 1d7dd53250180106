//! Refuses a write whose token would store more than nearly full disks [can spare](crate::spare).
//!
//! Gateways refuse the writes that add data. But only the leader knows how large a reply is.

use onetrip_commands::transaction::StepReply;
use onetrip_commands::{Reply, growth};

use super::Pipeline;
use crate::replica::leader::parked::Write;
use crate::replica::leader::shard::Output;
use crate::spare::NONE_TO_SPARE;

impl Pipeline<'_, '_> {
    /// The write's `output`, or a refusal in its place.
    pub(super) fn within_room(&mut self, write: &Write, output: Output) -> Output {
        let Some(spare) = self.cx.surroundings.full_disks else { return output };
        // The chain then has those commands go alone, so that their own leaders judge them.
        if growth::stores_long_reply_in_chain(write.command(), &output.reply, &output.effects) {
            let refusal = Output::reply_only(StepReply::TooLarge.encode());
            return Output { depends_on_our_clock: true, ..refusal };
        }
        let bytes = growth::of_reply(write.command(), &output.reply, &output.effects) as u64;
        let [reads, removals] = &mut self.throttles.spenders;
        let (spender, spare_bytes) = match bytes {
            0 => return output,
            _ if growth::copies_values(write.command()) => (reads, spare.bytes),
            _ => (removals, spare.for_removals_bytes),
        };
        let shards = self.cx.surroundings.owners_by_shard.len().max(1) as u64;
        if spender.spend(self.cx.now.mono_us, bytes, spare_bytes, shards) {
            return output;
        }
        // A successor that replayed the write would not refuse it.
        let refusal = Reply::error(format!("TRYAGAIN {NONE_TO_SPARE}")).encode();
        Output { depends_on_our_clock: true, ..Output::reply_only(refusal) }
    }
}
