//! `${NAME}` in a config, which lets nodes share one file.

use std::fmt::Display;
use std::str::FromStr;

use serde::de::{Deserialize, Deserializer, Error};

/// The text with each `${NAME}` replaced by that variable of the environment.
pub fn expand(text: &str) -> Result<String, String> {
    expand_by(text, |name| std::env::var(name).ok())
}

fn expand_by(text: &str, value_of: impl Fn(&str) -> Option<String>) -> Result<String, String> {
    let mut parts = text.split("${");
    let mut expanded = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let is_name = |name: &str| name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_');
        let (name, rest) = (part.split_once('}').filter(|(name, _)| is_name(name)))
            .ok_or("write a variable of the environment as ${NAME}")?;
        // An empty one could put two nodes' data in one folder.
        let value = value_of(name).filter(|value| !value.is_empty());
        expanded += &value.ok_or_else(|| format!("the variable ${{{name}}} is not set"))?;
        expanded += rest;
    }
    Ok(expanded)
}

/// Reads a setting that may name variables.
pub fn expanded<'de, D: Deserializer<'de>, T: FromStr<Err: Display>>(
    deserializer: D,
) -> Result<T, D::Error> {
    let text = expand(&String::deserialize(deserializer)?).map_err(Error::custom)?;
    text.parse().map_err(Error::custom)
}

/// The same for one that has no default.
pub fn expanded_if_given<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<String>, D::Error> {
    expanded(deserializer).map(Some)
}

#[test]
fn only_whole_variables_that_are_set_are_replaced() {
    let values = [("POD", "eu-${1}"), ("EMPTY", "")];
    let value_of = |name: &str| values.iter().find(|it| it.0 == name).map(|it| it.1.to_owned());
    let expand = |text| expand_by(text, value_of);
    assert_eq!(expand("$POD/${POD}.${POD}$").unwrap(), "$POD/eu-${1}.eu-${1}$");
    assert!(expand("${EMPTY}/data").unwrap_err().contains("${EMPTY} is not set"));
    assert!(["${POD", "${NONE}", "${}", "${a b}"].iter().all(|text| expand(text).is_err()));
}
