-- Closes the sandbox. It runs once, in the blank interpreter.

-- These reach outside, load code, see the collector, or run where they can't be counted.
collectgarbage, coroutine, dofile, gcinfo, getfenv, load, loadfile, loadstring, newproxy, print, setfenv = nil
string.dump, string.gfind, table.foreach, table.foreachi, table.setn = nil

local error, next, pcall, sort, tostring, type = error, next, pcall, table.sort, tostring, type

-- Walks with the metered `next`.
function pairs(t)
  if type(t) ~= "table" then error("bad argument #1 to 'pairs' (table expected, got " .. type(t) .. ")", 2) end
  return next, t, nil
end

-- Compares in Lua, where each instruction is counted.
function table.sort(t, less)
  sort(t, less and function(a, b) return less(a, b) end or function(a, b) return a < b end)
end

-- Lua's own would run the handler inside the hook that raised a limit, where nothing is counted.
local function handle(handler, ok, ...)
  if ok then return true, ... end
  return false, (handler((...)))
end
function xpcall(body, handler) return handle(handler, pcall(body)) end

-- Made here, so that setting them for a run adds nothing to the table.
KEYS, ARGV = false, false

setmetatable(_G, {
  __index = function(_, name)
    error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
  __newindex = function() error("Attempt to modify a readonly table", 2) end,
})
