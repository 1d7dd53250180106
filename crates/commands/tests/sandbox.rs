//! A script is a pure function that ends.

mod common;

use common::{Shard, assert_error, lua_hash};
use onetrip_commands::{Command, Release, Reply, Version};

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
        "local s = string.rep('x', 999) for i = 1, 1e9 do local _ = s .. i end",
        "string.rep('', 2^31 - 1)",
        "pcall(string.rep, 'xxxxxxxx', 2^28)",
        "string.find(string.rep('a', 50), string.rep('a*', 50) .. 'b')",
        "string.find(string.rep('a', 2^19), string.rep('a', 2^18) .. 'b', 1, true)",
        "string.gsub(string.rep('a', 1e5), '.-b', '')",
        "for _ in string.gmatch(string.rep('(', 1e5), '%b()') do end",
        "string.gsub(string.rep('a', 1e4), '', string.rep('%0', 1e4))",
        "table.insert({}, -2^31, 1)",
        "local t = {} for i = 1, 1e5 do t[i] = 1 end for i = 1, 1e5 do t[i] = nil end while true \
         do next(t) end",
        "while true do redis.pcall('GET', KEYS[1]) end",
        &format!("local a return a{}", " or a".repeat(50_000)),
        "local t = {} t[1] = t return t",
        "local t = {} for i = 1, 60 do t = {t, t} end return t",
        "local t = {} for i = 1, 60 do t = {t, t} end pcall(cjson.encode, t)",
    ] {
        let started = std::time::Instant::now();
        assert_error(
            shard.eval(&format!("redis.call('SET', KEYS[1], 1) {runaway}")),
            "over the limit",
        );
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
        // Both kinds of recursion at once, which takes the most of the machine's own stack.
        (
            "local function f(n) if n > 0 then return assert(pcall(f, n - 1)) end
             string.find(string.rep('a', 1e4), string.rep('a?', 1e4)) end f(190)",
            "too complex",
        ),
        ("unpack({}, -2^31, 2^31 - 1)", "too many results"),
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
        "os io debug package require load loadstring loadfile dofile print collectgarbage newproxy"
            .split(' ')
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
    let probe =
        "local t, out = {}, {tostring({}), tostring(pairs), math.random(1e9), ('a'):upper()}
        for i = 1, 50 do t[{}] = i t[function() end] = -i end
        for _, i in pairs(t) do out[#out + 1] = i end
        return {out, rawget(_G, 'leak')}";
    let (mut fresh, mut used) = (Shard::default(), Shard::default());
    used.eval(probe);
    used.eval(
        "rawset(_G, 'leak', 1) string.upper = nil math.randomseed(1) local s = \
        string.rep('x', 1e6)",
    );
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
        passes(&mut Shard::default(), first_failure - 1)
            && !passes(&mut Shard::default(), first_failure)
    );
}

/// Each of these once ran for seconds or minutes, in work that no hand-written price covered.
#[test]
fn work_within_one_instruction_or_library_call_is_metered() {
    let mut shard = Shard::default();
    for script in [
        "local it = string.gmatch(string.rep('a', 1000), 'a*b') string.gsub(string.rep('x', \
         150000), '.', it)",
        "local s = string.rep('\\0', 2000) for i = 1, 2e5 do local _ = s < s end",
        "local s = string.rep('1', 2000) for i = 1, 2e5 do tonumber(s) end",
        "local t = {} local s = string.rep('1', 1e5) for i = 1, 7000 do t[i] = s end \
         math.max(unpack(t))",
    ] {
        assert_error(shard.call(&["EVAL_RO", script, "0"]), "in steps, is over the limit");
    }
}

