//! The libraries of FUNCTION and FCALL.
//!
//! All libraries are the value of one hidden key. Shards know nothing else of them: a gateway turns
//! FCALL into the EVAL of a script that registers the library's functions and then calls one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::command::script_key;
use crate::{Command, Op, Reply, limits, shebang};

/// What all libraries may take together. Each gateway that calls a function fetches them often.
const ALL_BYTES: usize = 512 << 10;
const KEY_NAME: &[u8] = b"functions";

/// The start of every call's script. It is one line, and ends on the library's first.
pub(crate) const BEFORE: &str = "local registered = {} local redis = setmetatable({register_function = \
    function(name, callback) local it = type(name) == 'table' and name or {function_name = name, \
    callback = callback} if type(it.function_name) ~= 'string' or type(it.callback) ~= 'function' \
    then error('redis.register_function needs a name and a function', 2) end if \
    registered[it.function_name] then error('Function already exists in the library', 2) end \
    registered[it.function_name] = it end}, {__index = redis}) local function library(registered) ";
const THEN_LIST: &str = "\nend library() local all = {} for name, it in pairs(registered) do \
    all[#all + 1] = {name, it.description or false, it.flags or {}} end return all";
const THEN_CALL: &str =
    "\nend library() return registered[table.remove(ARGV)].callback(KEYS, ARGV)";

/// By name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Libraries(pub BTreeMap<String, Library>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Library {
    pub source: Bytes,
    pub functions: Vec<Function>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Function {
    pub name: String,
    pub description: Option<Bytes>,
    pub flags: Vec<String>,
}

fn checked_name(kind: &str, name: &[u8]) -> Result<String, Reply> {
    match !name.is_empty() && name.iter().all(|byte| byte.is_ascii_alphanumeric() || *byte == b'_')
    {
        true => Ok(String::from_utf8_lossy(name).into()),
        false => Err(Reply::error(format!(
            "ERR {kind} names can only contain letters, numbers, or underscores(_) and must be at \
             least one character long"
        ))),
    }
}

fn script(source: &[u8], then: &str) -> Bytes {
    [BEFORE.as_bytes(), &shebang::as_lua(source), then.as_bytes()].concat().into()
}

impl Library {
    /// Its name, and a read whose reply is for [`Library::new`].
    pub fn inspect(source: &[u8]) -> Result<(String, Command), Reply> {
        let name = shebang::option(source, "name")?;
        let name = name.ok_or_else(|| Reply::error("ERR Missing library metadata"))?;
        let command = Command::parse(
            &[&b"EVAL_RO"[..], &script(source, THEN_LIST), b"0"],
            Default::default(),
        );
        Ok((checked_name("Library", name.as_bytes())?, command?))
    }

    pub fn new(source: &[u8], listed: Reply) -> Result<Library, Reply> {
        let Reply::Array(listed) = listed else { return Err(listed) };
        if listed.is_empty() {
            return Err(Reply::error("ERR No functions registered"));
        }
        let functions: Vec<_> = listed.iter().map(Function::parse).collect::<Result<_, _>>()?;
        let mut names = BTreeSet::new();
        if let Some(twin) = functions.iter().find(|it| !names.insert(it.name.to_lowercase())) {
            return Err(twin.already_exists());
        }
        Ok(Library { source: Bytes::copy_from_slice(source), functions })
    }
}

impl Function {
    fn already_exists(&self) -> Reply {
        Reply::error(format!("ERR Function {} already exists", self.name))
    }

    fn parse(listed: &Reply) -> Result<Function, Reply> {
        let bad_flag = || Reply::error("ERR unknown flag given");
        let Reply::Array(parts) = listed else { return Err(bad_flag()) };
        let [Reply::Bulk(name), description, Reply::Array(flags)] = &parts[..] else {
            return Err(bad_flag());
        };
        let known = |flag: &Reply| {
            shebang::FLAGS.into_iter().find(|it| Reply::bulk(it) == *flag).map(String::from)
        };
        Ok(Function {
            name: checked_name("Function", name)?,
            description: if let Reply::Bulk(text) = description {
                Some(text.clone())
            } else {
                None
            },
            flags: flags.iter().map(known).collect::<Option<_>>().ok_or_else(bad_flag)?,
        })
    }
}

impl Libraries {
    /// A read whose reply is for [`Libraries::from_reply`].
    pub fn fetch() -> Command {
        Command::fetch(script_key(KEY_NAME))
    }

    pub fn from_reply(reply: Reply) -> Result<Libraries, Reply> {
        match reply {
            Reply::Nil => Ok(Libraries::default()),
            Reply::Bulk(stored) => {
                postcard::from_bytes(&stored).map_err(|_| crate::program::malformed())
            }
            error => Err(error),
        }
    }

    /// Stores these, unless the stored ones are no longer those that were `fetched`. It answers OK
    /// if it did.
    pub fn store(&self, fetched: &Reply) -> Result<Command, Reply> {
        let stored = postcard::to_stdvec(self).expect("writing to memory cannot fail");
        let expected = if let Reply::Bulk(earlier) = fetched { Some(&earlier[..]) } else { None };
        // A restore may have left too many, and it must be possible to delete them one by one.
        if expected.is_none_or(|earlier| stored.len() > earlier.len()) {
            limits::check("the size in bytes of all libraries", stored.len(), ALL_BYTES)?;
        }
        Ok(Command::swap(script_key(KEY_NAME), expected, &stored))
    }

