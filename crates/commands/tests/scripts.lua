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
return redis.call('nothing')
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
