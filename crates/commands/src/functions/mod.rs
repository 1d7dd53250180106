//! The libraries of FUNCTION and FCALL.
//!
//! Every shard has all the libraries, and a call carries only its function's name. It runs as a
//! script that registers the library's functions and then calls one.
//!
//! Invariant: the libraries change only while every shard is
//! [locked](crate::transaction::ShardLock), and no call runs in a locked shard. So all calls before
//! a change run the old code, all after it run the new, and a replay finds the code of its first
//! run.

mod calling;
mod edition;
pub mod pasted;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[cfg(test)]
pub(crate) use self::calling::Callable;
pub use self::calling::is_looked_up_by;
pub(crate) use self::calling::{Callables, Functions, is_key, keys_called_by};
pub(crate) use self::edition::run;
pub use self::edition::{Current, EDITION_CELL, Edition, Replacement};
use crate::op::Form;
use crate::{Command, Op, Release, Reply, is_option, limits, shebang};

/// What all libraries may take together. Each shard stores them, and a change sends them to all.
const ALL_BYTES: usize = 512 << 10;

/// The start of every call's script. It is one line, and ends on the library's first.
pub(crate) const BEFORE: &str = "local registered = {} local redis = setmetatable({register_function = \
    function(name, callback) local it = type(name) == 'table' and name or {function_name = name, \
    callback = callback} if type(it.function_name) ~= 'string' or type(it.callback) ~= 'function' \
    then error('redis.register_function needs a name and a function', 2) end if \
    registered[it.function_name] then error('Function already exists in the library', 2) end \
    registered[it.function_name] = it end}, {__index = redis}) local function library(registered) ";
/// Only a load runs this, so it has the checks that calls are spared.
const THEN_LIST: &str = "\nend redis.call = function() error('a library cannot run commands while \
    it is loaded', 2) end redis.pcall = redis.call library() local all, known = {}, \
    {function_name = true, callback = true, description = true, flags = true} for name, it in \
    pairs(registered) do for key in pairs(it) do if not known[key] then return \
    redis.error_reply('ERR unknown argument given to redis.register_function') end end \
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

/// For the script of a library that does not compile: the same, but it may have `...` at its top.
/// [`BEFORE`] itself must stay as it is, since release 0.5.0 and old tokens know calls by it.
pub(crate) fn with_varargs(script: &[u8]) -> Option<Vec<u8>> {
    let (start, library) = (BEFORE.strip_suffix(") ")?, script.strip_prefix(BEFORE.as_bytes())?);
    Some([start.as_bytes(), b", ...) ", library].concat())
}

impl Library {
    /// Its name, and a read whose reply is for [`Library::new`]. All nodes must know `release`.
    pub fn inspect(source: &[u8], release: Release) -> Result<(String, Command), Reply> {
        let name = shebang::name(source)?;
        let name = name.ok_or_else(|| Reply::error("ERR Missing library metadata"))?;
        // A space denies it `with_varargs`, which release 0.5.0 would lack for its calls.
        let space: &[u8] = if release < Release::V0_7 { b" " } else { b"" };
        let listing = [space, &script(source, THEN_LIST)].concat();
        let command = Command::parse(&[&b"EVAL_RO"[..], &listing, b"0"], Default::default());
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
    fn writes(&self) -> bool {
        !self.flags.iter().any(|flag| flag == shebang::FLAGS[0])
    }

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
            let Reply::Bulk(flag) = flag else { return None };
            shebang::FLAGS.into_iter().find(|it| is_option(flag, it)).map(String::from)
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
    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("writing to memory cannot fail")
    }

    /// For a user's change. A restore may have left too many, and it must be possible to delete
    /// them one by one.
    pub fn check_size_in_place_of(&self, earlier: &Libraries) -> Result<(), Reply> {
        let bytes = self.encode().len();
        if bytes > earlier.encode().len() {
            limits::check("the size in bytes of all libraries", bytes, ALL_BYTES)?;
        }
        Ok(())
    }

    /// These, and those of the `others` that share no name of a library or a function with them.
    pub fn over(mut self, mut others: Libraries) -> Libraries {
        others.0.retain(|name, it| !self.0.contains_key(name) && self.taken_of(it).is_none());
        self.0.append(&mut others.0);
        self
    }

    /// One of the library's functions whose name is in use here.
    fn taken_of<'a>(&self, library: &'a Library) -> Option<&'a Function> {
        library.functions.iter().find(|it| self.has_function(it.name.as_bytes()))
    }

    pub fn add(&mut self, name: &str, library: Library, may_replace: bool) -> Result<(), Reply> {
        if self.0.remove(name).is_some() && !may_replace {
            return Err(Reply::error(format!("ERR Library '{name}' already exists")));
        }
        if let Some(taken) = self.taken_of(&library) {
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
}

pub(crate) fn not_found() -> Reply {
    Reply::error("ERR Function not found")
}

/// Whether a call that may not write, alone or in a block, was refused a function that may.
pub fn refuses_writer(reply: &Reply) -> bool {
    has_error(reply, &shebang::write_flag_in_read())
}

/// Whether the request has a call that has not found its function, by its encoded reply.
pub fn was_missed_by(request: &Command, reply: &Bytes) -> bool {
    is_looked_up_by(request) && has_error(&Reply::decode(reply), &not_found())
}

fn has_error(reply: &Reply, error: &Reply) -> bool {
    let replies = if let Reply::Array(items) = reply { items } else { std::slice::from_ref(reply) };
    replies.contains(error)
}

/// The FCALL, or FCALL_RO, with these [checked](check_key_count) arguments. It needs version 0.7.
pub fn call(args: &[Bytes], is_read_only: bool) -> Result<Op, Reply> {
    let verb = Bytes::from_static(if is_read_only { b"FCALL_RO" } else { b"FCALL" });
    Ok(match Op::parse([&[verb], args].concat())? {
        // It must have the hash that a pasted call has.
        Op(Form::Constant(error, _), _) => Op::constant(args, error),
        op => op,
    })
}

/// Keeps a call from taking its function's name, which is put last, for a key.
pub fn check_key_count(args: &[Bytes]) -> Result<(), Reply> {
    let keys = crate::parse_integer(&args[1]).and_then(|count| usize::try_from(count).ok());
    match keys > Some(args.len() - 2) {
        true => Err(Reply::error("ERR Number of keys can't be greater than number of args")),
        false => Ok(()),
    }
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
            let (callables, call) = (Callables::from_iter(stored.callables()), [name.as_bytes()]);
            let fcall = crate::Spec::named(b"fcall").unwrap();
            assert_eq!(callables.called_by(fcall, &call).unwrap().name, name);
        }
    }
}
