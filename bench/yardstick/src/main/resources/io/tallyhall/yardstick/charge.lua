#!lua name=yardstick
-- The hashes `used` and `cap` have a field for each limit. A decision is the amount charged
-- (0 = refused), kept in its day's hash until the next day ends.

-- FCALL charge_batch n key1 ... limit1 ... amount1 ...: a few commands for the whole batch, since
-- each costs far more than a field does, here and on the replicas.
server.register_function('charge_batch', function(keys, args)
  local n = #keys
  local day = math.floor(server.call('TIME')[1] / 86400)
  local today, yesterday = 'day:' .. day, 'day:' .. (day - 1)
  local recent = server.call('HMGET', today, unpack(keys))
  local older = server.call('EXISTS', yesterday) == 1 and server.call('HMGET', yesterday, unpack(keys)) or {}

  local limits, place = {}, {}
  for i = 1, n do
    if not place[args[i]] then
      limits[#limits + 1] = args[i]
      place[args[i]] = #limits
    end
  end
  local used = server.call('HMGET', 'used', unpack(limits))
  local cap = server.call('HMGET', 'cap', unpack(limits))
  for l = 1, #limits do used[l], cap[l] = used[l] + 0, cap[l] + 0 end

  local decisions, inBatch, fresh, size = {}, {}, {}, 0
  for i = 1, n do
    local key = keys[i]
    local decision = recent[i] or older[i] or inBatch[key]
    if not decision then
      local l = place[args[i]]
      local after = used[l] + args[n + i]
      if after <= cap[l] then used[l], decision = after, args[n + i] else decision = '0' end
      inBatch[key], fresh[size + 1], fresh[size + 2], size = decision, key, decision, size + 2
    end
    decisions[i] = decision + 0
  end
  if size > 0 then
    server.call('HSET', today, unpack(fresh))
    server.call('EXPIREAT', today, (day + 2) * 86400, 'NX')
  end

  -- Written even if unchanged: WAITAOF covers only this connection's writes, and a resend must
  -- wait for an original that is still on its way to the replicas.
  local counters = {}
  for l = 1, #limits do counters[2 * l - 1], counters[2 * l] = limits[l], used[l] end
  server.call('HSET', 'used', unpack(counters))
  return decisions
end)
