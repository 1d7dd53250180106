//! What a node says that it waits for.

use onetrip_commands::Executor;
use onetrip_protocol::node::Node;
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Host, World};

#[test]
fn a_wait_for_clocks_that_disagree_is_not_put_down_to_disks() {
    let (setup, mut executor) = (Setup::calm(3), Executor::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    world.run_until(5_000_000);
    world.crash(2);
    world.hang_up(2);
    world.run_until(9_000_000);
    world.crash(0);
    world.crash(1);
    world.set_wall_error(Host::Node(1), 5_000);
    world.start(0);
    world.start(1);
    world.run_until(19_000_000);
    let mut why = None;
    world.machines[0].drive_node(&mut world.env, |node, now_us, _| why = node.waiting_for(now_us));
    let why = why.unwrap();
    assert!(why.contains("n1 by +5.0 s") && !why.contains("trust-disks"), "{why}");
    assert!(Node::outlasts_trust(&why));
}
