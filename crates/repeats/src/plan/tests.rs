use rand::prelude::*;

use super::*;

const PATIENCE: Duration = Duration::from_secs(60);

/// What decides a request's place.
#[derive(Clone, Debug)]
struct Sketch {
    kind: Kind,
    tags: Vec<u64>,
    is_untagged: bool,
    writes: bool,
    is_script: bool,
    is_block: bool,
}

impl Sketch {
    fn keyed(tags: &[u64], writes: bool) -> Sketch {
        let (is_untagged, is_script, is_block) = Default::default();
        Sketch { kind: Kind::Keyed, tags: tags.into(), is_untagged, writes, is_script, is_block }
    }

    fn random(rng: &mut StdRng) -> Sketch {
        use Kind::*;
        let kind = *[Free, Ordered, Message, Pop, Subscription].choose(rng).unwrap();
        if rng.random_bool(0.1) {
            return Sketch { kind, ..Sketch::keyed(&[], true) };
        }
        let tags = Vec::from_iter((0..rng.random_range(1..=2)).map(|_| rng.random_range(0..12)));
        let [is_untagged, is_script, is_block] = [0.03, 0.1, 0.1].map(|it| rng.random_bool(it));
        Sketch { is_untagged, is_script, is_block, ..Sketch::keyed(&tags, rng.random_bool(0.4)) }
    }

    fn push(&self, plan: &mut Plan, id: u64) {
        let request = Request {
            id,
            kind: self.kind,
            commands: if self.is_block { 3 } else { 1 },
            tags: self.tags[..].into(),
            has_untagged_key: self.is_untagged,
            writes: self.writes,
            is_script: self.is_script,
            ..Request::empty()
        };
        plan.push(
            request,
            self.tags.first().map_or(0, |tag| *tag as u32 % 3),
            true,
            Instant::now(),
        );
    }

    /// The promise of order, as the documents give it.
    fn must_follow(&self, earlier: &Sketch) -> bool {
        let is_barrier =
            |it: &Sketch| it.is_untagged || !matches!(it.kind, Kind::Keyed | Kind::Message);
        match (earlier.kind, self.kind) {
            (Kind::Free, _) => false,
            (_, Kind::Free) => earlier.kind == Kind::Subscription,
            (_, Kind::Message) => true,
            (Kind::Message, _) => self.is_script || is_barrier(self),
            _ if is_barrier(earlier) || is_barrier(self) => true,
            _ => self.tags.iter().any(|tag| earlier.tags.contains(tag)),
        }
    }
}

/// Whether `batch` begins only with a node that has had all of `earlier`, or of one that trails it.
fn trails(batch: &Batch, earlier: &Batch, under_way: &[Batch]) -> bool {
    let mut direct = under_way.iter().filter(|it| batch.trails.contains(&it.key));
    direct.any(|it| it.key == earlier.key || trails(it, earlier, under_way))
}

#[test]
fn no_batch_begins_while_a_request_that_it_must_follow_is_unfinished() {
    for seed in 0..300 {
        let (mut rng, mut plan) = (StdRng::seed_from_u64(seed), Plan::new(0, PATIENCE));
        let sketches = Vec::from_iter((0..120).map(|_| Sketch::random(&mut rng)));
        let (mut pushed, mut under_way, mut finished) = (0, Vec::<Batch>::new(), [false; 120]);
        while finished.contains(&false) {
            for _ in 0..rng.random_range(0..8).min(sketches.len() - pushed) {
                sketches[pushed].push(&mut plan, pushed as u64);
                pushed += 1;
            }
            plan.take_ready(|batch| {
                let pairs = (0..pushed).flat_map(|later| (0..later).map(move |it| (it, later)));
                for (earlier, later) in pairs.filter(|it| batch.has(it.1 as u64)) {
                    let (first, second) = (&sketches[earlier], &sketches[later]);
                    let own = under_way.iter().find(|it| it.has(earlier as u64));
                    let are_reads = !first.writes && !batch.writes();
                    assert!(
                        !second.must_follow(first)
                            || finished[earlier]
                            || batch.has(earlier as u64)
                            || are_reads && own.is_some_and(|own| trails(&batch, own, &under_way)),
                        "seed {seed}: {later} {second:?} overtakes {earlier} {first:?}"
                    );
                }
                under_way.push(batch);
            });
            assert!(!under_way.is_empty() || plan.is_empty(), "seed {seed} is stuck");
            for _ in 0..rng.random_range(0..3) {
                let is_free = |&at: &usize| {
                    !under_way.iter().any(|it| under_way[at].trails.contains(&it.key))
                };
                let Some(at) = (0..under_way.len()).filter(is_free).choose(&mut rng) else { break };
                let batch = under_way.remove(at);
                (0..pushed).for_each(|id| finished[id] |= batch.has(id as u64));
                plan.finish(batch.key, true, Instant::now());
            }
        }
        assert!(plan.is_empty() && plan.tags.is_empty() && plan.open.is_empty());
    }
}

/// How many batches go out in each round trip.
fn rounds(pipeline: impl IntoIterator<Item = Sketch>) -> Vec<usize> {
    let (mut plan, mut rounds) = (Plan::new(0, PATIENCE), Vec::new());
    pipeline.into_iter().zip(0..).for_each(|(sketch, id)| sketch.push(&mut plan, id));
    while !plan.is_empty() {
        let mut keys = Vec::new();
        plan.take_ready(|batch| keys.push(batch.key));
        keys.iter().for_each(|&key| plan.finish(key, true, Instant::now()));
        rounds.push(keys.len());
    }
    rounds
}

#[test]
fn usual_pipelines_take_few_round_trips() {
    let write = |tag| Sketch::keyed(&[tag], true);
    assert_eq!(rounds((0..300).map(|it| write(it % 30))), [3], "one batch for each node");
    assert_eq!(rounds((0..300).map(|it| Sketch { is_untagged: true, ..write(it) })), [1]);
    assert_eq!(rounds((0..300).map(|_| Sketch { is_block: true, ..write(0) })), [1]);
    let message = Sketch { kind: Kind::Message, ..Sketch::keyed(&[], true) };
    let announced = |it| [Sketch { is_script: true, ..write(it) }, message.clone()];
    assert_eq!(rounds((0..100).flat_map(announced)), [1, 1, 1]);
}

#[test]
fn a_call_by_digest_waits_until_its_source_is_stored() {
    let mut plan = Plan::new(0, PATIENCE);
    for (id, has_source) in [(0, true), (1, false)] {
        let scripts =
            [(Script { digest: [7; DIGEST_LENGTH], has_source, is_quiet: true }, 0..0)].into();
        let request =
            Request { id, commands: 1, tags: [id][..].into(), scripts, ..Request::empty() };
        plan.push(request, id as u32, true, Instant::now());
        plan.take_ready(|batch| assert!(batch.has(0)));
    }
    plan.finish(Key { pipeline: 0, batch: 0 }, true, Instant::now());
    assert!(plan.has_ready() && plan.sources.is_empty());
}

#[test]
fn batches_that_wait_count_as_memory() {
    let mut plan = Plan::new(0, PATIENCE);
    (0..100)
        .for_each(|id| Sketch { kind: Kind::Pop, ..Sketch::keyed(&[], true) }.push(&mut plan, id));
    assert!(plan.held_bytes() >= 100 * size_of::<Batch>());
}