/// Out of steps and memory at once while its table of strings grew, Lua used to call `exit`.
#[test]
fn running_out_of_steps_and_memory_together_is_an_error() {
    let script = format!(
        "local s=ARGV[1] string.rep('',ARGV[2]) {}local t=s..'x' string.gsub(ARGV[3],'....',KEYS) \
         return 1",
        "s=s..s..s..s ".repeat(5)
    );
    let bucket = |text: &str| lua_hash(text.as_bytes()) % 8192;
    let mate =
        (0..).map(|n| format!("m{n}")).find(|word| bucket(word) == bucket("not enough memory"));
    let mut words =
        ["EVAL_RO", &script, "1", "k", &"p".repeat(13_889), "7600"].map(String::from).to_vec();
    words.push((0..400).map(|n| format!("g{n:03}")).collect());
    words.extend((10_000..17_700).map(|n| n.to_string()).chain(mate));

    let mut shard = Shard::default();
    let command = Command::parse(&words, shard.moment()).unwrap();
    assert!(shard.executor.replay(&command, Version::default(), 0, &shard.cells).is_none());
    assert_error(shard.submit(&command), "over the limit");
    assert_eq!(shard.eval("return 1"), Reply::Int(1));
}

/// Compiling has a budget by the byte, which the densest honest source must fit.
#[test]
fn large_and_dense_scripts_compile() {
    let mut shard = Shard::default();
    let locals: String = (0..190).map(|n| format!("local v{n} ")).collect();
    for piece in
        ["v0=v1+1 ", "f{0.25,1e-3,#} ", "if v0 then f('#')end ", "f(function()return #,v0 end)"]
    {
        let body: String = (0..8000).map(|n| piece.replace('#', &n.to_string())).collect();
        let script = format!("{locals} if false then {body} end return 1");
        assert_eq!(shard.eval(&script), Reply::Int(1), "{piece}");
    }
}

#[test]
fn the_guests_stack_is_as_deep_as_documented() {
    let mut shard = Shard::default();
    for script in [
        "local function f(n) if n > 0 then string.gsub('a', 'a', function() f(n - 1) end) end end \
         f(20) return 1",
        "return (string.find(string.rep('a', 500), string.rep('a?', 500)))",
        "local function f(n) if n > 0 then assert(pcall(f, n - 1)) end end f(100) return 1",
    ] {
        assert_eq!(shard.eval(script), Reply::Int(1), "{script}");
    }
}

#[test]
fn a_script_may_build_keys_with_the_one_tag_of_its_request() {
    let mut shard = Shard::default();
    let count = "for n = 1, ARGV[1] + 0 do redis.call('INCR', '{ana}:' .. n) end return ARGV[1]";
    let mut run = |keys: &[&str], built: &str| {
        shard.call(&[&["EVAL", count, &keys.len().to_string()], keys, &[built]].concat())
    };
    assert_error(run(&[], "1"), "undeclared key '{ana}:1'");
    assert_error(run(&["{bob}"], "1"), "undeclared key '{ana}:1'");
    assert_error(run(&["{ana}", "{bob}"], "1"), "undeclared key '{ana}:1'");
    assert_error(run(&["{ana}"], "256"), "over the limit of 256");
    assert_eq!(run(&["{ana}"], "255"), Reply::bulk("255"));
    assert_eq!(run(&["ana", "{ana}:2"], "2"), Reply::bulk("2"));
    assert_eq!(
        shard.run("MGET {ana}:2 {ana}:255"),
        Reply::Array(["2", "1"].map(Reply::bulk).into())
    );
}

#[test]
fn a_script_that_builds_keys_runs_once_under_a_token_and_is_undone_alone_in_a_block() {
    let mut shard = Shard::default();
    let once = onetrip_commands::Once { token: "t".into(), ttl_ms: 60_000 };
    let block = common::ops(&[
        "EVAL return(redis.call('INCR',KEYS[1]..'n')) 1 {a}",
        "EVAL redis.call('INCR',KEYS[1]..'n')redis.call('INCR',KEYS[1]..'m')error('no') 1 {a}",
    ]);
    let request =
        onetrip_commands::Command::block(&block, &[], Some(&once), shard.moment()).unwrap();
    let first = shard.submit(&request);
    assert!(matches!(&first, Reply::Array(it) if it[0] == Reply::Int(1) && it[1].is_error()));
    assert_eq!(shard.submit(&request), first);
    assert_eq!(shard.run("MGET {a}n {a}m"), Reply::Array(vec![Reply::bulk("1"), Reply::Nil]));
}

