local owned = seqkv.get(KEYS[3])
if owned then return owned end
local sale = cjson.decode(seqkv.get(KEYS[1]) or seqkv.reject("no such sale"))
if sale.sold >= sale.stock then seqkv.reject("sold out") end
if seqkv.add(KEYS[2], -sale.price) < 0 then seqkv.reject("not enough gold") end
sale.sold = sale.sold + 1
seqkv.put(KEYS[1], cjson.encode(sale))
seqkv.put(KEYS[3], sale.sold)
return sale.sold
