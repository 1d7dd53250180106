//! Shows that the checks can fail: each safety rule is broken in turn, and some promise must give
//! way.

use indicatif::ProgressBar;
use onetrip_protocol::sabotage::{Break, broken};
use parking_lot::Mutex;

use crate::campaign::{Campaign, Findings};
use crate::check::{Promise, Violation};
use crate::scenario;
use crate::schedule::Options;

/// Switches the named break on for this thread. Says why not, if it cannot.
pub fn switch_on(name: Option<String>) -> bool {
    name.is_none_or(|name| named(&name).is_some_and(|rule| is_possible(rule) && set(Some(rule))))
}

/// Prints a line for each break. True if all were caught.
pub fn hunt(
    names: &[String],
    seeds: u64,
    options: Options,
    with_scenarios: bool,
    threads: usize,
) -> bool {
    let rules: Option<Vec<_>> = names.iter().map(|name| named(name)).collect();
    let Some(rules) = rules.map(|rules| if rules.is_empty() { Break::ALL.to_vec() } else { rules })
    else {
        return false;
    };
    if !is_possible(rules[0]) {
        return false;
    }
    let mut missed = 0;
    let by_scenarios =
        if with_scenarios { by_scenarios(&rules, threads) } else { vec![None; rules.len()] };
    println!("{:<26}{:<32}in a scenario", "break", "in a random schedule");
    for (&rule, by_scenario) in rules.iter().zip(by_scenarios) {
        let catches = [by_schedule(rule, seeds, options, threads), by_scenario];
        missed += usize::from(catches == [None, None]);
        let [schedule, scenario] = catches.map(|catch| catch.unwrap_or("-".into()));
        println!("{:<26}{schedule:<32}{scenario}", format!("{rule:?}"));
    }
    println!("{} of {} breaks were caught", rules.len() - missed, rules.len());
    missed == 0
}

/// A failed assertion or a hang would not show that the checks of the clients' record bite.
fn is_wrong_answer(violation: &Violation) -> bool {
    !matches!(
        violation.promise,
        Promise::NoPanic | Promise::Settles | Promise::Progress | Promise::SoundDisksStay
    )
}

fn by_schedule(rule: Break, seeds: u64, options: Options, threads: usize) -> Option<String> {
    let is_of_waiters = matches!(
        rule,
        Break::RepeatLosesItsPlace
            | Break::FoldedAreOwedNothing
            | Break::NewLeaderOvertakes
            | Break::HeldWriteGoesAhead
    );
    let options = Options { pops: options.pops || is_of_waiters, ..options };
    let campaign = Campaign {
        seeds: 0..seeds,
        options,
        threads,
        prepare: &|| _ = set(Some(rule)),
        is_enough: &|findings: &Findings| findings.failures.values().any(is_wrong_answer),
        progress: ProgressBar::new(seeds),
    };
    let (seed, violation) =
        campaign.run().failures.into_iter().find(|(_, violation)| is_wrong_answer(violation))?;
    Some(format!("{:?}, seed {seed}", violation.promise))
}

/// [`by_scenario`] for each rule. A break holds for one thread, so they can be tried side by side.
fn by_scenarios(rules: &[Break], threads: usize) -> Vec<Option<String>> {
    let mut catches = vec![None; rules.len()];
    let waiting = Mutex::new(rules.iter().zip(&mut catches));
    let work = || {
        for (&rule, catch) in std::iter::from_fn(|| waiting.lock().next()) {
            *catch = by_scenario(rule);
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    catches
}

fn by_scenario(rule: Break) -> Option<String> {
    set(Some(rule));
    let catch = scenario::files().into_iter().find_map(|file| {
        let script = std::fs::read_to_string(&file).expect("a scenario can be read");
        let violation = scenario::perform(&script, false).verdict.err().filter(is_wrong_answer)?;
        Some(format!("{:?}, {}", violation.promise, file.file_stem()?.display()))
    });
    set(None);
    catch
}

fn named(name: &str) -> Option<Break> {
    let rule = Break::ALL.iter().copied().find(|rule| format!("{rule:?}") == name);
    if rule.is_none() {
        eprintln!("there is no break named {name}; these exist: {:?}", Break::ALL);
    }
    rule
}

fn is_possible(rule: Break) -> bool {
    let is_possible = set(Some(rule)) && broken(rule);
    set(None);
    if !is_possible {
        eprintln!(
            "no rule can be broken in a release build; build the simulator with `--profile sim`"
        );
    }
    is_possible
}

/// False in a build that has no switch.
fn set(_rule: Option<Break>) -> bool {
    #[cfg(debug_assertions)]
    onetrip_protocol::sabotage::set(_rule);
    cfg!(debug_assertions)
}
