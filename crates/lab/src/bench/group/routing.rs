//! The connection that each request takes.

use std::time::Instant;

use rand::Rng;

use super::PlayerGroup;
use crate::bench::gateways::Traffic;
use crate::bench::options::Routing;
use crate::bench::recorder::{Op, Request};
use crate::bench::tally::{Failure, Series};

impl PlayerGroup {
    /// A connection that has room. None if no gateway is up.
    pub(super) fn route(&mut self, request: &Request, now: Instant) -> Option<usize> {
        let from = request.extras.from.unwrap_or(self.region());
        let gateway = match (self.load.routing, request.op) {
            (Routing::Any | Routing::Proxy, _) | (Routing::Player, Op::Guild(_)) => {
                self.rng.random::<u16>().into()
            }
            (Routing::Player, Op::Player(index, _) | Op::SignUp(index)) => {
                self.recorder.population.id(index).index as usize
            }
            (Routing::Cluster, Op::Guild(op)) => {
                self.slot_maps[from].gateway_of(&self.commands.bank(op.guild))
            }
            (Routing::Cluster, Op::Player(index, _) | Op::SignUp(index)) => {
                self.slot_maps[from].gateway_of(&self.recorder.population.id(index).wallet())
            }
        };
        let traffic = match (request.op, request.series) {
            (Op::Guild(_), _) => Traffic::Guild,
            (_, Series::Trades) => Traffic::Trades,
            (_, Series::PairReads) => Traffic::PairReads,
            _ if request.is_repeat() => Traffic::Unsettled,
            (_, Series::SignUps) => Traffic::SignUps,
            (_, Series::StayingReads) if self.has_local_reads => Traffic::LocalReads,
            (_, series)
                if Series::StayingWrites.includes(series) || series == Series::StayingReads =>
            {
                Traffic::Ordinary
            }
            _ => Traffic::Unsettled,
        };
        let chosen =
            self.pinned(request).or_else(|| self.gateways.choose(from, gateway, traffic, now));
        chosen.filter(|&index| !self.gateways.connections[index].is_full())
    }

    /// The connection of the player's earlier requests, if this one must follow them there.
    fn pinned(&self, request: &Request) -> Option<usize> {
        let Op::Player(index, _) = request.op else { return None };
        let player = self.players[index];
        let by_player = self.load.routing == Routing::Player && player.in_flight > 0;
        let follows = matches!(request.series, Series::Pipelined | Series::Logins)
            || by_player && request.series.is_routine();
        Some(player.connection as usize).filter(|&last| {
            follows && !request.is_repeat() && !self.gateways.connections[last].is_idle()
        })
    }

    pub(super) fn send(&mut self, request: Request, connection: Option<usize>, now: Instant) {
        let Some(index) = connection else { return self.fail(request, Failure::Unsent, now) };
        if !self.gateways.is_own(index) {
            let tally = self.recorder.tally.regions.entry(self.recorder.population.region);
            tally.or_default().sent_elsewhere.insert(request.series);
        }
        let token = request.token.filter(|_| !self.load.batch);
        let connection = &mut self.gateways.connections[index];
        if self.load.batch {
            let batch = request.token.unwrap_or_else(|| self.rng.random()).to_le_bytes();
            let age_ms = now.saturating_duration_since(request.due).as_millis().to_string();
            let words: [&[u8]; 6] = [b"BATCH", &batch, b"1", b"AGAIN", age_ms.as_bytes(), b"0"];
            connection.push_preface(&words[..if request.is_repeat() { 6 } else { 3 }]);
        }
        connection.push(now, request, |request, out| match request.op {
            Op::Player(player, op) => {
                let id = self.recorder.population.id(player);
                match request.extras.partner {
                    Some(partner) => self.commands.pair(out, token, [id, partner.id], op),
                    None => self.commands.player(out, token, id, op),
                }
            }
            Op::SignUp(player) => {
                self.commands.create(out, token, self.recorder.population.id(player))
            }
            Op::Guild(op) => self.commands.guild(out, token, op),
        });
        self.unflushed.push(index);
    }
}
