//! The first line of a script or a library, such as `#!lua flags=no-writes`.

use std::borrow::Cow;

use crate::Reply;

/// Only the first means anything here.
pub const FLAGS: [&str; 5] =
    ["no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"];

/// The source with that line made a comment, so that errors keep their line numbers.
pub fn as_lua(source: &[u8]) -> Cow<'_, [u8]> {
    source.strip_prefix(b"#!").map_or(source.into(), |rest| [b"-- ", rest].concat().into())
}

/// The value of the line's one option, which is empty if it is not given. `None` if the source has
/// no such line.
fn option(source: &[u8], is_known: fn(&str) -> bool) -> Result<Option<&str>, Reply> {
    let Some(rest) = source.strip_prefix(b"#!") else { return Ok(None) };
    let line = memchr::memchr(b'\n', rest).and_then(|end| str::from_utf8(&rest[..end]).ok());
    let line = line.filter(|line| line.len() <= 1024);
    let mut words =
        line.ok_or_else(|| Reply::error("ERR Invalid script shebang"))?.split_whitespace();
    match words.next().unwrap_or_default() {
        engine if engine.eq_ignore_ascii_case("lua") => {}
        other => {
            return Err(Reply::error(format!(
                "ERR Unexpected engine in script shebang: #!{other}"
            )));
        }
    }
    words.try_fold(Some(""), |_, word| match word.split_once('=') {
        Some((given, value)) if is_known(given) => Ok(Some(value)),
        _ => Err(Reply::error(format!("ERR Unknown lua shebang option: {word}"))),
    })
}

/// A library's name, which may be quoted. `None` if it has no such line.
pub fn name(source: &[u8]) -> Result<Option<&str>, Reply> {
    let name = option(source, |given| given.eq_ignore_ascii_case("name"))?;
    Ok(name.map(|name| {
        let within = |quote| name.strip_prefix(quote)?.strip_suffix(quote);
        within('"').or_else(|| within('\'')).unwrap_or(name)
    }))
}

/// Whether a script's flags let it write. `None` if it has no such line.
pub fn may_write(source: &[u8]) -> Result<Option<bool>, Reply> {
    let Some(flags) = option(source, |given| given == "flags")? else { return Ok(None) };
    match flags.split_terminator(',').find(|flag| !FLAGS.contains(flag)) {
        Some(flag) => Err(Reply::error(format!("ERR Unexpected flag in script shebang: {flag}"))),
        None => Ok(Some(!flags.split(',').any(|flag| flag == FLAGS[0]))),
    }
}

pub fn write_flag_in_read() -> Reply {
    Reply::error("ERR Can not execute a script with write flag using *_ro command.")
}
