//! Runs that are written by hand. Each file in `scenarios/` tells one story; its README has the
//! language.
//!
//! Commands go above `---` and what they brought about below it. Whatever a story prints, it ends
//! as a random schedule does, with every promise checked.

mod calls;
mod revoking;
mod stage;
mod waiters;
mod words;

use std::path::{Path, PathBuf};

use onetrip_commands::Executor;

use self::stage::Stage;
use self::words::Words;
use crate::check::Violation;
use crate::dice::Dice;
use crate::panics;
use crate::world::World;

pub struct Performance {
    /// The script, with what really happened below each `---`.
    pub text: String,
    pub verdict: Result<(), Violation>,
    pub trace: Option<String>,
}

pub fn files() -> Vec<PathBuf> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("scenarios");
    let entries =
        std::fs::read_dir(folder).expect("the scenarios are beside the simulator's source");
    let mut files: Vec<_> =
        entries.map(|entry| entry.expect("the folder can be listed").path()).collect();
    files.retain(|file| file.extension().is_some_and(|extension| extension == "txt"));
    files.sort();
    files
}

pub fn perform(script: &str, traced: bool) -> Performance {
    let first = script.lines().find(|line| is_command(line)).expect("a scenario has commands");
    let setup = stage::read_setup(Words::new(first));
    let mut executor = Executor::default();
    let mut stage = Stage::new(World::new(&setup, Dice::new(0), &mut executor, traced));
    let mut text = String::new();
    let verdict = panics::catch(traced, || {
        let (mut lines, mut obeyed) = (script.lines(), Vec::new());
        while let Some(line) = lines.next() {
            text += line;
            text += "\n";
            if line == "---" {
                text += &std::mem::take(&mut stage.output);
                // What was printed last time runs up to the next empty line.
                text += lines.find(|line| line.is_empty()).map_or("", |_| "\n");
            } else if is_command(line) {
                obeyed.push(line);
                obey_last(&mut stage, &obeyed)?;
            }
        }
        assert!(stage.has_ended, "a scenario's last command is `end`");
        Ok(())
    });
    text += &stage.output;
    Performance { text, verdict, trace: stage.world.finish().1 }
}

/// A `revert` takes its machine from a second performance, which ends at the snapshot.
fn obey_last(stage: &mut Stage, commands: &[&str]) -> Result<(), Violation> {
    let line = commands.last().expect("there is a command to obey");
    let Some(node) = line.strip_prefix("revert ") else { return stage.obey(Words::new(line)) };
    let (node, clocks_too) =
        node.strip_suffix(" with-clocks").map_or((node, false), |it| (it, true));
    let taken = commands.iter().rposition(|it| it.strip_prefix("snapshot ") == Some(node));
    let mut executor = Executor::default();
    let mut past =
        Stage::new(World::new(stage.world.env.setup, Dice::new(0), &mut executor, false));
    for count in 1..=taken.expect("a snapshot comes before its revert") {
        obey_last(&mut past, &commands[..count])?;
    }
    stage.world.revert(Words::new(line).node(node), past.world, clocks_too);
    Ok(())
}

fn is_command(line: &str) -> bool {
    !line.is_empty() && !line.starts_with('#')
}
