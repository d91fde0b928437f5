-- A wrk script in which every request is a new charge of 1 token. Its arguments are a name for the
-- run, which keeps keys apart, and how many charges a call holds; 1 uses /v1/charge.
local threads = {}

function setup(thread)
  table.insert(threads, thread)
  thread:set("thread_number", #threads)
end

local batch_size, parts, head
local sent = 0

function init(args)
  batch_size = tonumber(args[2])
  local op = batch_size > 1 and '"op":"charge",' or ""
  local item = '{' .. op .. '"workspace":"load","amounts":{"tokens":1},"key":"'
    .. args[1] .. "-" .. thread_number .. '-@-%d"}'
  local items = {}
  for i = 1, batch_size do
    items[i] = item:format(i)
  end
  local body = batch_size > 1 and '{"requests":[' .. table.concat(items, ",") .. "]}" or items[1]
  parts = {}
  for part in body:gmatch("[^@]+") do
    table.insert(parts, part)
  end
  local path = batch_size > 1 and "/v1/batch" or "/v1/charge"
  -- The counter has a fixed width, so one head serves every request.
  local sample = wrk.format("POST", path, nil, table.concat(parts, ("%010d"):format(0)))
  head = sample:match("^.-\r\n\r\n")
end

function request()
  sent = sent + 1
  return head .. table.concat(parts, ("%010d"):format(sent))
end

-- One line: calls answered, calls that failed, and the p50 and p99 in microseconds.
function done(summary, latency)
  local errors = summary.errors
  local failed = errors.status + errors.timeout + errors.read + errors.write + errors.connect
  print(("result %d %d %d %d"):format(
    summary.requests, failed, latency:percentile(50), latency:percentile(99)))
end
