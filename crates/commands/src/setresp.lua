local redis, finish = (function(resp2)
  local version = 2

  local function from_types(reply)
    if type(reply) ~= 'table' or not reply[1] then return reply end
    local kind, items = reply[1], {}
    if kind == 'null' then return nil end
    if kind == 'double' then return {double = tonumber(reply[2])} end
    for at = 2, #reply, kind == 'map' and 2 or 1 do
      local item = from_types(reply[at])
      if kind == 'array' then items[at - 1] = item
      elseif kind == 'set' then items[item] = true
      else items[item] = from_types(reply[at + 1]) end
    end
    return kind == 'array' and items or {[kind] = items}
  end

  local function with_zeros(value, depth)
    if value == false then return 0 end
    if type(value) ~= 'table' or depth > 128 then return value end
    local copy = {}
    for key, item in pairs(value) do copy[key] = with_zeros(item, depth + 1) end
    return copy
  end

  local own = {}
  function own.setresp(wanted)
    wanted = tonumber(wanted)
    if wanted ~= 2 and wanted ~= 3 then error({err = 'ERR RESP version must be 2 or 3.'}) end
    version = wanted
  end
  for _, name in ipairs({'call', 'pcall'}) do
    own[name] = function(...)
      if version == 2 or not ... then return resp2[name](...) end
      return from_types(resp2[name]('\0typed', ...))
    end
  end
  return setmetatable(own, {__index = resp2}), function(result)
    return version == 3 and with_zeros(result, 0) or result
  end
end)(redis)
return finish((function(finish) --[[the script]]
end)())
