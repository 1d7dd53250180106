//! What a handoff costs the writes that meet it.

use onetrip_commands::{Command, Executor, Moment};
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, World};

const REGIONS: usize = 5;
const FLOORS_MS: [u64; REGIONS] = [90, 100, 140, 150, 175];
const WRITE_EVERY_US: u64 = 2_000;

/// Each region writes its own players' keys for so many steps, and then waits for the answers.
/// Returns by how much each region's slowest write exceeded its floor.
fn slowest_over_floor_ms(world: &mut World, steps: usize) -> [u64; REGIONS] {
    let (began_us, mut slowest_us) = (world.env.now_us, [0; REGIONS]);
    let mut answers = 0;
    for step in 0..steps + 500 {
        for gateway in (0..REGIONS).filter(|_| step < steps) {
            let ticket = step * REGIONS + gateway;
            let key = format!("{{player{}}}", ticket % (250 * REGIONS));
            let moment = Moment { now_ms: world.gateway_clock_ms(gateway), seed: 0 };
            let command = Command::parse(&["SET", &key, "v"], moment).unwrap();
            world.submit(gateway, ticket as u64, command, ticket);
        }
        let until_us = world.env.now_us + WRITE_EVERY_US;
        while world.env.now_us < until_us {
            world.run_until(until_us);
            for notice in std::mem::take(&mut world.env.notices) {
                let Notice::Answered(ticket, result) = notice else { continue };
                answers += usize::from(result.is_ok());
                let sent_us = began_us + (ticket / REGIONS) as u64 * WRITE_EVERY_US;
                let slowest_us = &mut slowest_us[ticket % REGIONS];
                *slowest_us = (world.env.now_us - sent_us).max(*slowest_us);
            }
        }
    }
    assert_eq!(answers, steps * REGIONS);
    std::array::from_fn(|region| slowest_us[region] / 1000 - FLOORS_MS[region])
}

#[test]
fn requests_follow_the_handoff_entry_without_waiting_for_the_transferee_s_answer() {
    let (setup, mut executor) = (Setup::calm(REGIONS), Executor::default());
    let world = &mut World::new(&setup, Dice::new(0), &mut executor, false);
    world.run_until(8_000_000);
    // This gives every player a home.
    slowest_over_floor_ms(world, 250);
    assert!(slowest_over_floor_ms(world, 250).iter().all(|&ms| ms <= 2));
    world.machines.iter_mut().for_each(|it| it.cordoned = vec![0]);
    let slowest_ms = slowest_over_floor_ms(world, 1000);
    assert_eq!(world.leader(0).unwrap().0, 1);
    // They make the detour through the old leader, and then take the ordered path.
    assert!(slowest_ms.iter().all(|&ms| ms <= 75), "{slowest_ms:?}");
}
