package partition

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Every record waits for the replication and the sync of those before it. So the leader appends a large
// record as fragments, which a lane.Window paces and between which other records pass, and then an
// assembly that lists them. The entry gets its position from the assembly. See journal/lanes.md.
//
// The element of both kinds starts with the term in which the leader meant to append the whole series.
// A record that was appended in another term has no effect. The rest of a recordFragment is bytes of the
// large record. The rest of a recordAssembly is the expanded size and the log indexes of the fragments.

// isLarge reports whether r, which may be compressed, is one entry that takes the large lane.
func (r record) isLarge() bool {
	return r.hasEntries() && r.getCount() == 1 && r.getExpandedBytes() > lane.MaxSmallBytes
}

func newSeriesRecord(kind recordKind, clusterTime int64, term uint64, content []byte) record {
	element := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), term)
	r := newRecord(kind, 2*binary.MaxVarintLen64+len(content))
	r.setTime(clusterTime)
	binary.LittleEndian.PutUint32(r[10:], 1)
	return append(append(binary.AppendUvarint(r, uint64(len(element)+len(content))), element...), content...)
}

// parseSeries returns the term and the rest of a fragment or an assembly.
func (r record) parseSeries() (term uint64, content []byte) {
	elements := r.getElements()
	element := elements.ReadBytes()
	term, size := binary.Uvarint(element)
	return term, element[max(size, 0):]
}

func (r record) isInSeries() bool {
	return r.getKind() == recordFragment || r.getKind() == recordAssembly
}

// isEffectiveIn reports whether r, which is in a series, counts if it is appended in term.
func (r record) isEffectiveIn(term uint64) bool {
	seriesTerm, _ := r.parseSeries()
	return seriesTerm == term
}

// parseAssembly returns no indexes if r is malformed.
func (r record) parseAssembly() (expandedBytes int, logIndexes []uint64) {
	_, content := r.parseSeries()
	reader := txn.NewReader(content)
	size := reader.ReadUvarint()
	for reader.Len() > 0 && !reader.Failed() {
		logIndexes = append(logIndexes, reader.ReadUvarint())
	}
	if reader.Failed() || size < recordHeaderBytes || size > maxExpandedBytes {
		return 0, nil
	}
	return int(size), logIndexes
}

// readAssembly returns the expanded form of the record that the committed assembly stands for.
func (r *Replica) readAssembly(assembly record) (record, error) {
	_, logIndexes := assembly.parseAssembly()
	entries, err := r.Log.ReadEntries(logIndexes)
	if err != nil {
		return nil, err
	}
	parts := make([][]byte, len(entries))
	for index, entry := range entries {
		fragment := record(entry.Data)
		if len(fragment) < recordHeaderBytes || fragment.getKind() != recordFragment {
			return nil, txn.ErrMalformed.Withf("record %d of partition %d is not a fragment", entry.Index, r.partition)
		}
		_, parts[index] = fragment.parseSeries()
	}
	data := record(slices.Concat(parts...))
	if _, err := data.decode(); err != nil {
		return nil, err
	}
	return data.expand()
}

// applySeries applies a fragment or an assembly that was appended in term. It requires r.mutex.
func (r *Replica) applySeries(logIndex, term uint64, data record) error {
	if !data.isEffectiveIn(term) {
		return errLeadershipLost
	}
	r.openSeriesTerm = term
	if data.getKind() == recordAssembly {
		r.openSeriesTerm = 0
		r.entries.add(logIndex, data, r.time, 0)
	}
	return nil
}

// proposeLarge appends data, which is large, at the pace of the window. It blocks until data is in the
// log. After an error done is not called, and data has no effect.
func (r *Replica) proposeLarge(data record, done resultFunc) error {
	leader := r.Log.GetLeader()
	if !leader.IsLocal {
		return consensus.ErrNotLeader
	}
	expanded, err := data.expand()
	if err != nil {
		return err
	}
	r.awaitStorage()
	if len(data) > 2*r.window.GetFragmentBytes() {
		return r.proposeSeries(leader.Term, data, expanded, done)
	}
	return r.limitUnapplied(expanded, done, func(done resultFunc) error {
		_, err := r.appendPaced(data, expanded, r.newEntryProposer(expanded), done)
		return err
	})
}

// appendPaced is appendRecord, but first waits for the window.
func (r *Replica) appendPaced(data, expanded record, propose proposeFunc, done resultFunc) (uint64, error) {
	fragment, err := r.window.Reserve(r.Log.Context(), len(data), &r.config.Endpoint.LaneActivity)
	if err != nil {
		return 0, errLeadershipLost
	}
	logIndex, err := r.appendRecord(data, expanded, nil, propose, func(state *pb.State, err error) {
		r.window.Acknowledge(fragment)
		done(state, err)
	})
	if err != nil {
		r.window.Acknowledge(fragment)
	}
	return logIndex, err
}

// proposeSeries appends one series at a time, so that the log can be truncated between any two.
func (r *Replica) proposeSeries(term uint64, data, expanded record, done resultFunc) error {
	select {
	case r.seriesTurn <- struct{}{}:
		defer func() { <-r.seriesTurn }()
	case <-time.After(timing.RequestTimeout):
		return txn.ErrOverloaded.Withf("log is busy with other large entries; the request was not enqueued")
	}
	content, propose := binary.AppendUvarint(nil, uint64(len(expanded))), r.newEntryProposer(expanded)
	for offset := 0; offset < len(data); {
		size := min(len(data)-offset, r.window.GetFragmentBytes())
		fragment := newSeriesRecord(recordFragment, r.config.Clock.Now(), term, data[offset:offset+size])
		logIndex, err := r.appendPaced(fragment, fragment, propose, func(*pb.State, error) {})
		if err == nil && r.isLeaderOf(term) {
			// A series that has started may use the log's reserve.
			content, propose, offset = binary.AppendUvarint(content, logIndex), r.Log.ProposeControl, offset+size
		} else if offset == 0 || !r.awaitRetry(term) {
			return cmp.Or(err, error(errLeadershipLost))
		}
	}
	return r.limitUnapplied(expanded, done, func(done resultFunc) error {
		for assembly := newSeriesRecord(recordAssembly, r.config.Clock.Now(), term, content); ; {
			if _, err := r.appendRecord(assembly, expanded, nil, propose, done); err == nil || !r.awaitRetry(term) {
				return err
			}
		}
	})
}

func (r *Replica) isLeaderOf(term uint64) bool {
	leader := r.Log.GetLeader()
	return leader.IsLocal && leader.Term == term
}

// awaitRetry reports, after a delay, whether a series of term must continue. One that was abandoned
// within its term would prevent truncation.
func (r *Replica) awaitRetry(term uint64) bool {
	return wakeup.Sleep(r.Log.Context(), timing.MinRetryDelay) && r.isLeaderOf(term)
}
