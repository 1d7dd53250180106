//! Compares the current pins with those of the releases. Other tests keep the current ones true.

use std::collections::BTreeSet;
use std::path::Path;

use onetrip_pins::{
    Lines, covered_by, current, difference, files, is_stored, previous_release, read, releases,
    words,
};

/// Sources whose types are written only as JSON or TOML, or only by tests.
const NOT_PINNED: [&str; 14] = [
    "lab/",
    "model/",
    "sim/",
    "client/",
    "dial/src/secret.rs",
    "gateway/src/users.rs",
    "protocol/src/raise.rs",
    "protocol/src/settings.rs",
    "protocol/src/version.rs",
    "server/src/admin/",
    "server/src/cli/",
    "server/src/config/",
    "server/src/places.rs",
    "transport/src/security/",
];

/// Calls `compare` with each release's folder, and each group's name, old lines and current lines.
fn for_each_group(mut compare: impl FnMut(&Path, &str, &Lines, &Lines)) {
    assert!(!releases().is_empty());
    for (_, release) in releases() {
        let groups = files(&release).into_iter().chain(files(&current())).map(|(name, _)| name);
        for group in groups.collect::<BTreeSet<_>>() {
            compare(&release, &group, &read(&release.join(&group)), &read(&current().join(&group)));
        }
    }
}

/// `None` for a release from before there was such a format.
fn number(folder: &Path, version: &str) -> Option<u32> {
    let (lines, start) = (read(&folder.join("versions.txt")), format!("version {version} "));
    lines.iter().find_map(|line| line.strip_prefix(&start)?.parse().ok())
}

#[test]
fn a_released_form_changes_only_with_its_versions() {
    for_each_group(|release, group, old, new| {
        for version in covered_by(old).chain(covered_by(new)).filter(|_| old != new) {
            assert!(
                number(&current(), version) > number(release, version),
                "{group} is not as in {}, so raise the {version} version and run scripts/pins.\n{}",
                release.display(),
                difference(old, new)
            );
        }
    });
}

/// Until the active version is raised, nodes send and store exactly what that release does.
#[test]
fn the_previous_releases_forms_are_only_added_to() {
    for (group, file) in files(&previous_release()) {
        let (old, new) = (read(&file), read(&current().join(&group)));
        assert!(
            old.is_subset(&new) || group == "versions.txt",
            "{group} has changed a form that the previous release must still read. Leave that as \
             it was, and add a variant or a root for the new form.\n{}",
            difference(&old, &new)
        );
    }
}

/// Bytes that still decode may have come to mean something else.
#[test]
fn stored_variants_keep_their_numbers_and_stored_fields_their_order() {
    for_each_group(|_, group, old, new| {
        if !is_stored(old) {
            return;
        }
        assert!(!new.is_empty(), "nothing reads what {group} pinned");
        for old in old.difference(new) {
            for new in new {
                assert!(!has_moved(old, new), "in {group}, stored as\n{old}\nbut read as\n{new}");
            }
        }
    });
}

fn has_moved(old: &str, new: &str) -> bool {
    let (old, new) = (words(old), words(new));
    let common_fields = |of: &[&str], with: &[&str]| -> Vec<String> {
        let fields = of.iter().filter(|word| word.ends_with(':') && with.contains(word));
        fields.map(|&field| field.into()).collect()
    };
    let is_reordered = || common_fields(&old, &new) != common_fields(&new, &old);
    match old[0] {
        "type" => old[..2] == new[..2] && is_reordered(),
        "variant" => {
            old[..2] == new[..2] && old[3] == new[3] && (old[2] != new[2] || is_reordered())
        }
        _ => false,
    }
}

#[test]
fn every_type_that_can_be_serialized_is_pinned() {
    let lines: Lines = files(&current()).iter().flat_map(|(_, file)| read(file)).collect();
    let pinned: BTreeSet<&str> = lines.iter().map(|line| words(line)[1]).collect();
    let crates = current().ancestors().nth(2).unwrap().to_owned();
    let mut paths: Vec<_> = files(&crates).into_iter().map(|(_, path)| path.join("src")).collect();
    let (mut found, mut missing) = (0, Vec::new());
    while let Some(path) = paths.pop() {
        let name = path.strip_prefix(&crates).unwrap().to_str().unwrap();
        if path.is_dir() {
            paths.extend(files(&path).into_iter().map(|(_, path)| path));
        } else if name.ends_with(".rs") && !NOT_PINNED.iter().any(|start| name.starts_with(start)) {
            for name in serializable(&std::fs::read_to_string(&path).unwrap()) {
                found += 1;
                missing.extend((!pinned.contains(name)).then(|| name.to_owned()));
            }
        }
    }
    assert!(found > 100, "the sources were not found");
    assert!(missing.is_empty(), "add {missing:?} to a `pins_` test, or their files to NOT_PINNED");
}

fn serializable(source: &str) -> impl Iterator<Item = &str> {
    let before_tests = source.split("#[cfg(test)]\nmod tests {").next().unwrap_or_default();
    before_tests.split("#[derive(").skip(1).filter_map(|rest| {
        let (_, item) = rest.split_once(")]").filter(|(traits, _)| traits.contains("Serialize"))?;
        let words = item.split(|it: char| !it.is_alphanumeric());
        words.skip_while(|word| !["struct", "enum"].contains(word)).nth(1)
    })
}
