#!lua name=yardstick
-- A limit is a hash {used, cap}. A decision is the amount charged (0 = refused), kept for 24 h.

-- Stores the decision unless the key has one. Returns the decision in force and the amount to add.
local function remember(key, decision)
  local old = server.call('SET', key, decision, 'NX', 'GET', 'EX', '86400')
  if not old then
    decision = tonumber(decision)
    return decision, decision
  end
  -- WAITAOF covers only this connection's writes, and the original may still be on its way to the
  -- replicas from another connection. Writing it again makes the resend wait for it.
  server.call('SET', key, old, 'KEEPTTL')
  return tonumber(old), 0
end

-- FCALL charge_batch 2n limit1 key1 ... amount1 ...: reads and writes each limit once.
server.register_function('charge_batch', function(keys, args)
  local room, total, decisions = {}, {}, {}
  for i = 1, #args do
    local name = keys[2 * i - 1]
    if not room[name] then
      local limit = server.call('HMGET', name, 'used', 'cap')
      room[name], total[name] = limit[2] - limit[1], 0
    end
    local fits = total[name] + args[i] <= room[name]
    local decision, added = remember(keys[2 * i], fits and args[i] or '0')
    decisions[i], total[name] = decision, total[name] + added
  end
  for name, added in pairs(total) do
    if added > 0 then server.call('HINCRBY', name, 'used', added) end
  end
  return decisions
end)
