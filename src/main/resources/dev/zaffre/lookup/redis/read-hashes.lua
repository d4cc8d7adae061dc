#!lua flags=no-writes,allow-cross-slot-keys
-- ARGV: the byte limit of the reply, the field count, the fields, and the keys unless they are in KEYS.
-- Reply: a MessagePack array of the server's run id, then for the first keys SKIPPED, ABSENT, or the time to live in ms, if any, and
-- the values. Those are an array, or the result of HGET.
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
      if field_ttl == -2 and (type(values) ~= 'table' or values[index]) then return 0 end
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

-- HGET creates no table, which saves a quarter of a row's time.
local only_field = field_count == 1 and redis.acl_check_cmd('HGET', keys[1], fields[1]) and fields[1]
local has_ttl, row_framing_bytes, type, unpack = has_key_ttl or has_field_ttl, FRAMING_BYTES * (1 + field_count), type, unpack
local reply, length, reply_bytes = {info:match('run_id:(%x+)') or ''}, 1, 0
for key_index = 1, #keys do
  local key, row_bytes, has_value, values = keys[key_index], row_framing_bytes, false, nil
  if only_field then
    values = call('HGET', key, only_field)
    if type(values) == 'string' then row_bytes, has_value = row_bytes + #values, true end
  else
    values = field_count > 0 and call('HMGET', key, unpack(fields)) or {}
    for index = 1, #values do
      local value = values[index]
      if value then row_bytes, has_value = row_bytes + #value, true end
    end
  end
  if reply_bytes + row_bytes > byte_limit then
    if row_bytes > byte_limit then reply[length + 1] = SKIPPED end
    break
  end
  local row = values
  if not has_value then
    local hash_length = count_fields(key)
    if (values and values.err) or type(hash_length) ~= 'number' then
      row = SKIPPED
    elseif hash_length == 0 then
      row = ABSENT
    end
  end
  local ttl = has_ttl and row == values and get_ttl(key, values, has_value)
  if ttl and ttl >= 0 then
    length = length + 1
    reply[length] = ttl
  end
  length = length + 1
  reply[length] = row
  reply_bytes = reply_bytes + row_bytes
  -- The next row probably has a similar size, and would be read in vain.
  if reply_bytes + row_bytes > byte_limit then break end
end
return cmsgpack.pack(reply)
