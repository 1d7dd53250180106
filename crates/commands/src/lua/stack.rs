//! The part of Lua's C API that cannot raise, and the door through which Lua calls our functions.

use std::ffi::{CStr, c_int};
use std::{mem, ptr, slice};

use mlua_sys as ffi;

use super::heap::Heap;
use super::{Run, Shared, hops};
use crate::meter::Meter;
use crate::{Reply, limits};

/// A Lua stack, for use while the heap's limits are off.
///
/// Nothing here runs a metamethod. Callers give valid indexes and push no more than they have room for:
/// 20 values, or what [`Stack::reserve`] granted. Nothing is ever collected, so a string's bytes stay
/// put until the run ends.
#[derive(Clone, Copy)]
pub struct Stack(pub *mut ffi::lua_State);

#[derive(Clone, Copy, PartialEq)]
pub enum Value<'a> {
    Nil,
    Boolean(bool),
    Number(f64),
    String(&'a [u8]),
    Table,
    /// `cjson.null`.
    Null,
    Function,
}

/// Why one of our functions fails.
pub enum Raise {
    /// The error is the value on top of the stack.
    Top,
    /// Lua's usual kind: a string that starts with the caller's line.
    Message(String),
    /// The meter holds the reason.
    Halt,
}

impl From<Reply> for Raise {
    fn from(_: Reply) -> Raise {
        Raise::Halt
    }
}

/// The number of results, which are on top of the stack.
pub type Returned = Result<c_int, Raise>;

/// Runs `body` for Lua, and then raises its error, or any limit that has been passed.
///
/// # Safety
/// A run must be in progress, and the caller's frame must hold nothing that has a destructor.
pub(super) unsafe fn host(
    state: *mut ffi::lua_State,
    body: impl FnOnce(Stack, &mut Run) -> Returned,
) -> c_int {
    let stack = Stack(state);
    // SAFETY: `body` runs no Lua code, so nothing else reaches the run while it is borrowed.
    let run = unsafe { &mut *stack.run() };
    stack.heap(|heap| heap.enforce_limits(false));
    let results = match (body(stack, run), stack.check_limits(run.meter)) {
        (Ok(results), Ok(())) => Some(results),
        (Err(Raise::Top), _) => None,
        (Err(Raise::Message(text)), _) => {
            stack.push_string(format!("user_script:{}: {text}", stack.script_line()).as_bytes());
            None
        }
        _ => {
            stack.push(Value::Nil);
            None
        }
    };
    stack.heap(|heap| heap.enforce_limits(true));
    // SAFETY: every destructor has run.
    results.unwrap_or_else(|| unsafe { ffi::lua_error(state) })
}

/// Makes a Lua function of a `fn(Stack, &mut Run) -> Returned`.
macro_rules! function {
    ($body:expr) => {{
        unsafe extern "C-unwind" fn entry(state: *mut mlua_sys::lua_State) -> std::ffi::c_int {
            let body: fn($crate::lua::Stack, &mut $crate::lua::Run) -> $crate::lua::stack::Returned = $body;
            // SAFETY: Lua calls this during a run.
            unsafe { $crate::lua::stack::host(state, body) }
        }
        entry as mlua_sys::lua_CFunction
    }};
}
pub(super) use function;

// SAFETY, for every block below: see the type's documentation.
impl Stack {
    fn shared(self) -> *mut Shared {
        let mut shared = ptr::null_mut();
        unsafe { ffi::lua_getallocf(self.0, &mut shared) };
        shared.cast()
    }