/// It runs again for each key, and must draw the same each time.
#[test]
fn a_script_may_build_a_key_from_what_it_draws() {
    let mut shard = Shard::default();
    shard.run(&format!("SADD {{a}}jobs{}", String::from_iter((0..5_000).map(|n| format!(" {n}")))));
    let take = "return redis.call('INCR', '{a}job' .. redis.call('SPOP', '{a}jobs'))";
    let roll = "EVAL return(redis.call('INCR','{a}'..math.random(1e9))) 1 {a}";
    for _ in 0..20 {
        assert_eq!(shard.call(&["EVAL", take, "1", "{a}"]), Reply::Int(1));
    }
    let block =
        onetrip_commands::Command::block(&common::ops(&[roll; 3]), &[], None, shard.moment());
    assert_eq!(shard.submit(&block.unwrap()), Reply::Array(vec![Reply::Int(1); 3]));
}

/// Such a request may have completed with that error, and others may have followed it.
#[test]
fn a_script_of_the_second_release_is_replayed_without_publishing() {
    for name in ["PUBLISH", "spublish", "PUBSUB"] {
        let words = ["EVAL", "return redis.pcall(ARGV[1], 'chat', 'hello')", "1", "{a}", name];
        let mut request = onetrip_commands::Command::parse(&words, Default::default()).unwrap();
        let old = Reply::error(format!(
            "ERR Unknown Redis command called from script: '{name}' (Onetrip does not support \
             pub/sub)"
        ));
        assert_ne!(Shard::default().submit(&request), old);
        // That release set only the flag for built keys.
        let mut program = request.program.to_vec();
        program[3] = 2;
        request.program = program.into();
        assert_eq!(Shard::default().submit(&request), old);
    }
}

#[test]
fn a_script_of_the_third_release_is_replayed_without_setresp() {
    let words = ["EVAL", "redis.setresp(3) return redis.call('INCR', KEYS[1])", "1", "a"];
    let mut request = onetrip_commands::Command::parse(&words, Default::default()).unwrap();
    assert_eq!(Shard::default().submit(&request), Reply::Int(1));
    // That release set only the flags for built keys and for publishing.
    let mut program = request.program.to_vec();
    program[3] = 6;
    request.program = program.into();
    assert_error(Shard::default().submit(&request), "field 'setresp'");
}

#[test]
fn a_request_of_the_first_release_is_replayed_without_building_keys() {
    let mut shard = Shard::default();
    let words = ["EVAL", "return redis.call('INCR', '{a}n')", "1", "{a}"];
    let mut request = onetrip_commands::Command::parse(&words, Default::default()).unwrap();
    // Its kind, time and seed come before the flags.
    let mut program = request.program.to_vec();
    program[3] = 0;
    request.program = program.into();
    assert_error(shard.submit(&request), "undeclared key");
}

#[test]
fn a_script_names_all_the_keys_that_it_builds_in_one_run() {
    let mut shard = Shard::default();
    shard.run("RPUSH {q}jobs 1 2 3");
    shard.run("SET {q}next:2 7");
    // One name comes from a key that is itself built, and one from what the script has written.
    let script = "for n = 1, 3 do local job = redis.call('RPOPLPUSH', KEYS[1], '{q}done') \
        redis.call('SET', '{q}mark:' .. redis.call('INCR', '{q}next:' .. job), 1) end \
        for n = 1, ARGV[1] + 0 do redis.call('DEL', '{q}:' .. n) end \
        return redis.call('EXISTS', '{q}mark:' .. redis.call('LLEN', '{q}done'))";
    let command = |count| {
        Command::parse(&["EVAL", script, "1", "{q}jobs", count], <_>::default())
            .unwrap()
            .under(Release::V0_7)
    };
    assert_error(shard.submit(&command("10240")), "over the limit of 10240");
    let before = shard.seq;
    assert_eq!(shard.submit(&command("6000")), Reply::Int(0));
    assert_eq!(shard.seq - before, 2, "it runs once to name its keys, and once with them");
    assert_eq!(shard.run("EXISTS {q}mark:1 {q}mark:8 {q}jobs"), Reply::Int(2));
}
