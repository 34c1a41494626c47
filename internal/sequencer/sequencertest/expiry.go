package sequencertest

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

func (r row) isExpired(now int64) bool { return r.expireTime != 0 && r.expireTime <= now }

func getExpireTime(expiryClock int64, ttl time.Duration, expireTime int64) int64 {
	if ttl == 0 && expireTime == 0 {
		return 0
	}
	if ttl != 0 {
		expireTime = expiryClock + ttl.Microseconds()
	}
	return max(expireTime, expiryClock+1)
}

// expireKeys deletes the expired keys of batch, and checks that they are due and that no key is overdue.
func (m *model) expireKeys(batch *pb.Batch) error {
	m.rows = maps.Clone(m.rows)
	var written []txn.Range
	for _, key := range batch.ExpiredKeys {
		if current := m.rows[string(key)]; !current.isExpired(batch.Time) {
			return fmt.Errorf("key %q expires at %d, but its row is %+v", key, batch.Time, current)
		}
		delete(m.rows, string(key))
		written = append(written, getKeyRange(key))
	}
	if len(written) > 0 {
		m.writtenRanges, m.winnerIDs = append(m.writtenRanges, written), append(m.winnerIDs, txn.ID{})
	}
	for key, current := range m.rows {
		if current.isExpired(batch.ExpiredThrough) {
			return fmt.Errorf("expired_through is %d, but key %q has the row %+v", batch.ExpiredThrough, key, current)
		}
	}
	return nil
}

// checkUnexpired returns an error if an outcome of t with status depends on a key that has expired.
func (m *model) checkUnexpired(t *txn.Transaction, expiryClock int64, status txn.Status) error {
	if status == txn.StatusAborted {
		return nil
	}
	ranges := []txn.Range{getKeyRange(t.IdempotencyKey)}
	for _, key := range slices.Concat(t.ReadKeys, t.Script.GetKeys()) {
		ranges = append(ranges, getKeyRange(key))
	}
	for _, condition := range t.Conditions {
		ranges = append(ranges, getKeyRange(condition.Key))
	}
	for _, mutation := range t.Mutations {
		if mutation.Kind != txn.MutationDeleteRange {
			ranges = append(ranges, getKeyRange(mutation.Key))
		}
	}
	if status == txn.StatusCommitted {
		ranges = append(ranges, t.ReadRanges...)
	}
	for key, current := range m.rows {
		containsKey := func(keyRange txn.Range) bool { return keyRange.Contains([]byte(key)) }
		if current.isExpired(expiryClock) && slices.ContainsFunc(ranges, containsKey) {
			return fmt.Errorf("transaction %+v has %s at %d, but key %q has the row %+v",
				t, status, expiryClock, key, current)
		}
	}
	return nil
}

// indexedDeadline is an entry of the expiry index and the batch that added it.
type indexedDeadline struct {
	entry    []byte
	sequence uint64
}

func (s *Store) readExpiryIndex(scan *pb.ExpiryScan, sequence uint64, result *pb.ReadResult) {
	var entries [][]byte
	for _, indexed := range s.expiryIndex {
		if indexed.sequence <= sequence && bytes.Compare(indexed.entry, scan.Start) >= 0 {
			entries = append(entries, indexed.entry)
		}
	}
	store.SetExpiryEntries(result, scan, entries, scan.End)
}

// scanRows answers a forward scan. It may return a part of the rows, as a store does if they are large.
func (s *Store) scanRows(scan *pb.ScanRange, sequence uint64, result *pb.ReadResult) {
	maxRows := 1 << (sequence % 6)
	s.Coverage["range checked for expired keys"]++
	for _, key := range slices.Sorted(maps.Keys(s.snapshots[sequence])) {
		if !(txn.Range{Start: scan.Start, End: scan.End}).Contains([]byte(key)) {
			continue
		}
		result.More = len(result.Rows) == min(int(scan.Limit), maxRows)
		if result.More {
			return
		}
		current := s.snapshots[sequence][key]
		result.Rows = append(result.Rows, &pb.Row{
			Key: []byte(key), Value: current.value, Version: current.version, ExpireTime: current.expireTime,
		})
	}
}

// CountExpiredKeys returns the number of keys whose deadline is at or before now.
func (s *Store) CountExpiredKeys(now int64) (count int) {
	for _, current := range s.model.rows {
		if current.isExpired(now) {
			count++
		}
	}
	return count
}

// drawTTL returns a TTL between 1 ms and several seconds, or none.
func (g *Generator) drawTTL() time.Duration {
	if !g.HasDeadlines || g.isChosen(40) {
		return 0
	}
	return time.Duration(1+g.random.IntN(1<<g.random.IntN(13))) * time.Millisecond
}

// addDeadlines gives deadlines to some puts and adds of t and to its idempotency key.
func (g *Generator) addDeadlines(t *txn.Transaction, now int64) {
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		if mutation.Kind == txn.MutationAdd && g.isChosen(30) {
			if ttl := g.drawTTL(); ttl != 0 {
				*mutation = txn.NewExpiringAdd(mutation.Key, mutation.Delta, ttl)
			}
		}
		if mutation.Kind != txn.MutationPut {
			continue
		}
		mutation.TTL = g.drawTTL()
		if mutation.TTL != 0 && g.isChosen(30) {
			// Many keys share such a deadline, and some have passed it.
			mutation.TTL, mutation.ExpireTime = 0, (now+mutation.TTL.Microseconds())&^(1<<19-1)
		}
	}
	if t.IdempotencyKey != nil {
		t.IdempotencyTTL = g.drawTTL()
	}
}
