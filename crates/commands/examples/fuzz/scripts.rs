//! Random Lua. Nearly all of it compiles, and much of it is hostile.

use onetrip_commands::COMMANDS;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

/// Each library function, and the arguments that suit it: (s)tring, (p)attern, (n)umber, (t)able,
/// (f)unction or (a)ny.
const FUNCTIONS: &str = "string.byte:snn string.char:nn string.find:spna string.format:paa
    string.gmatch:sp string.gfind:sp string.gsub:spa string.gsub:sps string.gsub:spf string.len:s
    string.lower:s string.match:spn string.rep:sn string.reverse:s string.sub:snn string.upper:s
    table.concat:tsnn table.concat:t table.insert:tna table.insert:ta table.remove:tn table.sort:tf
    table.sort:t table.maxn:t table.getn:t table.foreach:tf table.foreachi:tf math.max:sss
    math.min:nn math.floor:n math.fmod:nn math.pow:nn math.ldexp:nn math.frexp:n math.sin:n
    math.exp:n math.log:n math.sqrt:n math.random:nn math.random: math.randomseed:n tonumber:s
    tonumber:sn tostring:a type:a unpack:tnn unpack:t select:naa next:ta next:t pairs:t ipairs:t
    rawget:ta rawset:taa rawequal:aa setmetatable:tt getmetatable:a pcall:faa xpcall:ff error:an
    assert:aa cjson.encode:a cjson.encode:t cjson.decode:s bit.band:nn bit.tohex:nn bit.rol:nn
    bit.arshift:nn redis.sha1hex:s redis.error_reply:s redis.status_reply:s cmsgpack.pack:aa
    cmsgpack.pack:t cmsgpack.unpack:s cmsgpack.unpack_one:sn cmsgpack.unpack_limit:snn
    struct.pack:snns struct.unpack:ssn struct.unpack:ss struct.size:s";
const NUMBERS: &str =
    "0 1 -1 2 3 7 16 36 100 255 1000 7999 1e4 1e5 1e6 2^24 2^31-1 2^31 -2^31 2^32 2^53
    2^63 0.1 -0.5 1e308 5e-324 0/0 1/0 -1/0 i n #s #t";
const STRINGS: &str = r#"'' 'a' 'ab' '9' '1e5' '0x10' '\0' '\255\r\n' '(' '[' '[1,2.5,{"a":null}]'
    '{"a":' '"\\ud83d\\ude00"' '"\\u' 'err' 'ok' 'map' 'set' 'double' KEYS[1] KEYS[2] ARGV[1]
    ARGV[2] s s s z z '>!4i3dc0s' 'Bc0' 'c99999999x' '\145' '\129\1' '\221\255\255\255\255'"#;
const PATTERN_PARTS: &str =
    "a b . .- .* a* a? a+ %d %s %w+ [^b]* [a- ( ) () (.-) %1 %0 %b() %f[%w] ^ $ %
    %q %5.2f %99.99f %g %x %c %10s";
const OPERATORS: &str = "+ - * / % ^ .. == < <= and or";
const EVENTS: &str = "index newindex call concat eq lt le add unm tostring mode metatable gc";

/// Statements that aim at one weak spot each. `N`, `S` and `A` stand for a number, a string and any
/// value.
const ATTACKS: &[&str] = &[
    "s = string.rep(S, N)",
    "z = s .. S",
    "for i = 1, N do s = s .. s end",
    "for i = 1, N do t[i] = A end",
    "for i = 1, N do t[s .. i] = i end",
    "for i = 1, N do t[2^52 + i * 65535] = i end",
    "for i = 1, N do t = {t, A} end",
    "for k in pairs(t) do t[k] = nil end",
    "for i = 1, N do t[i] = {} end for i = 1, N do u = t[i * 7919 % #t + 1][1] end",
    "s = string.rep('x', 4072) for i = 1, N do u = s .. i .. 'yyyyy' end",
    "for i = 1, N do u = s < z end",
    "string.gsub(s, '.', string.gmatch(z, 'a*b'))",
    "f = function(...) return 1, f(A, ...) end",
    "f = function() string.gsub('a', 'a', f) end",
    "f = function() xpcall(f, f) end",
    "f = function() table.sort({1, 2, 3}, f) end",
    "table.sort(t, function() t[#t + 1] = A return true end)",
    "s = cjson.encode(t)",
    "s = cmsgpack.pack(t, A) t = {cmsgpack.unpack(s)}",
    "for i = 1, N do redis.pcall('HSET', KEYS[2], i, S) end",
    "redis.pcall('HMGET', KEYS[2], unpack(t))",
    "pcall(rawset, _G, 'leak', A) pcall(function() string.len = A end) KEYS.leak = A",
    "u = {rawget(_G, 'leak'), string.len, KEYS.leak, tostring({})}",
];

pub fn pick(random: &mut StdRng, words: &'static str) -> &'static str {
    words.split_whitespace().collect::<Vec<_>>().choose(random).expect("there are words")
}

pub fn script(random: &mut StdRng) -> Vec<u8> {
    let is_mild = random.random_ratio(5, 6);
    let mut writer = Writer { random, is_mild };
    let mut source = format!(
        "local s, z, n, i, t, u = ARGV[1], ARGV[2], 5, 1, {{1, 2, 3}} local function f(...) return \
         ... end\n{}\nreturn {}",
        writer.block(3),
        writer.value('a', 2)
    )
    .into_bytes();
    // Now and then the compiler is the target.
    let at = random.random_range(0..source.len());
    match random.random_range(0..40) {
        0 => source[at] = random.random(),
        1 => source.truncate(at),
        2 => {
            let piece = pick(random, "( { f( -- [[ s.. 1e308, function() or(s) s=s;").as_bytes();
            source.splice(at..at, piece.repeat(1 << random.random_range(0..16)));
        }
        _ => {}
    }
    source
}

struct Writer<'a> {
    random: &'a mut StdRng,
    /// A script that spends its whole budget takes as long as a thousand that don't. So most are
    /// mild: they seldom use a large number, and have no endless loops.
    is_mild: bool,
}

