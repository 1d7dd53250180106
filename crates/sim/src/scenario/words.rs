//! One line of a scenario. A mistake in it is the author's, and panics with the line.

use onetrip_protocol::ids::NodeId;

use crate::world::{Host, Hosts, Kind};

pub struct Words<'a> {
    pub line: &'a str,
    rest: std::str::SplitWhitespace<'a>,
}

impl<'a> Iterator for Words<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        self.rest.next()
    }
}

impl<'a> Words<'a> {
    pub fn new(line: &'a str) -> Words<'a> {
        Words { line, rest: line.split_whitespace() }
    }

    pub fn reject(&self, word: &str) -> ! {
        panic!(
            "cannot make sense of `{word}` in `{}`; scenarios/README.md has the language",
            self.line
        )
    }

    pub fn word(&mut self) -> &'a str {
        self.next().unwrap_or_else(|| self.reject("the end"))
    }

    pub fn number(&self, digits: &str) -> u64 {
        digits.parse().unwrap_or_else(|_| self.reject(digits))
    }

    pub fn duration_us(&self, word: &str) -> u64 {
        match word.strip_suffix("ms") {
            Some(ms) => self.number(ms) * 1_000,
            None => self.number(word.trim_end_matches('s')) * 1_000_000,
        }
    }

    pub fn host(&self, word: &str) -> Host {
        match word.split_at_checked(1) {
            Some(("n", number)) => Host::Node(self.number(number) as NodeId),
            Some(("c", number)) => Host::Gateway(self.number(number) as usize),
            _ => self.reject(word),
        }
    }

    pub fn hosts(&self, list: &str) -> Hosts {
        list.split(',').map(|word| self.host(word)).collect()
    }

    pub fn node(&self, word: &str) -> NodeId {
        match self.host(word) {
            Host::Node(node) => node,
            Host::Gateway(_) => self.reject(word),
        }
    }

    /// Empty for `all`.
    pub fn kinds(&mut self) -> Vec<Kind> {
        let names = self.word().split(',').filter(|&name| name != "all");
        let kind = |name| {
            Kind::ALL
                .iter()
                .find(|kind| format!("{kind:?}") == name)
                .unwrap_or_else(|| self.reject(name))
        };
        names.map(kind).copied().collect()
    }

    /// The next word, which is `NAME=VALUE`.
    pub fn option(&mut self) -> Option<(&'a str, &'a str)> {
        self.next().map(|word| word.split_once('=').unwrap_or_else(|| self.reject(word)))
    }
}
