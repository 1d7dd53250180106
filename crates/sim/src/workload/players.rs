//! Whose keys there are, and what is done to them.

use onetrip_commands::{Key, shard_of_tag};

use crate::check::leases::MAX_USES;
use crate::dice::Dice;
use crate::history::{Action, History, KeyId, KeyKind, KeySpec, Step};
use crate::redis::{FLUSHED_SHARD, Form};
use crate::setup::Setup;

pub struct Player {
    pub keys: Vec<KeyId>,
    /// The gateway that it plays through. A guild has none, and is written from everywhere.
    pub home: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shape {
    OneKey,
    OwnKeys,
    SeveralPlayers,
    Script,
    Mget,
}

pub struct Players {
    pub all: Vec<Player>,
    shapes: Vec<(Shape, u64)>,
    read_chance: f64,
    builds_keys: bool,
    /// By key.
    uses: Vec<usize>,
}

impl Players {
    pub fn new(setup: &Setup, history: &mut History, dice: &mut Dice) -> Players {
        let kinds = dice.swarm(&[(KeyKind::Text, 4), (KeyKind::Hash, 1), (KeyKind::Lease, 2)]);
        let guild_chance = dice.pick(&[0.0, 0.2, 0.5, 1.0]);
        let player = |number| {
            let mut tag = format!("p{number}");
            if setup.hardships.local_reads && dice.chance(0.25) {
                tag.insert_str(0, "global:");
            }
            let mut more_kinds: Vec<_> =
                (0..dice.below(3)).map(|_| dice.weighted(&kinds)).collect();
            let is_flushed =
                |tag: &str| shard_of_tag(tag.as_bytes(), setup.shards) == FLUSHED_SHARD;
            if setup.hardships.flushes {
                more_kinds.extend([KeyKind::Lease; 2]);
                while is_flushed(&tag) {
                    tag.push('+');
                }
            }
            let (first, shard) = (history.keys.len(), shard_of_tag(tag.as_bytes(), setup.shards));
            for (position, kind) in [KeyKind::Text].into_iter().chain(more_kinds).enumerate() {
                let mut name = format!("{{{tag}}}{position}");
                // A lease with a tag of its own leaves the tag empty when it goes.
                if kind == KeyKind::Lease && (dice.chance(0.5) || setup.hardships.flushes) {
                    let shard = if setup.hardships.flushes { FLUSHED_SHARD } else { shard };
                    let mut names = (0..).map(|suffix| format!("{tag}.{position}.{suffix}"));
                    name = names
                        .find(|name| shard_of_tag(name.as_bytes(), setup.shards) == shard)
                        .expect("they are endless");
                }
                history.keys.push(KeySpec { name, kind });
            }
            Player {
                keys: (first..history.keys.len()).collect(),
                home: (!dice.chance(guild_chance)).then(|| dice.below(setup.gateways.len())),
            }
        };
        let all = (0..setup.players).map(player).collect();
        let shapes =
            [(Shape::OwnKeys, 2), (Shape::SeveralPlayers, 3), (Shape::Script, 2), (Shape::Mget, 1)];
        let mut shapes = dice.swarm(&shapes);
        shapes.push((Shape::OneKey, 10));
        Players {
            all,
            shapes,
            read_chance: dice.pick(&[0.1, 0.3, 0.5]),
            builds_keys: setup.hardships.built_keys,
            uses: vec![0; history.keys.len()],
        }
    }

    /// An operation whose first key is that player's.
    pub fn draw(
        &mut self,
        player: usize,
        history: &History,
        now_ms: u64,
        dice: &mut Dice,
    ) -> (Vec<Step>, Form) {
        let shape = dice.weighted(&self.shapes);
        let text = |key: KeyId| history.keys[key].kind == KeyKind::Text;
        let mut keys = vec![self.draw_key(player, dice)];
        for _ in 0..if shape == Shape::OneKey { 0 } else { dice.between(1..=2) } {
            let other = if shape == Shape::OwnKeys { player } else { self.draw_partner(dice) };
            let key = self.draw_key(other, dice);
            if !keys.contains(&key) {
                keys.push(key);
            }
        }
        let only_reads = dice.chance(self.read_chance);
        let all = |action| keys.iter().map(|&key| Step { key, action }).collect();
        match shape {
            Shape::Script if keys.iter().copied().all(text) => (
                all(Action::Append),
                Form::Script { is_long: history.operations.len().is_multiple_of(4) },
            ),
            Shape::Mget if keys.iter().copied().all(text) => (all(Action::Read), Form::Mget),
            _ => {
                let step = |&key: &KeyId| {
                    let reads = only_reads || keys.len() > 1 && dice.chance(0.25);
                    Step {
                        key,
                        action: draw_action(
                            history.keys[key].kind,
                            reads,
                            keys.len() == 1,
                            now_ms,
                            dice,
                        ),
                    }
                };
                let steps = keys.iter().map(step).collect();
                let name = |key: KeyId| Key::user(history.keys[key].name.as_bytes());
                let has_one_tag = keys.iter().all(|&key| name(key).tag() == name(keys[0]).tag());
                let form = match keys.len() {
                    _ if self.builds_keys && has_one_tag && dice.chance(0.5) => Form::Built,
                    1 => Form::Plain,
                    _ => Form::Block,
                };
                (steps, form)
            }
        }
    }

    pub fn draw_partner(&self, dice: &mut Dice) -> usize {
        dice.below(self.all.len())
    }

    /// False once a key has been used so often that checking it might take long.
    pub fn may_use(&mut self, key: KeyId) -> bool {
        self.uses[key] += 1;
        self.uses[key] < MAX_USES / 2
    }

    pub fn draw_key(&mut self, player: usize, dice: &mut Dice) -> KeyId {
        let key = dice.pick(&self.all[player].keys);
        if self.may_use(key) { key } else { self.all[player].keys[0] }
    }
}

fn draw_action(kind: KeyKind, reads: bool, alone: bool, now_ms: u64, dice: &mut Dice) -> Action {
    match kind {
        KeyKind::Lease if reads => Action::Read,
        KeyKind::Lease => {
            let until_ms = Some(now_ms + dice.spread(10..=2_000));
            dice.weighted(&[
                (Action::Swap { until_ms }, 6),
                (Action::Swap { until_ms: None }, 1),
                (Action::Take, 1),
            ])
        }
        _ if reads => dice.pick(&[Action::Read, Action::Length]),
        _ if alone && dice.chance(0.05) => Action::Create,
        _ => Action::Append,
    }
}
