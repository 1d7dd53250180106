//! What a script can see: the pure parts of Lua's libraries, with `redis`, `cjson` and `bit`.

use std::ffi::c_int;

use mlua_sys as ffi;

use super::stack::{Raise, Returned, Stack, Value, function, host};
use super::{Run, bit, json, metered, redis};

const PRELUDE: &str = include_str!("prelude.lua");

/// Leaves the stack empty.
pub fn open(stack: Stack) {
    // SAFETY: allocation cannot fail yet, and these raise for no other reason.
    unsafe {
        for library in [ffi::luaopen_base, ffi::luaopen_string, ffi::luaopen_table, ffi::luaopen_math] {
            stack.push_function(library);
            ffi::lua_call(stack.0, 0, 0);
        }
    }
    stack.push_copy(ffi::LUA_GLOBALSINDEX);
    metered::install(stack);
    wrap(stack, "pcall", pcall);
    wrap(stack, "tostring", tostring);
    stack.push_field("math");
    set_functions(stack, &[("random", function!(random)), ("randomseed", function!(random_seed))]);
    stack.pop(1);
    for (name, push) in [("redis", redis::push as fn(Stack)), ("cjson", json::push), ("bit", bit::push)] {
        push(stack);
        stack.set_field(name);
    }
    stack.pop(1);
    stack.compile(PRELUDE.as_bytes(), c"=sandbox").expect("the prelude compiles");
    // SAFETY: the prelude is on the stack, and calls none of our functions.
    assert_eq!(unsafe { ffi::lua_pcall(stack.0, 0, 0, 0) }, 0, "the prelude runs");
}

/// Sets them in the table on top.
pub fn set_functions(stack: Stack, functions: &[(&str, ffi::lua_CFunction)]) {
    for &(name, function) in functions {
        stack.push_function(function);
        stack.set_field(name);
    }
}

/// Replaces a C function of the table on top with `wrapper`, which can reach it by [`call_wrapped`].
pub fn wrap(stack: Stack, name: &str, wrapper: ffi::lua_CFunction) {
    assert!(stack.push_field(name) == Value::Function);
    // SAFETY: the upvalue is on the stack.
    unsafe { ffi::lua_pushcclosure(stack.0, wrapper, 1) };
    stack.set_field(name);
}

/// Runs the wrapped function in the wrapper's own frame, so that its errors read as they always do.
///
/// # Safety
/// As for [`host`], from a function installed by [`wrap`] over one that has no upvalues.
pub unsafe fn call_wrapped(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: the caller's promise.
    unsafe { ffi::lua_tocfunction(state, ffi::lua_upvalueindex(1)).expect("a C function was wrapped")(state) }
}

/// Lets no limit be caught. As in Redis, a command's error is caught as a string.
unsafe extern "C-unwind" fn pcall(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: installed by `wrap`.
    unsafe {
        let results = call_wrapped(state);
        host(state, |stack, run| {
            let failed = stack.value(1) == Value::Boolean(false);
            run.meter.charge(if failed { 100 } else { 10 })?;
            if failed
                && stack.value(-1) == Value::Table
                && let Some(text) = stack.string_field("err")
            {
                stack.pop(1);
                stack.push_string(text);
            }
            Ok(results)
        })
    }
}

/// Names a table or a function by its offset in the heap, which is the same on every machine.
unsafe extern "C-unwind" fn tostring(state: *mut ffi::lua_State) -> c_int {
    let stack = Stack(state);
    // SAFETY: installed by `wrap`.
    unsafe {
        let kind = match stack.value(1) {
            Value::Table => "table",
            Value::Function => "function",
            _ => return call_wrapped(state),
        };
        if ffi::luaL_callmeta(state, 1, c"__tostring".as_ptr()) != 0 {
            return 1;
        }
        let offset = ffi::lua_topointer(state, 1).addr() as u32;
        host(state, |stack, _| {
            stack.push_string(format!("{kind}: {offset:#010x}").as_bytes());
            Ok(1)
        })
    }
}

/// The script's error handler.
pub unsafe extern "C-unwind" fn note_failed_line(state: *mut ffi::lua_State) -> c_int {
    let stack = Stack(state);
    // SAFETY: Lua calls this during a run, and never from within `host`'s body.
    unsafe { (*stack.run()).failed_at_line = stack.script_line() };
    1
}

pub fn bad_argument(position: c_int, function: &str, why: &str) -> Raise {
    Raise::Message(format!("bad argument #{position} to '{function}' ({why})"))
}

/// SplitMix64, from the command's seed.
fn random(stack: Stack, run: &mut Run) -> Returned {
    run.random = run.random.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let mut bits = (run.random ^ run.random >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    let fraction = ((bits ^ bits >> 31) >> 11) as f64 / (1u64 << 53) as f64;

    let bound =
        |at| stack.number(at).map(f64::trunc).ok_or_else(|| bad_argument(at, "random", "number expected"));
    let range = match stack.height() {
        0 => None,
        1 => Some((1.0, bound(1)?)),
        2 => Some((bound(1)?, bound(2)?)),
        _ => return Err(Raise::Message("wrong number of arguments".into())),
    };
    stack.push(Value::Number(match range {
        None => fraction,
        Some((low, high)) if low <= high => (fraction * (high - low + 1.0)).floor() + low,
        Some(_) => return Err(bad_argument(stack.height(), "random", "interval is empty")),
    }));
    Ok(1)
}

fn random_seed(stack: Stack, run: &mut Run) -> Returned {
    run.random =
        stack.number(1).ok_or_else(|| bad_argument(1, "randomseed", "number expected"))? as i64 as u64;
    Ok(0)
}
