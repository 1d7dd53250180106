//! The guides name files that are really there.

use crate::deployment::{Deployment, succeeds};

#[test]
fn the_guide_names_the_repair_password_of_a_node_from_init() {
    let folder = Deployment::init();
    succeeds(folder.offline("init --dir plain --node eu=h1 --node us=h2 --node sa=h3", b""));
    let config: toml::Table = folder.read("plain/eu-1/onetrip.toml").parse().unwrap();
    let path = format!(" {}/repair.password ", config["data_dir"].as_str().unwrap());
    assert!(include_str!("../../../../docs/security.md").contains(&path), "{path}");
}

/// The tests build no package, so this reads its recipe.
#[test]
fn the_debian_package_has_the_files_for_moving_where_its_guide_links_to_them() {
    let recipe = include_str!("../../../../scripts/build-deb");
    assert!(recipe.contains(" docs examples |"), "{recipe}");
}
