package archive

import (
	"bytes"
	"path"
	"slices"
	"sort"
	"strings"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// rowFilter selects what was written to ranges before version. It keeps the delete with that version, which a restore
// of any later one needs if an earlier row has escaped.
type rowFilter struct {
	ranges  []txn.Range
	version uint64
}

// mayMatch reports whether the object with name can have rows that f selects.
func (f rowFilter) mayMatch(name string) bool {
	if s, isSegment := parseSegmentName(name); isSegment {
		return s.start.Version < f.version
	} else if run, isPostings := parsePostingFileName(name); isPostings {
		return run.start.Version < f.version
	}
	return strings.HasPrefix(name, baseDirectory+"/") && strings.HasPrefix(path.Base(name), partPrefix)
}

// matchesObject reports whether data, the content of the object with name, has rows that f selects or is damaged.
func (f rowFilter) matchesObject(name string, data []byte) (isMatch bool) {
	if !f.mayMatch(name) {
		return false
	}
	_, records, err := decodeObject(data)
	if err == nil {
		err = visitRecords(name, records, func(record []byte) error {
			filtered, err := f.filterRecord(name, record)
			isMatch = isMatch || filtered != nil
			return err
		})
	}
	return isMatch || err != nil
}

// findRange returns the element of f.ranges that contains key, or nil.
func (f rowFilter) findRange(key []byte) *txn.Range {
	index := sort.Search(len(f.ranges), func(index int) bool { return bytes.Compare(key, f.ranges[index].End) < 0 })
	if index < len(f.ranges) && f.ranges[index].Contains(key) {
		return &f.ranges[index]
	}
	return nil
}

// filterRecord returns a record of the object with name without what f selects, or nil if that is nothing.
func (f rowFilter) filterRecord(name string, record []byte) (filtered []byte, err error) {
	if isPostingFile(name) {
		return f.filterPostings(name, record)
	}
	var message interface{ MarshalVT() ([]byte, error) }
	isChanged := false
	if strings.HasPrefix(name, logDirectory) {
		batch := &pb.ChangeBatch{}
		if message, err = batch, batch.UnmarshalVTUnsafe(record); err == nil {
			isChanged, err = f.filterBatch(batch)
		}
	} else {
		page := &pb.Dump{}
		message, err = page, page.UnmarshalVTUnsafe(record)
		isChanged = f.filterPage(page)
	}
	if err != nil || !isChanged {
		return nil, err
	}
	return message.MarshalVT()
}

func (f rowFilter) filterPage(page *pb.Dump) (isChanged bool) {
	rowCount := len(page.Rows)
	page.Rows = slices.DeleteFunc(page.Rows, func(row *pb.Row) bool {
		return row.Version < f.version && f.findRange(row.Key) != nil
	})
	if isChanged = len(page.Rows) < rowCount; isChanged {
		// It may be an erased key, and only the archiver that read the page used it.
		page.ResumeKey = nil
	}
	return isChanged
}

func (f rowFilter) filterBatch(batch *pb.ChangeBatch) (isChanged bool, err error) {
	var event txn.Event
	events := batch.Events[:0]
	for _, encoded := range batch.Events {
		if err := event.Decode(encoded); err != nil {
			return false, err
		}
		changeCount := len(event.Changes)
		if event.Version < f.version {
			event.Changes = slices.DeleteFunc(event.Changes, f.coversChange)
		}
		isChanged = isChanged || len(event.Changes) < changeCount
		if len(event.Changes) == changeCount {
			events = append(events, encoded)
		} else if len(event.Changes) > 0 {
			events = append(events, txn.AppendEvent(nil, &event))
		}
	}
	batch.Events = events
	return isChanged, nil
}

// coversChange reports whether change affects only keys of f.ranges. The delete of a whole range is kept: it names only
// what the erasure does, and may be that of an earlier erasure.
func (f rowFilter) coversChange(change txn.Change) bool {
	keyRange := f.findRange(change.Key)
	if keyRange == nil || change.Kind != txn.MutationDeleteRange {
		return keyRange != nil
	}
	isWhole := bytes.Equal(change.Key, keyRange.Start) && bytes.Equal(change.End, keyRange.End)
	return !isWhole && len(change.End) > 0 && bytes.Compare(change.End, keyRange.End) <= 0
}
