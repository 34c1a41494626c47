package security

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/txn"
)

// Principal is who presented a token, and what that token allows. It is immutable.
type Principal struct {
	// Name identifies the token in logs without revealing it.
	Name string
	Role Role
	// IsBackground gives all requests with the token background priority.
	IsBackground bool
	// ranges has the keys that the token may use, in ascending order and with gaps between them.
	ranges []txn.Range
}

// anonymous is the principal of every client of a listener without tokens.
var anonymous = newPrincipal("anonymous", RoleAdmin, nil)

// newPrincipal returns a Principal that is limited to prefixes, unless there are none.
func newPrincipal(name string, role Role, prefixes []string) *Principal {
	principal := &Principal{Name: name, Role: role}
	if len(prefixes) == 0 {
		prefixes = []string{""}
	}
	for _, text := range slices.Sorted(slices.Values(prefixes)) {
		prefix := []byte(text)
		next, lastIndex := txn.PrefixRange(prefix), len(principal.ranges)-1
		switch {
		case lastIndex >= 0 && principal.ranges[lastIndex].Contains(prefix):
		case lastIndex >= 0 && bytes.Equal(principal.ranges[lastIndex].End, prefix):
			principal.ranges[lastIndex].End = next.End
		default:
			principal.ranges = append(principal.ranges, next)
		}
	}
	return principal
}

// GetRanges returns the keys that p may use, in ascending order. The caller must not modify them.
func (p *Principal) GetRanges() []txn.Range { return p.ranges }

// IsScoped reports whether p is limited to key prefixes.
func (p *Principal) IsScoped() bool { return len(p.ranges[0].Start) > 0 }

// findRange returns the range of p that contains key. A monitor has none.
func (p *Principal) findRange(key []byte) (txn.Range, bool) {
	index, isStart := slices.BinarySearchFunc(p.ranges, key, func(keyRange txn.Range, key []byte) int {
		return bytes.Compare(keyRange.Start, key)
	})
	if !isStart {
		index = max(index-1, 0)
	}
	return p.ranges[index], p.Role >= RoleReadOnly && p.ranges[index].Contains(key)
}

// AllowsKey reports whether p may use key.
func (p *Principal) AllowsKey(key []byte) bool {
	_, ok := p.findRange(key)
	return ok
}

// AllowsRange reports whether p may use every key of keyRange.
func (p *Principal) AllowsRange(keyRange txn.Range) bool {
	allowed, ok := p.findRange(keyRange.Start)
	return ok && (len(allowed.End) == 0 || len(keyRange.End) > 0 && bytes.Compare(keyRange.End, allowed.End) <= 0)
}

// CheckRole returns an error unless p has at least the required role.
func (p *Principal) CheckRole(required Role) *txn.Error {
	if p.Role < required {
		return txn.ErrPermissionDenied.Withf("token has role %s, this method requires %s", p.Role, required)
	}
	return nil
}
