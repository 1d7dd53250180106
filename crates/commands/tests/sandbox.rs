//! A script is a pure function that ends.

mod common;

use common::{Shard, assert_error};
use onetrip_commands::Reply;

#[test]
fn a_runaway_script_is_stopped_and_changes_nothing() {
    let mut shard = Shard::default();
    for runaway in [
        "while true do end",
        "while true do pcall(function() while true do end end) end",
        "xpcall(function() while true do end end, function() while true do end end)",
        "local s = 'x' while true do pcall(function() s = s .. s end) end",
        "local t = {} while true do t[#t + 1] = {{}, {}, {}} end",
        "local s = string.rep('12345678', 2^17) while true do local _ = s .. 'x' end",
        "local s = string.rep('x', 999) for i = 1, 20000 do local _ = s .. i end",
        "string.rep('', 2^31 - 1)",
        "pcall(string.rep, 'xxxxxxxx', 2^28)",
        "string.find(string.rep('a', 50), string.rep('a*', 50) .. 'b')",
        "string.find(string.rep('a', 2^19), string.rep('a', 2^18) .. 'b', 1, true)",
        "string.gsub(string.rep('a', 1e5), '.-b', '')",
        "for _ in string.gmatch(string.rep('(', 1e5), '%b()') do end",
        "string.gsub(string.rep('a', 1e4), '', string.rep('%0', 1e4))",
        "table.insert({}, -2^31, 1)",
        "unpack({}, -2^31, 2^31 - 1)",
        "local t = {} for i = 1, 1e5 do t[i] = 1 end for i = 1, 1e5 do t[i] = nil end while true do next(t) end",
        "while true do redis.pcall('GET', KEYS[1]) end",
        &format!("local a return a{}", " or a".repeat(50_000)),
        "local t = {} t[1] = t return t",
        "local t = {} for i = 1, 60 do t = {t, t} end return t",
        "local t = {} for i = 1, 60 do t = {t, t} end pcall(cjson.encode, t)",
    ] {
        let started = std::time::Instant::now();
        assert_error(shard.eval(&format!("redis.call('SET', KEYS[1], 1) {runaway}")), "over the limit");
        println!("stopped after {:4} ms: {runaway:.100}", started.elapsed().as_millis());
        assert!(shard.cells.is_empty(), "{runaway}");
    }
}

#[test]
fn deep_recursion_is_an_error_and_not_a_crash() {
    let mut shard = Shard::default();
    for (script, error) in [
        ("local function f() return 1 + f() end f()", "stack overflow"),
        ("local function f() string.gsub('a', 'a', f) end f()", "too deep"),
        ("local function f() assert(pcall(f)) end f()", "stack overflow"),
        ("local function f() table.sort({1, 2}, f) end f()", "stack overflow"),
        ("string.find(string.rep('a', 1e5), string.rep('a?', 1e5))", "too complex"),
        ("cjson.decode(string.rep('[', 1e5))", "too many nested"),
        (&"(".repeat(100_000), "too many syntax levels"),
    ] {
        assert_error(shard.eval(script), error);
    }
}

#[test]
fn a_script_cannot_reach_outside() {
    let mut shard = Shard::default();
    for name in
        "os io debug package require load loadstring loadfile dofile print collectgarbage newproxy".split(' ')
    {
        assert_error(shard.eval(&format!("return {name}")), "nonexistent global");
    }
    assert_eq!(shard.eval("return string.dump"), Reply::Nil);
    assert_error(shard.eval("\x1bLuaQ"), "bytecode");
    assert_error(
        shard.eval("redis.call('SET', KEYS[1], 1) redis.pcall('GET', 'other')"),
        "undeclared key 'other'",
    );
    assert_error(shard.call(&["EVAL_RO", "redis.call('DEL', KEYS[1])", "1", "k"]), "read-only");
    assert!(shard.cells.is_empty());
}

#[test]
fn a_result_depends_on_neither_the_interpreter_nor_what_it_ran_before() {
    let probe = "local t, out = {}, {tostring({}), tostring(pairs), math.random(1e9), ('a'):upper()}
        for i = 1, 50 do t[{}] = i t[function() end] = -i end
        for _, i in pairs(t) do out[#out + 1] = i end
        return {out, rawget(_G, 'leak')}";
    let (mut fresh, mut used) = (Shard::default(), Shard::default());
    used.eval(probe);
    used.eval("rawset(_G, 'leak', 1) string.upper = nil math.randomseed(1) local s = string.rep('x', 1e6)");
    let expected = fresh.eval(probe);
    assert!(matches!(&expected, Reply::Array(parts) if parts.len() == 1));
    assert_eq!(used.eval(probe), expected);

    // The limit, too, falls at the same instruction.
    let passes = |shard: &mut Shard, turns: usize| {
        !shard
            .call(&[
                "EVAL",
                "for i = 1, ARGV[1] do local _ = ARGV[2] .. i end",
                "0",
                &turns.to_string(),
                &"x".repeat(999),
            ])
            .is_error()
    };
    let turns: Vec<_> = (0..100_000).collect();
    let first_failure = turns.partition_point(|&turns| passes(&mut used, turns));
    assert!(
        passes(&mut Shard::default(), first_failure - 1) && !passes(&mut Shard::default(), first_failure)
    );
}
