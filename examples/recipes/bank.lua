local player, amount = ARGV[1], tonumber(ARGV[2])
local balance = seqkv.add(KEYS[1], amount)
if balance < 0 or seqkv.add(KEYS[2], -amount) < 0 then seqkv.reject("not enough gold") end
seqkv.append(KEYS[3], player .. " " .. amount .. " " .. balance)
