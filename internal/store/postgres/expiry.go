package postgres

import (
	"bytes"
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// The rows table and the overlay hold keys in the form of store.PackValue. The expiry index is the
// table expiries together with the entries of the segments.

const (
	insertExpiriesQuery = `INSERT INTO expiries SELECT unnest($1::bytea[]) ON CONFLICT DO NOTHING`
	selectExpiriesQuery = `SELECT entry FROM expiries WHERE entry >= $1 AND entry < $2 ORDER BY entry LIMIT $3`
	// deleteExpiriesQuery deletes up to $3 entries, and returns their number and the last one.
	deleteExpiriesQuery = `WITH deleted AS (
		DELETE FROM expiries WHERE entry = ANY(ARRAY(` + selectExpiriesQuery + `)) RETURNING entry)
	SELECT (SELECT count(*) FROM deleted), (SELECT entry FROM deleted ORDER BY entry DESC LIMIT 1)`
)

// newRow returns the row of key, whose content is packed.
func newRow(key []byte, content cell) *pb.Row {
	row := &pb.Row{Key: key}
	row.Version, row.Value, row.ExpireTime = store.UnpackValue(content.version, content.value)
	return row
}

// addPut adds write, and its entry of the expiry index if it has a deadline.
func (s *segment) addPut(write *store.Write, sequence uint64) {
	version, value := store.PackValue(&s.buffer, write.Version, write.Value, write.ExpireTime)
	s.addWrite(write.Key, cell{s.valueArena.clone(value), version}, sequence)
	if write.ExpireTime != 0 {
		s.buffer = store.AppendExpiryEntry(s.buffer[:0], write.ExpireTime, write.Key)
		s.expiries.Insert(viewString(s.keyArena.clone(s.buffer)))
		s.byteCount += int64(len(s.buffer) + indexBytes)
	}
}

// expiryPage is the part of the expiries table that an ExpiryScan needs.
type expiryPage struct {
	scan    *pb.ExpiryScan
	entries [][]byte
}

func (p *expiryPage) queueQuery(batch *pgx.Batch) {
	batch.Queue(selectExpiriesQuery, p.scan.Start, p.scan.End, p.scan.Limit+1).Query(func(rows pgx.Rows) error {
		var data arena
		for rows.Next() {
			p.entries = append(p.entries, data.clone(rows.RawValues()[0]))
		}
		return rows.Err()
	})
}

// setResult merges the fetched page p with the segments of s.
func (p *expiryPage) setResult(result *pb.ReadResult, s *snapshot) {
	entries, end := p.entries, p.scan.End
	if len(entries) > int(p.scan.Limit) {
		end = entries[p.scan.Limit]
	}
	s.mutex.RLock()
	for _, current := range s.segments {
		count := uint32(0)
		current.expiries.Ascend(viewString(p.scan.Start), func(entry string) bool {
			if entry >= viewString(end) {
				return false
			}
			count++
			if count > p.scan.Limit {
				end = []byte(entry)
				return false
			}
			entries = append(entries, []byte(entry))
			return true
		})
	}
	s.mutex.RUnlock()
	store.SetExpiryEntries(result, p.scan, entries, end)
}

// queueExpiries queues the insertion of the index entries of w.
func (w *mergedWrite) queueExpiries(batch *pgx.Batch) {
	var entries [][]byte
	for index, key := range w.keys {
		if _, _, expireTime := store.UnpackValue(uint64(w.versions[index]), w.values[index]); expireTime != 0 {
			entries = append(entries, store.AppendExpiryEntry(nil, expireTime, key))
		}
	}
	if len(entries) > 0 {
		batch.Queue(insertExpiriesQuery, entries)
	}
}

// deleteExpiries deletes the index entries of the deadlines from the checkpoint up to expiredThrough.
func (f *flusher) deleteExpiries(ctx context.Context, expiredThrough int64) error {
	start := store.AppendExpiryEntry(nil, f.claimed.state.ExpiredThrough+1, nil)
	end := store.AppendExpiryEntry(nil, expiredThrough+1, nil)
	for count := maxDeleteRows; count == maxDeleteRows && bytes.Compare(start, end) < 0; {
		if err := f.runFenced(ctx, f.sessions[0], func(batch *pgx.Batch) {
			batch.Queue(deleteExpiriesQuery, start, end, maxDeleteRows).QueryRow(scanInto(&count, &start))
		}); err != nil {
			return err
		}
	}
	return nil
}
