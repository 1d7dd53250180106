//! Any minority of regions is lost at the first moment that the operator is told to go on.

use onetrip_commands::Executor;
use onetrip_protocol::ids::{NodeId, Regions};
use onetrip_sim::dice::Dice;
use onetrip_sim::operator::{Job, Signal, Story, replace};
use onetrip_sim::setup::Setup;
use onetrip_sim::world::World;

/// Every largest minority, or the only region.
fn losses(regions: usize) -> Vec<Regions> {
    let all = Regions::all(regions);
    let pairs = all.iter().flat_map(|a| all.iter().map(move |b| Regions::NONE.with(a).with(b)));
    let mut losses: Vec<_> = pairs.filter(|lost| lost.len() == (regions / 2).max(1)).collect();
    losses.sort_by_key(|lost| Vec::from_iter(lost.iter()));
    losses.dedup();
    losses
}

/// Does the job on each node in turn, with each loss, and says which of those stories fail.
fn failures(regions: usize, job: Job, signal: Signal) -> Vec<String> {
    let (mut executor, mut failures, mut seed) = (Executor::default(), Vec::new(), 0);
    for node in 0..regions as NodeId {
        for lost in losses(regions) {
            seed += 1;
            let story = Story { regions, job, node, signal, lost, seed };
            failures.extend(story.run(&mut executor).err().map(|why| format!("{story:?}: {why}")));
        }
    }
    failures
}

fn assert_safe(sizes: &[usize], jobs: &[Job], signal: Signal) {
    for (&regions, &job) in sizes.iter().flat_map(|size| jobs.iter().map(move |job| (size, job))) {
        let failures = failures(regions, job, signal);
        assert!(failures.is_empty(), "{failures:#?}");
    }
}

#[test]
fn a_minority_may_be_lost_once_the_cluster_is_whole_after_a_restart_or_a_hung_disk() {
    assert_safe(&[3, 5], &[Job::Restart, Job::MendHungDisk], Signal::Whole);
}

#[test]
fn a_minority_may_be_lost_once_the_cluster_is_whole_after_an_empty_or_old_disk() {
    assert_safe(&[3, 5], &[Job::StartOnEmptyDisk, Job::StartOnOldDisk], Signal::Whole);
}

#[test]
fn a_minority_may_be_lost_once_the_cluster_is_whole_after_a_move() {
    assert_safe(&[1, 3, 5], &[Job::AddNeighbour, Job::Replace], Signal::Whole);
    assert_safe(&[3, 5], &[Job::ReplaceDead], Signal::Whole);
}

#[test]
fn a_minority_may_be_lost_together_with_a_node_that_is_no_longer_needed() {
    assert_safe(&[1, 3, 5], &[Job::Replace], Signal::Unneeded);
    assert_safe(&[3, 5], &[Job::ReplaceDead, Job::ReplaceBesideAnother], Signal::Unneeded);
}

/// The server looks again before it removes a node, and would refuse if the signal had gone.
#[test]
fn a_node_stays_unneeded_while_another_region_moves_its_shards() {
    let (setup, mut executor) = (Setup { shards: 4, ..Setup::calm(5) }, Executor::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    let pass_a_millisecond = |world: &mut World| {
        world.run_until(world.env.now_us + 1_000);
        assert!(world.env.notices.is_empty() && world.env.now_us < 100_000_000);
    };
    world.run_until(5_000_000);
    replace(&mut world, 4);
    while !Signal::Unneeded.is_given(&world, 4) {
        pass_a_millisecond(&mut world);
    }
    replace(&mut world, 3);
    while !Signal::Whole.is_given(&world, 3) {
        pass_a_millisecond(&mut world);
        assert!(Signal::Unneeded.is_given(&world, 4), "at {} us", world.env.now_us);
    }
}

#[test]
fn a_list_of_voters_is_too_early_a_signal() {
    for job in [Job::MendHungDisk, Job::StartOnEmptyDisk, Job::Replace] {
        let failures = failures(5, job, Signal::VotersListed);
        assert!(failures.iter().any(|why| why.contains("Progress")), "{job:?}: {failures:#?}");
    }
}
