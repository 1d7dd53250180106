-- KEYS: the wallet and the inventory. ARGV: the item and its price. Answers the gold that is left.
-- A negative price would make gold, and a fraction would fail only once the item had been given.
if not ARGV[2]:match('^%d+$') or #ARGV[2] > 14 then
  return redis.error_reply('PRICE not a whole number of gold')
end
local price = tonumber(ARGV[2])
if tonumber(redis.call('GET', KEYS[1]) or 0) < price then
  return redis.error_reply('POOR not enough gold')
end
redis.call('HINCRBY', KEYS[2], ARGV[1], 1)
return redis.call('DECRBY', KEYS[1], price)
