//! How the offered load changes over a run, and the players beyond the active ones that it reaches.

use std::fmt::{self, Display, Formatter};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::player::PLAYED_KEYS;

/// Whole seconds of the timed run, from `from` up to but not including `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub from: u32,
    pub to: u32,
}

impl Span {
    pub fn seconds(self) -> std::ops::Range<usize> {
        self.from as usize..self.to as usize
    }
}

impl FromStr for Span {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Span> {
        let (from, to) =
            text.split_once("..").context("expected FROM..TO in seconds, such as 10..20")?;
        let span = Span { from: from.parse()?, to: to.parse()? };
        ensure!(span.from < span.to, "FROM must be less than TO");
        Ok(span)
    }
}

impl Display for Span {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}..{}", self.from, self.to)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Changing load, and players who are not active")]
pub struct Shape {
    /// In these seconds the same players offer --surge-factor times the rate
    #[arg(long, value_name = "FROM..TO")]
    pub surge: Option<Span>,
    #[arg(long, value_name = "N", default_value_t = 2.0)]
    pub surge_factor: f64,
    /// In these seconds the rate climbs to --influx-factor times itself, and stays there. All the
    /// added load is from players that the cluster has never seen, each of whom signs up with its
    /// first write
    #[arg(long, value_name = "FROM..TO", conflicts_with = "surge")]
    pub influx: Option<Span>,
    #[arg(long, value_name = "N", default_value_t = 3.0)]
    pub influx_factor: f64,
    /// Idle players beyond --players, among whom those are scattered. With --preloaded, `preload`
    /// must have made both kinds
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub cold_players: u32,
    /// The share of writes and of reads that go to one of those, drawn evenly
    #[arg(long, value_name = "SHARE", default_value_t = 0.01)]
    pub cold_share: f64,
    /// Active players leave after this long on average, and cold ones log in to replace them
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    #[serde(default)]
    pub stay: Option<u32>,
    /// The --keys that `preload` was given. A login reads them all
    #[arg(long, value_name = "N", default_value_t = PLAYED_KEYS, requires = "preloaded")]
    #[arg(value_parser = clap::value_parser!(u32).range(3..=1000))]
    #[serde(default)]
    pub keys: u32,
}

impl Shape {
    pub(super) fn validate(&self) -> Result<()> {
        let is_factor = |factor: f64| (1.0..=100.0).contains(&factor);
        ensure!(
            is_factor(self.surge_factor) && is_factor(self.influx_factor),
            "--surge-factor and --influx-factor must be between 1 and 100"
        );
        ensure!((0.0..=0.5).contains(&self.cold_share), "--cold-share must be between 0 and 0.5");
        ensure!(
            self.stay.is_none() || self.cold_players > 0,
            "--stay needs --cold-players, from whom the logins come"
        );
        Ok(())
    }

    /// The share of requests that go to cold players.
    pub(super) fn cold(&self) -> f64 {
        if self.cold_players > 0 { self.cold_share } else { 0.0 }
    }

    /// What the active players offer at `second`, in multiples of the rate. The warm-up's seconds
    /// are negative.
    pub(super) fn regulars_at(&self, second: f64) -> f64 {
        let is_surging =
            self.surge.is_some_and(|span| (span.from.into()..span.to.into()).contains(&second));
        if is_surging { self.surge_factor } else { 1.0 }
    }

    /// What new players add to that.
    pub(super) fn new_players_at(&self, second: f64) -> f64 {
        let climbed =
            |Span { from, to }| ((second - f64::from(from)) / f64::from(to - from)).clamp(0.0, 1.0);
        self.influx.map_or(0.0, climbed) * (self.influx_factor - 1.0)
    }

    pub(super) fn most_regulars(&self) -> f64 {
        self.surge.map_or(1.0, |_| self.surge_factor)
    }

    pub(super) fn most_new_players(&self) -> f64 {
        self.new_players_at(f64::MAX)
    }

    /// The whole load's mean over `span`, in multiples of the rate.
    pub(super) fn mean(&self, span: Span) -> f64 {
        let middles = span.seconds().map(|second| second as f64 + 0.5);
        middles.map(|at| self.regulars_at(at) + self.new_players_at(at)).sum::<f64>()
            / span.seconds().len() as f64
    }
}
