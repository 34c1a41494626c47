local auction = cjson.decode(seqkv.get(KEYS[1]) or seqkv.reject("no such auction"))
local bidder, amount = ARGV[1], tonumber(ARGV[2])
if seqkv.get_commit_time() >= auction.end_time then seqkv.reject("ended") end
if amount <= auction.price then seqkv.reject("too low") end
if seqkv.add(KEYS[2], -amount) < 0 then seqkv.reject("not enough gold") end
if auction.bidder then
  seqkv.append(KEYS[3], cjson.encode({player = auction.bidder, amount = auction.price}))
end
auction.bidder, auction.price = bidder, amount
seqkv.put(KEYS[1], cjson.encode(auction))
