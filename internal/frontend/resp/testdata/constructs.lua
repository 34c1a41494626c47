-- TestConstructsEqualValkey runs each paragraph as the body of a function, with ARGV = {"3", "0.1"}.

local t = {} for i = 1, 3 do if i == 2 then local x = i * 10 t[1] = function() return x end break end end
local a, b, c, d, e, f = 1, 2, 3, 4, 5, 6 return t[1]()

local t = {} while true do do local x = "kept" t.f = function() x = x .. "!" return x end break end end
local a, b = 1, 2 t.f() return t.f(), a, b

local t = {} for _, v in ipairs({1, 2}) do repeat if v then local x = v t[v] = function() return x end break end until true end
return t[1](), t[2]()

local t, i = {}, 0 repeat local j = i t[#t + 1] = function() j = j + 1 return j end i = i + 1 until j >= 2
return t[1](), t[1](), t[2](), t[3]()

local function counter() local n = 0 return function() n = n + 1 return n end, function() return n end end
local add, get = counter() add() add() local other = counter() return other(), get()

local tostring = function(x) return "<" .. tostring(x) .. ">" end return tostring(1)

local f = 5 local f = function() return f end return type(f())

local function f(n) if n == 0 then return 1 end return n * f(n - 1) end return f(10)

do local a, b, c, d = 1, 2, 3, 4 end local n = 0 for k, v in next, {5, 6, 7} do n = n + v end return n

local t = {5, 6, 7, 8} do local a, b, c, d = 1, 2, 3, 4 end local n = 0 for k in next, t do n = n + k end return n

local function get() return {5, 6} end local n = 0 for k in next, get(), nil do n = n + k end return n

local function get() return {5, 6, 7}, 1 end local n = 0 for k in next, get() do n = n + k end return n

local seen do local a, b, c = 1, 2, 3 end for _ in function(s, c) seen = {s, c} end do end return seen[1], seen[2]

local function three(_, i) if i < 2 then return i + 1, "a", "b", "c" end end
local s = "" for i, a, b, c, d in three, nil, 0 do s = s .. i .. a .. b .. c .. tostring(d) end return s

local n = 0 for i = 1, ARGV[1] do n = n + i end for i = "10", "1", "-3" do n = n + i end return n

local s = "" for i = 1, 2, 0.25 do s = s .. i .. " " end for i = 3, 1 do s = "no" end return s

local s = "" for i = 1, 3 do local j = i i = i * 2 s = s .. i .. j end return s

local t = {"sword", "shield", owner = tostring(7)} return #t, t[3], t.owner

local function f(...) return {1, x = ...} end local t = f(8, 9) return #t, t[2], t.x

local function f() return 1, 2, 3 end return #{f(), f()}, #{f(), (f())}, #{x = 1, f()}, #{f(), x = 1}, #{f(), nil}

local t = {[1] = "a", "b", [2] = "c"; n = {1, {2}}} return t[1], t[2], t.n[2][1]

local function f(...) local a, b = ... return select("#", ...), a, b, (select(2, ...)) end return f(nil, 2, nil)

local function f(a, ...) return ..., a end local function g(...) return f(...) end return g(1, 2, 3), g(), g(4)

local function f() return 1, 2 end local function g() return (f()) end local function h() return (unpack({})) end
return select("#", g()), select("#", h()), select("#", (function() end)()), (function() return (("a,b"):find(",")) end)()

local function loop(n, sum, ...) if n == 0 then return sum, ... end return loop(n - 1, sum + n, ...) end
return loop(500, 0, "x", "y")

local function f(...) return select(2, ...) end local a, b, c = f(1, 2) return a, b, c

local a, b = 1, 2, tostring(3) local c, d, e = (function() return 4 end)() return a, b, c, d, e

local bank = {gold = 5, inner = {}} function bank:add(n, ...) self.gold = self.gold + n return self, ... end
function bank.inner.get() return 1 end function bank.inner:is(o) return self == o end
return bank:add(1):add(2).gold, bank.inner.get(), bank.inner:is(bank.inner), ("x"):rep(2):upper(), select(2, bank:add(0, "z"))

local function f(a, b) b = tostring(a) a = b:rep(2) return a, b end return f(1, 2)

local f function f(x) return x end return f"a", f[[b]], #f{1, 2}

local t = {n = 1} local u = t t.n, t = 2, {} return u.n, t.n

local t, i = {}, 1 t[i] = i == 1 t[i + 1] = not t[i] t.x = t.y or t t.x.z = -i return t[1], t[2], t.z

local a, b = "a", nil return a .. (b or a .. a), (a .. 1) .. (2 .. a), a .. (b and a .. a or "c" .. a) .. a

return -2 ^ 2, 2 ^ -1, 2 ^ 3 ^ 2, not 1 == 2, 1 .. 2 == "12", -7 % 3, 7 % -3, 5.5 % 2, - - 1, #"abc" + 1, 1 < 2 == true

return 0010, 00.5, 0x10, 0XfF, 1e2, .5, 5., 3e-2, 1e999, 0xffffffffffffffff, 100000000000000000000

return 0.1 + 0.2, 1 / 3, 100 * 1.1, 1234567.5, 1e-5, 1e100, 2 ^ 63, -2 ^ 63, 2 ^ 53 + 2, 1 / 0, -1 / 0, 99999999999999

return "price " .. 19.99 * 3, 1234567.25 .. "", ARGV[2] * 3 .. "", table.concat({0.1 * 3, 1 / 0}, ","), ("%s"):format(2 / 3)

return math.floor(math.log10(1000)), math.log10(1e15) == 15, math.log10(0.001) == -3, math.log10(2), math.log10(0)

return math.floor(-0.5), math.ceil(2.1), math.fmod(-7, 3), math.pow(2, 10), math.sqrt(2), math.floor(100 * 1.15 ^ 10), math.exp(1)

return math.floor(1000 ^ (1 / 3)), math.floor(math.log(8) / math.log(2)), math.floor(100 ^ 1.5), math.floor(16 ^ 0.25)

return math.floor(4 ^ 1.5), math.floor(9 ^ 1.5), math.floor(25 ^ 1.5), math.floor(49 ^ 2.5), math.floor(81 ^ 0.75), math.pow(36, 1.5) == 216

local seed = 42 for _ = 1, 20 do seed = (seed * 1103515245 + 12345) % 2147483648 end return seed

return tonumber("0x10", 16), tonumber("ff", 16), tonumber("-0x10"), tonumber("101", 2), tonumber("1e"), tonumber("1 2"), tonumber("5.")

return tonumber("\194\1605"), tonumber("+5"), tonumber("\t5\n"), tonumber(nil), tonumber("0x"), tonumber("12", 10), "5" * "2"

return ("%5s|%-5s|%.2s|%3c|%05s"):format("é", "é", "éa", 200, "a"):byte(1, -1)

return ("%5.2f|%e|%g|%g|%.3g|%+d|% d|%05d|%.3d|%#x|%o|%X|%i"):format(2.675, 12345.678, 1e6, 100000, 0.0001234, 1, 2, -3, 4, 255, 8, 255, 7)

return ("%d|%.0f|%.0f|%g|%5.1f|%f|%G|%.14g|%+x|%#o"):format(3.9, 0.5, 1.5, 1 / 0, -1 / 0, 1e15, 1e-10, 0.1, 1, 8)

return "a\tb\65\066\0c\\\"", 'x\
y', [[
a]], [==[]]]==] --[[ comment ]] , "\q" --[==[
]==]

