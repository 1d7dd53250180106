-- KEYS: the wallet and the inventory. ARGV: the item and its price. Answers the gold that is left.
local price = tonumber(ARGV[2])
if tonumber(redis.call('GET', KEYS[1]) or 0) < price then
  return redis.error_reply('POOR not enough gold')
end
redis.call('HINCRBY', KEYS[2], ARGV[1], 1)
return redis.call('DECRBY', KEYS[1], price)