impl Writer<'_> {
    fn block(&mut self, depth: u32) -> String {
        let count = self.random.random_range(1..=1 + 2 * depth);
        (0..count).map(|_| self.statement(depth) + ";").collect::<Vec<_>>().join("\n")
    }

    fn statement(&mut self, depth: u32) -> String {
        let inner = depth.saturating_sub(1);
        let statement = match self.random.random_range(if depth == 0 { 0..12 } else { 0..16 }) {
            0..4 => format!("u = {{{}}}", self.call(depth)),
            4..6 => {
                let kind = *b"sntf".choose(self.random).expect("there are kinds") as char;
                format!("{kind} = {}", self.value(kind, depth))
            }
            6 => format!("t[{}] = {}", self.value('a', inner), self.value('a', inner)),
            7..9 => {
                let name = COMMANDS.choose(self.random).expect("there are commands").name;
                let rest: String = (0..self.random.random_range(0..3))
                    .map(|_| format!(", {}", self.value('s', inner)))
                    .collect();
                format!(
                    "u = redis.{}('{name}', KEYS[{}]{rest})",
                    pick(self.random, "call pcall"),
                    pick(self.random, "1 2")
                )
            }
            9..12 => {
                let mut attack = String::new();
                for (piece, hole) in holes(ATTACKS.choose(self.random).expect("there are attacks"))
                {
                    attack += piece;
                    attack.extend(hole.map(|kind| self.value(kind, 0)));
                }
                attack
            }
            12 => format!("for i = 1, {} do {} end", self.value('n', 0), self.block(inner)),
            13 => format!(
                "for i, u in pairs({}) do {} end",
                self.value('t', inner),
                self.block(inner)
            ),
            14 => format!("if {} then {} end", self.value('a', inner), self.block(inner)),
            _ if self.is_mild => format!("repeat {} until true", self.block(inner)),
            _ => format!("while true do {} end", self.statement(inner)),
        };
        // Most errors are caught, so that the script goes on to meet what they left behind.
        if self.random.random_ratio(4, 5) {
            format!("pcall(function() {statement} end)")
        } else {
            statement
        }
    }

    fn call(&mut self, depth: u32) -> String {
        let (name, kinds) =
            pick(self.random, FUNCTIONS).split_once(':').expect("a name and its arguments");
        let argument = |kind| {
            let kind = if self.random.random_ratio(1, 10) { 'a' } else { kind };
            self.value(kind, depth.saturating_sub(1))
        };
        format!("{name}({})", kinds.chars().map(argument).collect::<Vec<_>>().join(", "))
    }

    fn value(&mut self, kind: char, depth: u32) -> String {
        let inner = depth.saturating_sub(1);
        match (kind, self.random.random_range(if depth == 0 { 0..4 } else { 0..8 })) {
            ('n', _) if self.is_mild && self.random.random_ratio(29, 30) => {
                pick(self.random, "0 1 2 3 7 40").into()
            }
            ('n', _) => format!("({})", pick(self.random, NUMBERS)),
            ('s', 0..5) => pick(self.random, STRINGS).into(),
            ('s', 5..7) => {
                format!("string.rep({}, {})", self.value('s', inner), self.value('n', 0))
            }
            ('s', _) => format!("({} .. {})", self.value('s', inner), self.value('n', 0)),
            ('p', choice) => {
                let parts: String = (0..self.random.random_range(1..5))
                    .map(|_| pick(self.random, PATTERN_PARTS))
                    .collect();
                format!(
                    "('{parts}'):rep({})",
                    if choice == 0 { pick(self.random, "5 30 5000") } else { "1" }
                )
            }
            ('t', 0..4) => pick(self.random, "t t t {} KEYS ARGV _G string").into(),
            ('t', 4) => format!("{{{}, {}}}", self.value('a', inner), self.value('a', inner)),
            ('t', 5) => format!("{{[{}] = {}}}", self.value('s', 0), self.value('a', inner)),
            ('t', _) => {
                format!(
                    "setmetatable(t, {{__{} = {}}})",
                    pick(self.random, EVENTS),
                    self.value('a', inner)
                )
            }
            ('f', 0..2) => "f".into(),
            ('f', 2..4) => pick(self.random, FUNCTIONS).split(':').next().expect("a name").into(),
            ('f', _) => {
                format!("function(...) {} return {} end", self.block(inner), self.value('a', inner))
            }
            (_, 0) => pick(self.random, "u u u nil true false cjson.null").into(),
            (_, choice) if choice < 6 => {
                let kind = *b"sntf".choose(self.random).expect("there are kinds") as char;
                self.value(kind, depth)
            }
            (_, 6) => self.call(depth),
            _ => {
                format!(
                    "({} {} {})",
                    self.value('a', inner),
                    pick(self.random, OPERATORS),
                    self.value('a', inner)
                )
            }
        }
    }
}

/// Splits an attack at each capital letter that stands alone, and gives that letter in lower case.
fn holes(attack: &str) -> impl Iterator<Item = (&str, Option<char>)> {
    attack.split_inclusive([' ', '(', ')', '}', ',']).flat_map(|word| match word.as_bytes() {
        [hole @ (b'N' | b'S' | b'A')] | [hole @ (b'N' | b'S' | b'A'), _] => {
            [("", Some(hole.to_ascii_lowercase() as char)), (&word[1..], None)]
        }
        _ => [(word, None), ("", None)],
    })
}
