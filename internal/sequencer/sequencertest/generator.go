package sequencertest

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/txn"
)

// StartTime is the cluster time at which tests begin.
const StartTime = int64(1_800_000_000_000_000)

// NewID returns an ID dated clusterTime whose other bits come from random.
func NewID(random *rand.Rand, clusterTime int64) txn.ID {
	var id txn.ID
	binary.BigEndian.PutUint64(id[:], uint64(clusterTime/1000)<<16|0x7000|random.Uint64N(0x1000))
	binary.BigEndian.PutUint64(id[8:], random.Uint64()>>2|1<<63)
	return id
}

// DrawLimits returns limits so small that short runs reach hash collisions, page boundaries, merged
// runs and eviction from the ID filter and the cache. Unless isWindowSmall is set, only age limits
// the conflict window of such a run.
func DrawLimits(random *rand.Rand, isWindowSmall bool) resolver.Limits {
	limits := resolver.Limits{
		BatchEntries: 1 + random.IntN(30), BatchBytes: 200 + random.IntN(8000),
		WindowBytes: 1 << 30, VersionBits: 14, BucketBits: random.IntN(11), PageBits: 7 + random.IntN(4),
		LeafRecords: 1 + random.IntN(6), IDBits: 3 + random.IntN(9), CacheBytes: random.IntN(2000),
	}
	limits.ExpiryKeys, limits.DeadlineBytes = 1+limits.BatchEntries/3, 300+4*limits.CacheBytes
	limits.RangeDeletes, limits.SearchSteps = 1<<30, 1<<30
	if isWindowSmall {
		limits.WindowBytes, limits.VersionBits = random.IntN(3000), 6
		limits.RangeDeletes, limits.SearchSteps = limits.BatchBytes/200, limits.CacheBytes
	}
	return limits
}

// Generator draws queue entries of every kind over a small key space.
type Generator struct {
	// HasDeadlines gives deadlines to some keys.
	HasDeadlines bool
	// HasScripts gives scripts to some transactions.
	HasScripts bool

	random   *rand.Rand
	store    *Store
	keyCount int
	// density is the highest number of operations of each kind in a transaction.
	density int
	// hasPaths selects keys with delimiters.
	hasPaths bool
	sent     []txn.Entry
}

// NewGenerator returns a Generator whose read versions and conditions refer to store.
func NewGenerator(random *rand.Rand, store *Store) *Generator {
	return &Generator{
		random: random, store: store, keyCount: 3 << random.IntN(7), density: 1 + random.IntN(5),
		hasPaths: random.IntN(2) == 0,
	}
}

func (g *Generator) isChosen(percent int) bool { return g.random.IntN(100) < percent }

// drawKey returns keys of which some are prefixes of others.
func (g *Generator) drawKey() []byte {
	index := g.random.IntN(g.keyCount)
	if g.hasPaths {
		return fmt.Appendf(nil, "p/%d/%d", index/4, index%4*5)
	}
	return fmt.Appendf(nil, "k%d", index)
}

func (g *Generator) drawRange() txn.Range {
	start, end := g.drawKey(), g.drawKey()
	switch {
	case g.isChosen(60):
		return txn.PrefixRange(start[:len(start)-g.random.IntN(2)])
	case g.isChosen(30):
		return txn.Range{Start: start, End: txn.PrefixRange(start[:len(start)-1]).End}
	case g.isChosen(20):
		return txn.Range{Start: start, End: start}
	case string(start) > string(end):
		return txn.Range{Start: end, End: start}
	}
	return txn.Range{Start: start, End: end}
}

func (g *Generator) drawValue() []byte {
	if g.isChosen(75) {
		return fmt.Appendf(nil, "%d", g.random.IntN(10))
	}
	values := []string{
		"", "text", "9223372036854775807", strings.Repeat("a", 21), strings.Repeat("a", 40),
		strings.Repeat("a", 39) + "b",
	}
	return []byte(values[g.random.IntN(len(values))])
}

