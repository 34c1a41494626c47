package sequencertest

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

// scriptSource applies the operation ARGV[i] to each KEYS[i], and returns what it has seen. model.runScript does the
// same without an interpreter.
const scriptSource = `
local seen, ttl = "", tonumber(ARGV[#KEYS + 1])
for i, key in ipairs(KEYS) do
	local value, operation = seqkv.get(key), ARGV[i]
	seen = seen .. (value or "absent") .. "@" .. seqkv.get_version(key) .. " "
	if operation == "extend" then seqkv.put(key, ((value or "") .. "+" .. seqkv.get_commit_version() .. "xyz"):sub(-30), ttl)
	elseif operation == "delete" then seqkv.delete(key)
	elseif operation == "append" and i == 1 then seqkv.append(key, seqkv.get_commit_time())
	elseif operation == "reject" then seqkv.reject(seen)
	elseif operation == "fail" then error("failed")
	elseif operation == "compute" then for _ = 1, 3000 do end
	end
end
return seen`

// addScript gives t a script over keys that it does not write otherwise.
func (g *Generator) addScript(t *txn.Transaction) {
	operations := []string{
		"extend", "extend", "extend", "extend", "extend", "read", "delete", "append", "reject", "fail", "compute",
	}
	t.Script = &txn.Script{Source: scriptSource, Keys: drawList(g, 95, g.drawKey)}
	for _, key := range t.Script.Keys {
		t.Script.Arguments = append(t.Script.Arguments, []byte(operations[g.random.IntN(len(operations))]))
		t.Mutations = slices.DeleteFunc(t.Mutations, func(m txn.Mutation) bool {
			return bytes.Equal(m.Key, key) ||
				(m.Kind == txn.MutationDeleteRange && txn.Range{Start: m.Key, End: m.End}.Contains(key))
		})
		if bytes.Equal(t.IdempotencyKey, key) {
			t.IdempotencyKey, t.IdempotencyTTL = nil, 0
		}
	}
	if ttl := g.drawTTL(); ttl != 0 {
		t.Script.Arguments = append(t.Script.Arguments, strconv.AppendInt(nil, ttl.Milliseconds(), 10))
	}
}

// runScript applies s, which has scriptSource, to rows, and returns the keys that it writes. It sets outcome.Script
// and any failure.
func (m *model) runScript(s *txn.Script, rows map[string]row, expiryClock int64, outcome *txn.Outcome) (written []txn.Range) {
	version, result := m.getVersion()+1, &txn.ScriptOutcome{Keys: s.Keys}
	outcome.Script = result
	var ttl time.Duration
	if len(s.Arguments) > len(s.Keys) {
		ttl, _ = time.ParseDuration(string(s.Arguments[len(s.Keys)]) + "ms")
	}
	for index, key := range s.Keys {
		current, exists := rows[string(key)]
		if exists {
			result.Result = fmt.Appendf(result.Result, "%s@%d ", current.value, current.version)
		} else {
			result.Result = append(result.Result, "absent@0 "...)
		}
		switch operation := string(s.Arguments[index]); {
		case operation == "extend":
			value := fmt.Appendf(nil, "%s+%dxyz", current.value, version)
			rows[string(key)] = row{value[max(len(value)-30, 0):], version, getExpireTime(expiryClock, ttl, 0)}
			m.hasUsedDeadlines = m.hasUsedDeadlines || ttl != 0
		case operation == "delete" && exists:
			delete(rows, string(key))
		case operation == "append" && index == 0:
			key = fmt.Appendf(nil, "%s%020d", key, version)
			rows[string(key)] = row{value: strconv.AppendInt(nil, m.commitTime, 10), version: version}
		case operation == "reject":
			outcome.Failures = []txn.Failure{{Reason: txn.FailureScriptRejected}}
			return nil
		case operation == "fail":
			outcome.Failures, result.Result = []txn.Failure{{Reason: txn.FailureScriptError}}, []byte("script:10: failed")
			return nil
		default:
			continue
		}
		written = append(written, getKeyRange(key))
	}
	return written
}
