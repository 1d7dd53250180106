-- One script a line, each run here and on Redis with KEYS = {k, h} and ARGV = {12, text}.
return {1, 2.9, -2.9, 'a', true, false, {KEYS, ARGV}, nil, 3}
return 1e30
return {ok = 'FINE'}
return {err = 'MINE and yours'}
return {err = 'bare'}
return {1, {err = 'A b'}, {ok = 'c\r\nd'}}
return {double = 0.1}
return {map = {a = 1}}
return {set = {a = true}}
return redis.error_reply('poor')
return redis.error_reply('POOR no gold')
return redis.error_reply('-POOR no gold')
return redis.error_reply(1)
return redis.status_reply('DONE')
return redis.sha1hex('abc')
return redis.sha1hex()
return redis.call('SET', KEYS[1], 0.1)
return redis.call('GET', KEYS[1])
redis.call('SET', KEYS[1], 2^53) return redis.call('INCRBY', KEYS[1], -ARGV[1])
return redis.call('HSET', KEYS[2], 'a', 1, 'b', ARGV[2])
return {redis.call('HGETALL', KEYS[2]), redis.call('HMGET', KEYS[2], 'z', 'a'), redis.call('TYPE', KEYS[2])}
return redis.call('HGET', KEYS[2], 'z') == false
return redis.call('GET', KEYS[2])
return redis.pcall('GET', KEYS[2])
return {pcall(redis.call, 'GET', KEYS[2])}
return redis.call()
return redis.call('GET')
return redis.call('GET', {})
return redis.call('EVAL', 'return 1', 0)
return redis.call('PING')
error('plain')
error({err = 'MINE b'})
error(7)
error()
assert(false, 'failed')
return nothing
global = 1
return nil + 1
return (
return {xpcall(function() error('x', 0) end, function(e) return e .. '!' end)}
return {xpcall(function() return 1, 2 end, error)}
for _ in pairs(nil) do end
local out = {} for k, v in pairs({a = 1, b = 2, sword = 3, 4}) do out[#out + 1] = k .. v end return out
local t = {3, 1, 2} table.sort(t) table.insert(t, 1, 9) table.remove(t, 2) return table.concat(t, ',')
local t = {3, 1, 2} table.sort(t, function(a, b) return a > b end) return {unpack(t)}
return {string.find('a.b', '.', 1, true), string.match('k=v', '(%w+)=(%w+)')}
return {string.gsub('f(a(b)) THE end', '%f[%a]%u+', '<%0>'), (string.gsub('abab', '(ab)%1', string.upper))}
local out = {} for w in ('a, bb,c'):gmatch('[^,%s]+') do out[#out + 1] = w end return out
return string.find('a', '[a')
return string.format('%5.2f %s %d %q', 1 / 3, 12, 7, 'a\n') .. ('ab'):rep(2):reverse()
return {tostring(1e15), tostring(nil), tostring(setmetatable({}, {__tostring = function() return 'me' end}))}
return math.random(0)
return {bit.band(-1, 12, 6), bit.lshift(1, 31), bit.arshift(-8, 1), bit.rshift(-8, 1), bit.tohex(255, -4)}
return cjson.encode({1, 2.5, 'a/"\n\1\255', true, cjson.null, {}, {a = {b = 1e20}, id = 7}, {[1] = 1, [3] = 3}})
return cjson.encode(cjson.decode(' {"a": [1, -2e2, null], "b": "\\u00e9\\ud83d\\ude00\\t", "c": {}} '))
return cjson.encode({[100] = 1})
return cjson.encode(0 / 0)
return cjson.decode('')
return cjson.decode('nope')
redis = nil
_G.KEYS = 1
return {string.format('%d %x', 2^53, 2^40), tonumber('ffffffffff', 16), ('abc'):sub(2, 2^31 - 1)}
return {tostring(0.1 + 0.2), -0 .. '', 1e14 .. '', 99999999999999 .. '', -12 .. '', 2^63 .. ''}
local out = {} for i, s in ipairs({'1.1', '-.5', '5.', ' 7 ', '0x1f', '1e2', '.', '1x', '123456789.012345', '0.12345678901234567'}) do out[i] = string.format('%.17g', tonumber(s) or -1) end return out
return {string.rep('ab', 3), string.rep('a', -1), #string.rep('xyz', 1e5)}
return {bit.tobit(2^40 + 5), bit.bnot(0), bit.bswap(1), bit.rol(2^31, 1), bit.ror(1, 33), bit.bxor(1, 2, 7), bit.tohex(-1)}
return cjson.encode(cjson.decode('["\\u0041\\u20ac\\u001f\\/\\\\", 0.25, 1E3, false, {"a": {"b": []}}]'))
return {xpcall(function() redis.call('GET', KEYS[2]) end, function(e) return type(e) end)}
-- Read-only tables.
string.rep = nil
redis.call = 1
cjson.mine = 1
rawset(_G, 'a', 1)
rawset(math, 1, 1)
table.insert(bit, 1)
setmetatable(_G, {})
setmetatable(struct, nil)
getmetatable(_G).__index = nil
KEYS[1] = 'mine' ARGV.more = 1 return {KEYS, ARGV}
return {type(rawget(_G, 'redis')), rawget(_G, 'nothing') == nil, next(cmsgpack) ~= nil}
-- cmsgpack
local out = {} for i, n in ipairs({0, 127, 128, 255, 256, 65535, 65536, 2^32 - 1, 2^32, 2^62, 2^63, -1, -32, -33, -128, -129, -32768, -32769, -2^31, -2^31 - 1, -2^63, 0.5, 0.1, 1e300, 1 / 0, -1 / 0}) do out[i] = {cmsgpack.pack(n), string.format('%.17g', cmsgpack.unpack(cmsgpack.pack(n)))} end return out
local out = {} for i, n in ipairs({0, 31, 32, 255, 256, 65535, 65536}) do local p = cmsgpack.pack(('x'):rep(n)) out[i] = {p:sub(1, 6), #cmsgpack.unpack(p)} end return out
return cmsgpack.pack(nil, true, false, {}, {1, {2}}, {a = 1}, {[2] = 1}, {1, 2, x = 3}, {[1.5] = 1}, {[0] = 1}, type, cjson.null)
local a, m = {}, {} for i = 1, 16 do a[i], m[i + 1] = i, i end local b, n = cmsgpack.unpack(cmsgpack.pack(a, m)) return {cmsgpack.pack(a), cmsgpack.pack(m):sub(1, 3), b, n[17]}
local t = {} t[1] = t return cmsgpack.pack(t)
return cjson.encode(cmsgpack.unpack(cmsgpack.pack({name = 'ana', items = {'sword', {gold = 2.5}}})))
return {cmsgpack.unpack(cmsgpack.pack(1, 'two', {3}))}
return {cmsgpack.unpack('')}
return {{cmsgpack.unpack_one('\1\2\3')}, {cmsgpack.unpack_one('\1\2\3', 2)}, {cmsgpack.unpack_one('\1', 1)}}
return {{cmsgpack.unpack_limit('\1\2\3', 2)}, {cmsgpack.unpack_limit('\1\2\3', 5, 1)}, {cmsgpack.unpack_limit('\1\2\3', 0)}, {cmsgpack.unpack_limit('\1\2\3', 0, 1)}}
return cmsgpack.unpack_one('\1', 2)
return cmsgpack.unpack_one('\1', -1)
return cmsgpack.pack()
return cmsgpack.unpack()
return cmsgpack.unpack('\146\1')
return cmsgpack.unpack('\221\255\255\255\255')
return cmsgpack.unpack('\193')
return cmsgpack.unpack('\196\1a')
return cmsgpack.unpack('\129\192\1')
return tostring(cmsgpack.unpack('\207\255\255\255\255\255\255\255\255'))
-- struct
return struct.pack('bBhHiIlLT', -1, 255, -2, 65535, -3, 2^32 - 1, -4, 2^53, 5)
return struct.pack('>i3 <I2 >d f x s c2 c0', -2, 258, 0.1, 1.5, 'ab', 'cdef', 'gh')
return {struct.unpack('>i3<I2xsc2', struct.pack('>i3<I2xsc2', -2, 258, 'ab', 'cdef'))}
local d, f = struct.unpack('>d<f', struct.pack('>d<f', 0.1, 0.1)) return string.format('%.17g %.17g', d, f)
return {struct.pack('!4 b i b d', 1, 2, 3, 4), struct.size('!bdbh'), struct.size('!2 b i c3 x'), struct.size('')}
return {struct.unpack('!4 b i', '\1...\2\0\0\0')}
return {struct.unpack('Bc0B', '\2abc')}
return {struct.unpack('B', 'abc', 3)}
return {struct.pack('>i12', -2), struct.unpack('<I10', '\1\0\0\0\0\0\0\0\7\7'), tostring(struct.unpack('L', ('\255'):rep(8)))}
return struct.unpack('B', 'abc', 4)
return struct.unpack('B', 'abc', 0)
return struct.unpack('B', 'abc', -1)
return struct.unpack('c0', 'abc')
return struct.unpack('Bc0', '\9abc')
return struct.unpack('s', 'abc')
return struct.pack('c4', 'abc')
return struct.pack('i')
return struct.pack('z', 1)
return struct.pack('i33', 1)
return struct.pack('!3i', 1)
return struct.pack('c99999999999', 'a')
return struct.size('s')
return struct.size('c0')
-- Numbers that do not fit an integer are converted as on x86-64.
return {string.format('%08x %X %o %u', bit.bxor(0xdeadbeef, 1), -1.5, -8, -5), string.format('%x %x %x %x', 2^63, 2^64, -1e30, 0/0)}
return {string.format('%d %d %i %d', 0/0, 1e30, -1e30, 2^63), string.format('%c%c', 2^32 + 65, 321), string.format('%5s|%5.1f', 1, 2)}
return {bit.band(0x01000193 * 0x811c9dc5, 0xffffffff), bit.tobit(1103515245 * 1234567891 + 12345), bit.tobit(-2^60 - 2^9), bit.tobit(1/0), bit.tobit(2.5)}
return {('hello'):sub(2, math.huge), ('hello'):sub(2, 2^40), ('hello'):sub(-2^40, 2), ('ab'):rep(2^32 + 2), ('abc'):byte(2^32 + 1), ('abc'):find('b', 2^33)}
return {select(2^32 + 2, 'a', 'b', 'c'), unpack({1, 2, 3}, 2^32 + 2, 3), table.concat({1, 2, 3}, ',', 2^32 + 2), math.ldexp(1, 2^32 + 3)}
return {struct.pack('>I8', 2^64), struct.pack('>I8', 2^63), struct.pack('>i8', -1e30), struct.pack('>I4', -2), struct.pack('>i8', 0/0)}
local t = {} t[2^31] = 1 t[2^32 + 1] = 2 t[1] = 3 return {t[2^31], t[2^32 + 1], t[1], #t}
math.randomseed(42) return {math.random(1000), math.random(1000), math.random(-5, 5), tostring(math.random())}
math.randomseed(1700000000123) local a = math.random(1e9) math.randomseed(-7.9) return {a, math.random(1e10), math.random(-2^31, 2^31 - 1)}
local sum = '' for i = 1, 500 do sum = redis.sha1hex(sum .. string.format('%.17g %.17g', math.log10(i), math.log10(1 / i))) end return sum
return {math.log10(1000), math.log10(1e15), math.log10(1e-300), tostring(math.log10(0)), tostring(math.log10(5e-324))}
-- Corners of the libraries.
return cjson.encode({[10000000000] = 'a player id as a key'})
return #cjson.encode(cjson.decode(('['):rep(1000) .. '1' .. (']'):rep(1000)))
return (pcall(cjson.decode, ('['):rep(1001) .. (']'):rep(1001)))
local t = {} t[1] = t return {pcall(cjson.encode, t)}
return {tostring(cjson.decode('Infinity')), tostring(cjson.decode('-inf')), cjson.decode('0x10'), cjson.decode('+1'), cjson.decode('[01]'), (pcall(cjson.decode, '.5')), (pcall(cjson.decode, '1e'))}
-- Patterns, and a NUL in an option.
redis.call('DEL', KEYS[1]) redis.call('SADD', KEYS[1], '') return {redis.call('SSCAN', KEYS[1], 0, 'MATCH', '**'), redis.call('SSCAN', KEYS[1], 0, 'MATCH', '*')}
redis.call('DEL', KEYS[1]) redis.call('SADD', KEYS[1], 'b', 'A') return redis.call('SSCAN', KEYS[1], 0, 'MATCH', '[a-\255]')
return {redis.call('SET', KEYS[1], 1, 'XX\0y'), redis.call('SET', KEYS[1], 1, 'NX\0')}
redis.call('SET', KEYS[1], 'ab') return redis.call('BITOP', 'NOT\0x', KEYS[1], KEYS[1])
-- A NaN's sign, counts beyond 32 bits, and bytes that end a text.
return {tostring(0/0), tostring(-(0/0)), math.sqrt(-1) .. '', string.format('%.14g %.2f %E', 1 % 0, 0/0, -(0/0))}
return {tostring(tonumber('nan')), tostring(tonumber('-nan')), tostring(cjson.decode('nan'))}
redis.call('SET', KEYS[1], 0/0) return redis.call('GET', KEYS[1])
return {struct.pack('>d', 0/0), struct.pack('>f', 0/0), cmsgpack.pack(0/0)}
return {tostring((struct.unpack('>d', '\255\248\0\0\0\0\0\0'))), tostring(cmsgpack.unpack('\203\127\248\0\0\0\0\0\0'))}
return {string.char(2^32 + 65), (('hello'):gsub('.', 'x', 2^32 + 2)), (('hello'):gsub('.', 'x', math.huge))}
return {{cmsgpack.unpack_limit('abc', 2^31)}, {cmsgpack.unpack_limit('abc', 2^32 + 2)}, (pcall(cmsgpack.unpack_one, 'abc', 2^32))}
return {(pcall(cjson.decode, '\f1')), (pcall(cjson.decode, '1\v')), (pcall(cjson.decode, '"a\0b"')), (pcall(cjson.decode, '1', 2)), cjson.decode('[1]\0x')}
return {{ok = 'a\0b'}, redis.status_reply('a\0b'), {err = 'a\0b'}}
-- What is no number is not taken for zero, whichever conversion asks for one.
local failed = {} for letter in ('cdiouxXeEfgG'):gmatch('.') do for _, bad in ipairs({'1,200', false, {}}) do failed[#failed + 1] = pcall(string.format, '%' .. letter, bad) and letter or '-' end end return table.concat(failed)
return {(pcall(string.format, '%f')), (pcall(string.format, '%x', nil)), string.format('%.1f %x', '2.5', '255')}
-- The order of a table's long keys.
local t = {} for i = 1, 40 do t[redis.sha1hex(i) .. ('x'):rep(5 * i)] = i end return cjson.encode(t)
-- More corners.
redis.call('DEL', KEYS[1]) redis.call('ZADD', KEYS[1], 1, 'a') return redis.call('ZCOUNT', KEYS[1], '-inf\0x', '1\0')
return {redis.error_reply('\r\nX \r\ny\r\n').err, redis.error_reply('\nXy\n').err, redis.error_reply('a\0b c').err, redis.error_reply('X ').err, redis.error_reply('').err}
return {select(2, pcall(redis.log)), select(2, pcall(redis.log, 'a', 'b')), select(2, pcall(redis.log, 4, 'b')), (pcall(redis.log, '1', {})), (pcall(redis.log, 3.5, 'x'))}
return {redis.REDIS_VERSION:sub(1, 2), redis.REDIS_VERSION_NUM / 65536}
return {tostring(cjson.null), type(select(2, pcall(error, {err = 5}))), type(select(2, pcall(error, {}))), select(2, math.frexp(1/0)), [[ [[ ]]}
return {tostring((struct.unpack('>f', '\127\192\0\0'))), tostring(cmsgpack.unpack('\202\127\192\0\0'))}
redis.setresp(3) redis.call('DEL', KEYS[1], KEYS[2]) return {type(redis.call('GET', KEYS[1])), redis.call('SET', KEYS[1], 1).ok, redis.call('INCR', KEYS[1])}
redis.setresp(3) redis.call('HSET', KEYS[2], 'a', 'b') return {redis.call('HGETALL', KEYS[2]).map.a, redis.call('HGETALL', KEYS[2]), redis.call('HMGET', KEYS[2], 'a', 'x', 'a')}
local call = redis.call redis.setresp(3) local new = call('HGETALL', KEYS[2]) redis.setresp(2) return {new, call('HGETALL', KEYS[2]), false} -- and a comment
redis.setresp(3) redis.call('DEL', KEYS[1]) redis.call('SADD', KEYS[1], 'm') return {redis.call('SMEMBERS', KEYS[1]), redis.pcall('GET', KEYS[1]).err}
redis.setresp(3) redis.call('DEL', KEYS[1]) redis.call('ZADD', KEYS[1], 0.1, 'a', '-inf', 'b') return {redis.call('ZSCORE', KEYS[1], 'a').double * 100, redis.call('ZRANGE', KEYS[1], 0, -1, 'WITHSCORES')}
redis.setresp(3) return redis.call('INCR', KEYS[2])
redis.setresp(3) return redis.pcall()
redis.setresp(4)
