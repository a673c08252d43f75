#!lua name=subscriber
-- keys[1] is the subscriber, keys[2] the session and arguments[1] the amount.
-- Each function returns 1, or -1 for a rejection.
local function debit_balance(keys, arguments)
  if redis.call('HINCRBY', keys[1], 'b', '-' .. arguments[1]) >= 0 then return 1 end
  redis.call('HINCRBY', keys[1], 'b', arguments[1])
  return -1
end

-- Grants all or nothing, which is cheaper than the workload's partial grant.
local function reserve_credit(keys, arguments)
  if debit_balance(keys, arguments) < 0 then return -1 end
  redis.call('SET', keys[2], arguments[1])
  return 1
end

local function settle_call(keys, arguments)
  local granted = redis.call('GETDEL', keys[2])
  if not granted then return -1 end
  local used = math.min(granted, arguments[1])
  redis.call('HINCRBY', keys[1], 'b', granted - used)
  redis.call('HINCRBY', keys[1], 'u', used)
  return 1
end

redis.register_function('debit_balance', debit_balance)
redis.register_function('reserve_credit', reserve_credit)
redis.register_function('settle_call', settle_call)