return "a" < "B", "a" < "ab", "" < "a", "10" < "9", "a" <= "a", 1 == "1"

return ("abc"):byte(0), ("abc"):byte(-1), ("abc"):byte(10), ("abc"):sub(0), ("abc"):sub(-10, 2), ("abc"):sub(2.9), ("x"):rep(-1), ("abc"):reverse()

return ("abc"):find("", 10), ("abc"):find("c", -1), ("abc"):find("b", -10), ("a+b"):find("+", 1, true), string.len(12), ("abc"):match("()", 4)

local t = {} for w in ("a,b,,c"):gmatch("[^,]*") do t[#t + 1] = w end for w in ("^a"):gmatch("^a") do t[#t + 1] = w end
return table.concat(t, "|")

return ("a b"):gsub("(%w)", "%1%%%0"), ("abc"):gsub("%w", function(c) return c ~= "b" and c:upper():gsub("A", "%0%0") end), ("$x"):gsub("%$(%w+)", {x = 0.5})

local t = {{n = "a", s = 2}, {n = "b", s = 9}, {n = "c", s = 5}} table.sort(t, function(x, y) return x.s > y.s end)
table.insert(t, 2, {n = "d"}) return table.remove(t).n, table.remove(t, 1).n, t[1].n, #t, table.remove({}), unpack({1, 2, 3}, -1, 1)

local t = {} t[1.0], t["1"], t[0], t[-1], t[1.5], t[true], t[2 ^ 40] = 1, 2, 3, 4, 5, 6, 7
local n = 0 for _, v in pairs(t) do n = n + v end return n, #t, t[1], t[2 ^ 40], t[nil]

local n = 0 for _ in ipairs({1, false, nil, 4}) do n = n + 1 end return n, assert(1, 2)

local v = cjson.decode(' {"a":[1,null,-2.5e1],"b":"\\ud83d\\ude00\\n","1":true} ')
return #v.a, v.a[2] == cjson.null, v.a[3], v.b, v[1], v["1"], type(cjson.null)

return cjson.encode({1, nil, 3}), cjson.encode({}), cjson.encode("a\"\n\1"), cjson.encode({1234567.5, 0.5, 1e-7, -3}), cjson.encode({[0] = 1})

local t = {} for i = 1, 3 do t[i] = function() i = i + 10 return i end end return t[1](), t[1](), t[2](), t[3]()

local x = 1 local function f() local g = function() return x end local x = 2 return function() return g() + x end end return f()()

local function f(a) local g = function() a = a + 1 return a end return g(), a end local function h(a) return (function() return a end)() end
return h(5), f(1)

local function id(...) return ... end local function f(a) local b = a * 2 return id(function() return a + b end, 7) end
local g = f(1) f(5) return g()

local function find(t) for _, v in ipairs(t) do local w = v if w > 1 then return function() return w end end end end
local f = find({1, 2}) find({3}) return f()

local function iterate(t) local i = 0 return function() i = i + 1 return t[i] end end
local s = "" for v in iterate({"a", "b"}) do for w in iterate({1, 2}) do s = s .. v .. w end end return s

local function iterate(t, k) return next(t, k) end local n = 0 for _, v in iterate, {4, 5} do n = n + v end return n

local function f(...) local n = 0 for i = (...), select("#", ...) do n = n + i end for _, v in ipairs{...} do n = n + v end return n end
return f(2, 0, 0, 1)

local function f(...) for k, v in ... do return k, v end end return f(ipairs({"a"}))

local n = 0 for _ in ipairs({false, 1}) do n = n + 1 end for k in pairs({[false] = 1}) do n = n + 10 end return n

local function f(a, b, c) return c, b, a end local function g() return f(1) end local function h() return f(1, 2, 3, 4) end
return g(), h()

local function f(a, b, ...) local c, d return b, c, d, ... end f(1, 2, 3, 4, 5) return f(1)

local function f() local a local b = a a = 5 return b end f() local s = "" for _ = 1, 2 do local a s = s .. tostring(a) a = 1 end return f(), s

local a = 1 local function f() a = a + 1 return a end local t = {a, f(), a, [a] = f()} return a .. f(), t[1], t[2], t[3]

local t = {} local function f() t.n = (t.n or 0) + 1 return t.n end t[f()], t[f()] = f(), f() return t[1], t[2]

local t = {a = {b = {}}} t.a.b["c" .. 1], t.a.x = 1, 2 t.a.b.c1 = t.a.b.c1 + t.a.x return t.a.b.c1, ("a").len("abc")

local a, b = 5, 0 if not (a > 3 and b) or nil then return 1 elseif not not b and not (a == 5 or false) then return 2 end
return a > 3 and "x" or "y", nil and 1, false or nil, not nil and 0, (a and nil) == nil

local nan = 0 / 0 return nan == nan, nan ~= nan, nan < 1, nan >= 1, not (nan <= 1), math.huge > 2 ^ 1023

return table.concat({1, 2, 3}, ", ", 2), table.concat({}, "x"), table.concat({1, 2}, 0), select(-2, 1, 2, 3), select("#", select(3, 1, 2))

local t = {1, 2, 3, 4} for i = #t, 1, -1 do if t[i] % 2 == 0 then table.remove(t, i) end end t[#t] = nil t[#t + 1] = 9
return #t, t[1], t[2], table.getn(t), select("#", unpack({nil, nil, 3}))

local t = {"b", "a", "C", "10", "9"} table.sort(t) return table.concat(t)

return math.max(-1, -2), math.min(3), math.abs(-2.5), math.floor("3.7"), math.floor(2 ^ 40 + 0.5), 7 % 2.5, -1 % 24, 1e10 % 7, math.pi

return ("%d %s %5.1f%%"):format("12", 1e10, "99.5"), ("%.2f"):format(1234567.891), ("%x"):format(2 ^ 40), ("%-6d|%6.3s|"):format(-5, "abcdef")

local v = cjson.decode('{"items":[{"id":"a","n":2},{"id":"b","n":1}]}') table.remove(v.items, 1) v.items[1].n = v.items[1].n + 0.5
return #v.items, cjson.encode(v.items[1].n), cjson.decode('"x"'), cjson.decode("12"), cjson.decode("false"), cjson.encode(cjson.null)
