-- Finishes what scripts see. It runs once, and readonly.c then keeps scripts from changing any of it.

-- These reach outside, load code, or need the collector.
collectgarbage, coroutine, dofile, gcinfo, getfenv, load, loadfile, loadstring, newproxy, print, setfenv = nil
string.dump = nil

redis.LOG_DEBUG, redis.LOG_VERBOSE, redis.LOG_NOTICE, redis.LOG_WARNING = 0, 1, 2, 3
-- Effects are always what is replicated.
function redis.replicate_commands() return true end
redis.REDIS_VERSION, redis.REDIS_VERSION_NUM = "7.0.15", 0x07000f

-- Made here, so that setting them for a run adds nothing to the table.
KEYS, ARGV = false, false

local error, tostring = error, tostring
setmetatable(_G, {
  __index = function(_, name)
    error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
})