func (g *Generator) drawCondition() txn.Condition {
	condition := txn.Condition{Kind: txn.ConditionKind(1 + g.random.IntN(4)), Key: g.drawKey()}
	condition.Version, condition.Value = g.store.GetRow(condition.Key)
	if g.isChosen(20) {
		condition.Version, condition.Value = g.random.Uint64N(3), g.drawValue()
	}
	return condition
}

func (g *Generator) drawMutation() txn.Mutation {
	switch key := g.drawKey(); {
	case g.isChosen(45):
		return txn.Mutation{Kind: txn.MutationPut, Key: key, Value: g.drawValue()}
	case g.isChosen(20):
		return txn.Mutation{Kind: txn.MutationDelete, Key: key}
	case g.isChosen(15):
		keyRange := g.drawRange()
		return txn.Mutation{Kind: txn.MutationDeleteRange, Key: keyRange.Start, End: keyRange.End}
	case g.isChosen(3):
		return txn.Mutation{Kind: txn.MutationAdd, Key: key, Delta: math.MaxInt64}
	default:
		return txn.Mutation{
			Kind: txn.MutationAdd, Key: key, Delta: g.random.Int64N(9) - 3, Max: 12,
			HasMin: g.isChosen(30), HasMax: g.isChosen(30), Clamp: g.isChosen(30),
		}
	}
}

func drawList[T any](g *Generator, percent int, draw func() T) (list []T) {
	if g.isChosen(percent) {
		for range 1 + g.random.IntN(g.density) {
			list = append(list, draw())
		}
	}
	return list
}

func (g *Generator) drawReadVersion() uint64 {
	version := g.store.State.Version
	switch {
	case g.isChosen(70):
		return version
	case g.isChosen(25):
		return version + g.random.Uint64N(20)
	}
	return version - min(version, g.random.Uint64N(2<<g.random.IntN(9)))
}

func (g *Generator) drawID(now int64) txn.ID {
	switch {
	case len(g.sent) > 0 && g.isChosen(4):
		return g.drawSent().ID()
	case g.isChosen(3):
		return NewID(g.random, now+g.random.Int64N(txn.MaxIDLead.Microseconds()))
	case g.isChosen(5):
		return NewID(g.random, now-g.random.Int64N(time.Minute.Microseconds()))
	}
	return NewID(g.random, now)
}

// drawSent returns an earlier entry, usually a recent one.
func (g *Generator) drawSent() txn.Entry {
	return g.sent[len(g.sent)-1-g.random.IntN(min(len(g.sent), 1<<g.random.IntN(10)))]
}

// DrawEntry returns a new transaction, a resend, a reused ID or an outcome query at the cluster
// time now.
func (g *Generator) DrawEntry(now int64) txn.Entry {
	if len(g.sent) > 0 && g.isChosen(6) {
		return g.drawSent()
	}
	id, origin := g.drawID(now), 1+g.random.Uint64N(5)
	entry := txn.EncodeQuery(id, origin)
	if g.isChosen(96) {
		t := &txn.Transaction{
			ID: id, HasReadVersion: true, ReadVersion: g.drawReadVersion(),
			ReadKeys: drawList(g, 40, g.drawKey), ReadRanges: drawList(g, 25, g.drawRange),
			Conditions: drawList(g, 25, g.drawCondition), Mutations: drawList(g, 95, g.drawMutation),
		}
		if len(t.ReadRanges) > 0 && g.isChosen(10) {
			t.ReadRanges[0].End = nil
		}
		if g.isChosen(10) {
			t.IdempotencyKey = g.drawKey()
		}
		g.addDeadlines(t, now)
		if g.HasScripts && g.isChosen(40) {
			g.addScript(t)
		}
		entry = txn.EncodeEntry(t, origin)
	}
	g.sent = append(g.sent, entry)
	return entry
}