    pub(super) fn run(self) -> *mut Run<'static> {
        unsafe { (*self.shared()).run }
    }

    /// `action` must not call Lua.
    pub fn heap<T>(self, action: impl FnOnce(&mut Heap) -> T) -> T {
        action(unsafe { &mut (*self.shared()).heap })
    }

    pub fn check_limits(self, meter: &Meter) -> Result<(), Reply> {
        if self.heap(|heap| heap.is_over_limit()) {
            let what =
                format!("a string of over {} bytes, or the script's memory,", limits::SCRIPT_STRING_BYTES);
            meter.halt(limits::exceeded(&what, limits::SCRIPT_MEMORY_BYTES));
        }
        hops::charge(meter, 0).and_then(|()| meter.running())
    }

    pub fn height(self) -> c_int {
        unsafe { ffi::lua_gettop(self.0) }
    }

    pub fn pop(self, count: c_int) {
        unsafe { ffi::lua_pop(self.0, count) }
    }

    pub fn reserve(self, count: c_int) -> bool {
        unsafe { ffi::lua_checkstack(self.0, count) != 0 }
    }

    /// An index beyond the top is nil.
    pub fn value<'a>(self, index: c_int) -> Value<'a> {
        match unsafe { ffi::lua_type(self.0, index) } {
            ffi::LUA_TBOOLEAN => Value::Boolean(unsafe { ffi::lua_toboolean(self.0, index) } != 0),
            ffi::LUA_TNUMBER => Value::Number(unsafe { ffi::lua_tonumber(self.0, index) }),
            ffi::LUA_TSTRING => Value::String(self.text(index).unwrap_or_default()),
            ffi::LUA_TTABLE => Value::Table,
            ffi::LUA_TLIGHTUSERDATA => Value::Null,
            ffi::LUA_TFUNCTION => Value::Function,
            _ => Value::Nil,
        }
    }

    /// A string, or a number, which this turns into a string where it lies.
    pub fn text<'a>(self, index: c_int) -> Option<&'a [u8]> {
        let mut length = 0;
        let start = unsafe { ffi::lua_tolstring(self.0, index, &mut length) };
        (!start.is_null()).then(|| unsafe { slice::from_raw_parts(start.cast(), length) })
    }

    /// A number, or a string that reads as one.
    pub fn number(self, index: c_int) -> Option<f64> {
        unsafe { (ffi::lua_isnumber(self.0, index) != 0).then(|| ffi::lua_tonumber(self.0, index)) }
    }

    /// The same, truncated just as Lua's libraries do it.
    pub fn integer(self, index: c_int) -> Option<i64> {
        self.number(index).map(|_| unsafe { ffi::lua_tointeger_(self.0, index) })
    }

    pub fn length(self, index: c_int) -> usize {
        unsafe { ffi::lua_objlen(self.0, index) }
    }

    /// Tables and functions can't be pushed this way.
    pub fn push(self, value: Value) {
        match value {
            Value::Boolean(flag) => unsafe { ffi::lua_pushboolean(self.0, flag.into()) },
            Value::Number(number) => unsafe { ffi::lua_pushnumber(self.0, number) },
            Value::String(bytes) => self.push_string(bytes),
            Value::Null => unsafe { ffi::lua_pushlightuserdata(self.0, ptr::null_mut()) },
            Value::Nil | Value::Table | Value::Function => unsafe { ffi::lua_pushnil(self.0) },
        }
    }

    pub fn push_string(self, bytes: &[u8]) {
        self.heap(|heap| heap.note_string(bytes.len()));
        unsafe { ffi::lua_pushlstring(self.0, bytes.as_ptr().cast(), bytes.len()) };
    }

    pub fn push_table(self, items: usize, fields: usize) {
        // Rounded up so that the heap takes it for a table.
        let items = if items > 64 { items.next_power_of_two() } else { items };
        unsafe { ffi::lua_createtable(self.0, items as c_int, fields as c_int) }
    }

    pub fn push_function(self, function: ffi::lua_CFunction) {
        unsafe { ffi::lua_pushcfunction(self.0, function) }
    }

    /// Pops a value into the table below it.
    pub fn set_index(self, index: usize) {
        unsafe { ffi::lua_rawseti_(self.0, -2, index as c_int) }
    }

    /// Pops a value, and a string for its key, into the table below them.
    pub fn set_pair(self) {
        unsafe { ffi::lua_rawset(self.0, -3) }
    }

    /// Pops a value into the table below it.
    pub fn set_field(self, name: &str) {
        self.push_string(name.as_bytes());
        unsafe { ffi::lua_insert(self.0, -2) };
        self.set_pair();
    }

    pub fn set_global(self, name: &str) {
        self.push_string(name.as_bytes());
        unsafe {
            ffi::lua_insert(self.0, -2);
            ffi::lua_rawset(self.0, ffi::LUA_GLOBALSINDEX);
        }
    }

    /// Pushes an item of the table on top.
    pub fn push_index<'a>(self, index: usize) -> Value<'a> {
        unsafe { ffi::lua_rawgeti_(self.0, -1, index as c_int) };
        self.value(-1)
    }

    /// Pushes a field of the table on top.
    pub fn push_field<'a>(self, name: &str) -> Value<'a> {
        self.push_string(name.as_bytes());
        unsafe { ffi::lua_rawget_(self.0, -2) };
        self.value(-1)
    }

    pub fn string_field<'a>(self, name: &str) -> Option<&'a [u8]> {
        let value = self.push_field(name);
        self.pop(1);
        if let Value::String(bytes) = value { Some(bytes) } else { None }
    }

    /// Calls `visit` for each pair of the table on top, with the key at -2 and the value at -1.
    pub fn each_pair<E>(self, mut visit: impl FnMut() -> Result<(), E>) -> Result<(), E> {
        self.push(Value::Nil);
        while unsafe { ffi::lua_next(self.0, -2) } != 0 {
            visit()?;
            self.pop(1);
        }
        Ok(())
    }

    pub fn push_copy(self, index: c_int) {
        unsafe { ffi::lua_pushvalue(self.0, index) }
    }

    /// Pushes the compiled function. Bytecode is refused, since Lua does not verify it.
    pub fn compile(self, source: &[u8], name: &CStr) -> Result<(), String> {
        if source.starts_with(b"\x1b") {
            return Err("user_script:1: bytecode is not accepted".into());
        }
        match unsafe { ffi::luaL_loadbuffer(self.0, source.as_ptr().cast(), source.len(), name.as_ptr()) } {
            0 => Ok(()),
            _ => Err(String::from_utf8_lossy(self.text(-1).unwrap_or_default()).into()),
        }
    }

    pub fn is_deeper_than(self, calls: c_int) -> bool {
        unsafe { ffi::lua_getstack(self.0, calls, &mut mem::zeroed()) != 0 }
    }

    /// The line of the user's script that is running, or 0.
    pub fn script_line(self) -> c_int {
        let line_at = |level| unsafe {
            let mut frame: ffi::lua_Debug = mem::zeroed();
            let found = ffi::lua_getstack(self.0, level, &mut frame) != 0
                && ffi::lua_getinfo(self.0, c"Sl".as_ptr(), &mut frame) != 0
                && CStr::from_ptr(frame.source) == c"@user_script";
            found.then_some(frame.currentline)
        };
        (0..8).find_map(line_at).unwrap_or(0)
    }
}