    pub(crate) fn are_in(key: &crate::Key) -> bool {
        key.name() == KEY_NAME && *key == script_key(KEY_NAME)
    }

    /// A backup's libraries, and those of the cluster's that share no name of a library or a
    /// function with them. All are as they are stored. `None` if they are malformed.
    pub(crate) fn restore_over(restored: &[u8], kept: &[u8]) -> Option<Bytes> {
        let mut all: Libraries = postcard::from_bytes(restored).ok()?;
        for (name, library) in postcard::from_bytes::<Libraries>(kept).ok()?.0 {
            if !all.0.contains_key(&name) {
                _ = all.add(&name, library, false);
            }
        }
        postcard::to_stdvec(&all).ok().map(Bytes::from)
    }

    pub fn add(&mut self, name: &str, library: Library, may_replace: bool) -> Result<(), Reply> {
        if self.0.remove(name).is_some() && !may_replace {
            return Err(Reply::error(format!("ERR Library '{name}' already exists")));
        }
        if let Some(taken) =
            library.functions.iter().find(|it| self.find(it.name.as_bytes()).is_some())
        {
            return Err(taken.already_exists());
        }
        self.0.insert(name.into(), library);
        Ok(())
    }

    /// A library that release 0.4.0 has stored may have names that differ only in case.
    fn find(&self, name: &[u8]) -> Option<(&Library, &Function)> {
        let all = self
            .0
            .values()
            .flat_map(|library| library.functions.iter().map(move |it| (library, it)));
        all.filter(|(_, function)| function.name.as_bytes().eq_ignore_ascii_case(name))
            .min_by_key(|(_, function)| function.name.as_bytes() != name)
    }

    pub fn has_function(&self, name: &[u8]) -> bool {
        self.find(name).is_some()
    }

    /// What to run for FCALL, or FCALL_RO, with these [checked](check_key_count) arguments.
    /// The op keeps `in_use` alive.
    pub fn call(
        &self,
        args: &[Bytes],
        is_read_only: bool,
        in_use: Arc<Duration>,
    ) -> Result<Op, Reply> {
        let (library, function) =
            self.find(&args[0]).ok_or_else(|| Reply::error("ERR Function not found"))?;
        let writes = !function.flags.iter().any(|flag| flag == shebang::FLAGS[0]);
        if writes && is_read_only {
            return Err(shebang::write_flag_in_read());
        }
        let mut op =
            eval(script(&library.source, THEN_CALL), writes, args, function.name.clone().into())?;
        op.1.libraries = Some(in_use);
        Ok(op)
    }
}

/// Keeps a call from taking its function's name, which is put last, for a key.
pub fn check_key_count(args: &[Bytes]) -> Result<(), Reply> {
    let keys = crate::parse_integer(&args[1]).and_then(|count| usize::try_from(count).ok());
    match keys > Some(args.len() - 2) {
        true => Err(Reply::error("ERR Number of keys can't be greater than number of args")),
        false => Ok(()),
    }
}

/// Holds the place and the keys of a call that [`Libraries::call`] has refused, and answers with
/// that `error`. A ONCE token does not tell it from the call.
pub fn failing_call(args: &[Bytes], writes: bool, error: &str) -> Result<Op, Reply> {
    let then = format!("end return redis.error_reply({error:?})");
    eval(script(b"", &then), writes, args, args[0].clone())
}

/// If these are the arguments of a call's EVAL, words the error that it raised as Redis does.
pub(crate) fn error_of_call(args: &[&[u8]], error: &Reply) -> Option<Reply> {
    let ([source, .., name], Reply::Error(text)) = (args, error) else { return None };
    let (text, line) = text.rsplit_once(", on @user_script:")?;
    let (text, _hash) = text.rsplit_once(" script: ")?;
    source.starts_with(BEFORE.as_bytes()).then(|| {
        let text = text.replacen("user_script:", "user_function:", 1);
        let name = String::from_utf8_lossy(name);
        Reply::error(format!("{text} script: {name}, on @user_function:{line}"))
    })
}

fn eval(script: Bytes, writes: bool, args: &[Bytes], name: Bytes) -> Result<Op, Reply> {
    let start = [if writes { "EVAL" } else { "EVAL_RO" }.into(), script];
    let mut op = Op::parse([&start, &args[1..], &[name]].concat())?;
    if !op.is_script() {
        // Its number of keys is malformed, and its hash would cover the library.
        op.1.sent_as = Some(Box::new(Op::constant(args, Reply::Nil)));
    }
    Ok(op)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_differ_only_in_case_are_refused_or_else_told_apart() {
        let names = ["grant", "GRANT"];
        let listed = names
            .map(|name| Reply::Array(vec![Reply::bulk(name), Reply::Nil, Reply::Array(vec![])]));
        assert!(Library::new(b"", Reply::Array(listed.to_vec())).is_err());

        let functions = listed.iter().map(|it| Function::parse(it).unwrap()).collect();
        let stored =
            Libraries([("old".into(), Library { source: Bytes::new(), functions })].into());
        for name in names {
            assert_eq!(stored.find(name.as_bytes()).unwrap().1.name, name);
        }
    }
}
