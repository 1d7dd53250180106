//! Keeps and drops one shard's packed ONCE tokens as its replicas did.
//!
//! A replica appends to its open pack, whose start may be among the earlier cells. So later records
//! go into *pieces*, which are cells like packs. Each piece goes when its pack does.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use onetrip_commands::token;
use onetrip_protocol::tokens::{Periods, TokenOp};

use super::Effect;
use crate::backup::changes::PackOps;

/// No shard's own packs get this far.
const FIRST_PIECE: u64 = 1 << 63;
const NOT_VALID: &str = "an entry's tokens are not valid";

pub struct Packs {
    expiry: Expiry,
    /// Records that are in no piece yet.
    records: Vec<u8>,
    next_piece: u64,
}

enum Expiry {
    /// With the number of each piece's pack and its own, oldest first.
    Logged(Periods, VecDeque<(u64, u64)>),
    Guessed(Guess),
}

/// Nodes before 0.5.0 do not say when tokens were dropped. Each is then kept until its life has
/// certainly ended.
#[derive(Clone, Copy)]
pub struct Guess {
    /// The packs and pieces before this one still have tokens that are too old.
    pub before_pack: u64,
    /// The least age of their tokens.
    pub age_ms: u64,
}

impl Packs {
    /// `periods` are those of the earlier cells, which are `age_ms` old.
    pub fn new(periods: Option<Periods>, age_ms: u64) -> Packs {
        let expiry = match periods {
            Some(periods) => Expiry::Logged(periods, VecDeque::new()),
            None => Expiry::Guessed(Guess { before_pack: FIRST_PIECE, age_ms }),
        };
        Packs { expiry, records: Vec::new(), next_piece: FIRST_PIECE }
    }

    pub fn guess(&self) -> Option<Guess> {
        if let Expiry::Guessed(guess) = self.expiry { Some(guess) } else { None }
    }

    /// Takes one entry's operations and its records, which are at least `age_ms` old.
    pub fn apply(
        &mut self,
        ops: Option<PackOps>,
        (records, age_ms): (&[u8], u64),
        effects: &mut Vec<Effect>,
    ) -> Result<()> {
        if ops.is_none() && self.guess().is_none() {
            self.end_piece(effects);
            self.expiry = Expiry::Guessed(Guess { before_pack: self.next_piece, age_ms });
        }
        if self.guess().is_some() {
            self.records.extend(token::outliving(records, age_ms));
            return Ok(());
        }
        let mut taken = 0;
        for (offset, op) in ops.into_iter().flatten() {
            self.records.extend(records.get(taken..offset).context(NOT_VALID)?);
            taken = offset;
            self.apply_op(&op, effects);
        }
        self.records.extend(&records[taken..]);
        Ok(())
    }

    fn apply_op(&mut self, op: &TokenOp, effects: &mut Vec<Effect>) {
        if *op == TokenOp::SealPack {
            self.end_piece(effects);
        }
        let Expiry::Logged(periods, pieces) = &mut self.expiry else { return };
        let first_before = periods.first_pack;
        periods.apply(op);
        let dropped = first_before..periods.first_pack;
        let pieces =
            std::iter::from_fn(|| Some(pieces.pop_front_if(|it| it.0 < periods.first_pack)?.1));
        effects.extend(dropped.chain(pieces).map(|number| (token::pack_cell(number).into(), None)));
    }

    /// Puts the records so far in a cell.
    pub fn end_piece(&mut self, effects: &mut Vec<Effect>) {
        if self.records.is_empty() {
            return;
        }
        let records = std::mem::take(&mut self.records);
        effects.push((token::pack_cell(self.next_piece).into(), Some(records.into())));
        if let Expiry::Logged(periods, pieces) = &mut self.expiry {
            pieces.push_back((periods.open_pack, self.next_piece));
        }
        self.next_piece += 1;
    }
}
