//! What the nodes say of their commands, in reply to COMMAND.

use bytes::Bytes;
use foldhash::HashMap;
use onetrip_resp::Value;

use crate::scripts::QuietScripts;

/// Longer than any command's name.
const NAME_BYTES: usize = 32;

/// The commands that the cluster has. It is empty until a node has been asked.
#[derive(Clone, Default)]
pub struct Table {
    rows: HashMap<Vec<u8>, Row>,
    pub(crate) scripts: QuietScripts,
}

#[derive(Clone)]
pub(crate) struct Row {
    /// The number of words, or if negative the least.
    arity: i64,
    pub writes: bool,
    pub is_script: bool,
    pub may_block: bool,
    /// It is about the connection or the server, and not about data.
    pub is_gateways: bool,
    /// `None` if the node does not say where all its keys are.
    keys: Option<Vec<(Begin, Find)>>,
}

#[derive(Clone)]
enum Begin {
    At(i64),
    /// Behind this word, which is looked for from that position on.
    Behind(Vec<u8>, i64),
}

#[derive(Clone)]
enum Find {
    /// A negative `last` counts from the end. With a `limit`, only that part of the rest is keys.
    Range { last: i64, step: i64, limit: i64 },
    /// A word says how many there are.
    Counted { count_at: i64, first: i64, step: i64 },
}

/// A name in lower case, or nothing if it is too long for a command's.
pub(crate) fn lower_case<'a>(name: &[u8], buffer: &'a mut [u8; NAME_BYTES]) -> &'a [u8] {
    let Some(lower) = buffer.get_mut(..name.len()) else { return &[] };
    lower.copy_from_slice(name);
    lower.make_ascii_lowercase();
    lower
}

impl Table {
    /// Adds what one node says. During an upgrade, only some nodes have the new commands.
    pub(crate) fn learn(&mut self, reply: &Value) {
        self.rows.extend(reply.items().unwrap_or_default().iter().filter_map(Row::read));
    }

    pub(crate) fn row(&self, lower_case_name: &[u8]) -> Option<&Row> {
        self.rows.get(lower_case_name)
    }

    /// Whether no node has been asked yet.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Whether this is a command about the connection or the server.
    pub fn is_gateways(&self, name: &[u8]) -> bool {
        self.row(lower_case(name, &mut Default::default())).is_some_and(|row| row.is_gateways)
    }

    /// The error for a command that the nodes lack, or that has the wrong number of words.
    pub fn refusal_of(&self, words: &[Bytes]) -> Option<String> {
        let name = || String::from_utf8_lossy(&words[0][..words[0].len().min(128)]);
        let count = words.len() as i64;
        match self.row(lower_case(&words[0], &mut Default::default())) {
            None if self.is_empty() => None,
            None => Some(format!("ERR unknown command '{}'", name().replace(['\r', '\n'], " "))),
            Some(row) if count == row.arity || row.arity < 0 && count >= -row.arity => None,
            Some(_) => {
                let name = name().to_lowercase();
                Some(format!("ERR wrong number of arguments for '{name}' command"))
            }
        }
    }
}

/// In a map, which RESP2 gives as a flat array.
fn field<'a>(map: &'a Value, name: &str) -> Option<&'a Value> {
    let pairs = map.items()?.as_chunks().0;
    pairs.iter().find(|[key, _]| key.bytes() == Some(name.as_bytes())).map(|[_, value]| value)
}

fn read_specification(specification: &Value) -> Option<(Begin, Find)> {
    let part = |name| {
        let part = field(specification, name)?;
        Some((field(part, "type")?.bytes()?, field(part, "spec")?))
    };
    let number = |map, name| field(map, name)?.int();
    let begin = match part("begin_search")? {
        (b"index", it) => Begin::At(number(it, "index")?),
        (b"keyword", it) => {
            let from = number(it, "startfrom").filter(|&from| from > 0)?;
            Begin::Behind(field(it, "keyword")?.bytes()?.into(), from)
        }
        _ => return None,
    };
    let (kind, it) = part("find_keys")?;
    let step = number(it, "keystep")?;
    let find = match kind {
        b"range" => Find::Range { last: number(it, "lastkey")?, step, limit: number(it, "limit")? },
        b"keynum" => Find::Counted {
            count_at: number(it, "keynumidx")?,
            first: number(it, "firstkey")?,
            step,
        },
        _ => return None,
    };
    Some((begin, find))
}

impl Row {
    fn read(row: &Value) -> Option<(Vec<u8>, Row)> {
        let [name, arity, flags, first, last, step, _, _, specifications, ..] = row.items()? else {
            return None;
        };
        let (flags, specifications) = (flags.items()?, specifications.items()?);
        let has = |flag: &str| flags.iter().any(|it| it.bytes() == Some(flag.as_bytes()));
        let (first, last, step) = (first.int()?, last.int()?, step.int()?);
        let keys = match (has("movablekeys"), first) {
            (true, _) if specifications.is_empty() => None,
            (true, _) => specifications.iter().map(read_specification).collect(),
            (false, 0) => Some(Vec::new()),
            (false, _) => {
                let last = if last < 0 { last } else { last - first };
                Some(vec![(Begin::At(first), Find::Range { last, step, limit: 0 })])
            }
        };
        let is_script = has("noscript") && has("movablekeys") && !has("write");
        let row = Row {
            arity: arity.int()?,
            writes: has("write") || is_script && !has("readonly"),
            is_script,
            may_block: has("blocking"),
            is_gateways: has("noscript") && !is_script,
            keys,
        };
        Some((name.bytes()?.into(), row))
    }

    /// `None` if it may have further keys.
    pub fn visit_keys(&self, words: &[Bytes], mut visit: impl FnMut(&[u8])) -> Option<()> {
        let end = words.len() as i64;
        let word = |at: i64| words.get(usize::try_from(at).ok()?);
        for (begin, find) in self.keys.as_ref()? {
            let begin = match begin {
                Begin::At(at) => *at,
                Begin::Behind(keyword, from) => {
                    let is_it = |at: &i64| words[*at as usize].eq_ignore_ascii_case(keyword);
                    (*from..end).find(is_it)? + 1
                }
            };
            let (first, last, step) = match *find {
                Find::Range { last: last @ 0.., step, .. } => (begin, begin + last, step),
                Find::Range { step, limit: limit @ 2.., .. } => {
                    (begin, begin + (end - begin) / limit - 1, step)
                }
                Find::Range { last, step, .. } => (begin, end + last, step),
                Find::Counted { count_at, first, step } => {
                    let count: u32 = str::from_utf8(word(begin + count_at)?).ok()?.parse().ok()?;
                    (begin + first, begin + first + (i64::from(count) - 1) * step, step)
                }
            };
            for at in (first..=last).step_by(step.max(1) as usize) {
                visit(word(at)?);
            }
        }
        Some(())
    }
}
