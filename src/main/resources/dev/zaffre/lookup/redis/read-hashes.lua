#!lua flags=no-writes,allow-cross-slot-keys
-- ARGV: the byte limit of the reply, the field count, the fields, and the keys unless they are in KEYS.
-- Reply: the server's run id, then for the first keys SKIPPED, ABSENT, or the time to live in ms (-1: none) and the values.
local SKIPPED, ABSENT, FRAMING_BYTES = -3, -2, 16
local byte_limit, field_count = tonumber(ARGV[1]), tonumber(ARGV[2])
local fields = {unpack(ARGV, 3, 2 + field_count)}
local keys = #KEYS > 0 and KEYS or {unpack(ARGV, 3 + field_count)}
local call = redis.pcall

local info = call('INFO', 'server', 'keyspace')
info = type(info) == 'string' and info or ''
local keyspace = info:match('# Keyspace.*') or ''
local has_key_ttl = keyspace:find('expires=[1-9]')
local has_field_ttl = keyspace:find('subexpiry=[1-9]') or keyspace:find('volatile_items=[1-9]')

local function get_ttl(key, values, has_value)
  local ttl = has_key_ttl and call('PTTL', key) or -1
  if type(ttl) ~= 'number' then return 0 end
  if has_field_ttl then
    -- A hash without a requested field disappears with its other fields.
    local field_ttls = has_value and call('HPTTL', key, 'FIELDS', field_count, unpack(fields))
    if not field_ttls or field_ttls.err then return 0 end
    for index, field_ttl in ipairs(field_ttls) do
      -- In the millisecond of its expiry, HMGET returns a field that HPTTL reports as missing.
      if field_ttl == -2 and values[index] then return 0 end
      if field_ttl >= 0 and (ttl == -1 or field_ttl < ttl) then ttl = field_ttl end
    end
  end
  return ttl < -1 and 0 or ttl
end

-- HLEN also counts the expired fields that the server has not deleted yet.
local function count_fields(key)
  local names = has_field_ttl and call('HKEYS', key)
  return names and not names.err and #names or call('HLEN', key)
end

local reply, length, reply_bytes = {info:match('run_id:(%x+)') or ''}, 1, 0
for key_index = 1, #keys do
  local key = keys[key_index]
  local values = field_count > 0 and call('HMGET', key, unpack(fields)) or {}
  local row_bytes, has_value = FRAMING_BYTES * (1 + field_count), false
  for index = 1, #values do
    if values[index] then
      row_bytes, has_value = row_bytes + #values[index], true
    end
  end
  if row_bytes > byte_limit then
    reply[length + 1] = SKIPPED
    break
  elseif reply_bytes + row_bytes > byte_limit then
    break
  end
  local hash_length = has_value and 1 or count_fields(key)
  length = length + 1
  if values.err or type(hash_length) ~= 'number' then
    reply[length] = SKIPPED
  elseif hash_length == 0 then
    reply[length] = ABSENT
  else
    reply[length] = get_ttl(key, values, has_value)
    for index = 1, field_count do reply[length + index] = values[index] end
    length = length + field_count
  end
  reply_bytes = reply_bytes + row_bytes
  -- The next row probably has a similar size, and would be read in vain.
  if reply_bytes + row_bytes > byte_limit then break end
end
return reply
