package archive

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxResponseBytes leaves room below the 5 MiB that clients accept.
	// Only a single transaction may exceed usualResponseBytes, which is below the default limit of gRPC clients.
	usualResponseBytes = 3 << 20
	maxResponseBytes   = txn.MaxTransactionBytes + 256<<10
	// A call with a deadline whose previous values take longer than previousTimeout repeats that lookup for one in
	// pageDivisor of its events.
	previousTimeout = 1500 * time.Millisecond
	pageDivisor     = 8
	// maxExpandedDeletes range deletes of a transaction get their removed rows, and maxRangeLookups are read at a time.
	maxExpandedDeletes = 16
	maxRangeLookups    = 16
)

// newEntry divides the changes of event into those in keyRange and the others.
func newEntry(event *txn.Event, keyRange txn.Range) txn.HistoryEntry {
	entry := txn.HistoryEntry{Event: *event}
	entry.Changes = slices.Clone(event.Changes)
	if entry.ClipChanges(keyRange, false); event.ID.IsZero() {
		// The other keys that expired at the same time are unrelated.
		return entry
	}
	for _, change := range event.Changes {
		if deleted := (txn.Range{Start: change.Key, End: change.End}); change.Kind != txn.MutationDeleteRange {
			if !keyRange.Contains(change.Key) {
				entry.OtherKeys = append(entry.OtherKeys, change.Key)
			}
		} else if !txn.NewRangeSet(keyRange).Covers(deleted) {
			entry.OtherRanges = append(entry.OtherRanges, deleted)
		}
	}
	slices.SortFunc(entry.OtherKeys, bytes.Compare)
	entry.OtherKeys, entry.OtherRanges = slices.CompactFunc(entry.OtherKeys, bytes.Equal), txn.NewRangeSet(entry.OtherRanges...)
	return entry
}

// buildEntries returns the entries of as many leading events as one response can have, and at least one.
func (h *historyScan) buildEntries(ctx context.Context, events []*txn.Event) (entries []txn.HistoryEntry, _ error) {
	for {
		entries = entries[:0]
		for _, event := range events {
			entries = append(entries, newEntry(event, h.keyRange))
		}
		if h.request.OmitPrevious || len(entries) == 0 {
			return limitResponse(entries), nil
		}
		attemptContext, cancel := ctx, func() {}
		if _, hasDeadline := ctx.Deadline(); hasDeadline && len(entries) > 1 {
			attemptContext, cancel = context.WithTimeout(ctx, previousTimeout)
		}
		budget := &valueBudget{}
		finishedCount, err := h.query.addPreviousValues(attemptContext, entries, budget, getScanDeadline(ctx, len(entries)))
		isSlow := err != nil && attemptContext.Err() != nil && ctx.Err() == nil
		cancel()
		switch {
		case err != nil && !isSlow:
			return nil, err
		case len(entries) == 1:
			limitExpandedDeletes(&entries[0], newEntry(events[0], h.keyRange).Changes)
			return limitResponse(entries), nil
		case isSlow || budget.isExceeded():
			events = events[:(len(events)+pageDivisor-1)/pageDivisor]
		case finishedCount == 0:
			events = events[:1]
		default:
			limitExpandedDeletes(&entries[0], newEntry(events[0], h.keyRange).Changes)
			return limitResponse(entries[:finishedCount]), nil
		}
	}
}

// getScanDeadline returns the deadline for the scans of removed rows in a page of entryCount entries, or zero if ctx has
// no deadline. A page of one entry cannot shrink, so its scans get two thirds of the remaining time of ctx.
func getScanDeadline(ctx context.Context, entryCount int) time.Time {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return time.Time{}
	} else if entryCount > 1 {
		return time.Now().Add(pageTimeout)
	}
	return deadline.Add(-time.Until(deadline) / 3)
}

// limitExpandedDeletes removes the deletes of removed rows from entry, for each range delete whose keys do not fit
// usualResponseBytes. committed has the changes of entry without those.
func limitExpandedDeletes(entry *txn.HistoryEntry, committed []txn.Change) {
	if entry.GetSize() <= usualResponseBytes {
		return
	}
	unexpanded := *entry
	unexpanded.Changes = committed
	remainingBytes, expanded := usualResponseBytes-unexpanded.GetSize(), entry.Changes
	entry.Changes = nil
	for _, original := range committed {
		count, byteCount := 0, 0
		for ; expanded[count].Kind != original.Kind; count++ {
			byteCount += len(expanded[count].Key) + txn.HistoryOverheadBytes
		}
		change := expanded[count]
		if byteCount <= remainingBytes {
			entry.Changes, remainingBytes = append(entry.Changes, expanded[:count]...), remainingBytes-byteCount
		} else if count > 0 {
			change.Previous = nil
		}
		entry.Changes, expanded = append(entry.Changes, change), expanded[count+1:]
	}
}

// limitResponse returns the leading entries that fit a response. If the first does not, it loses previous values.
func limitResponse(entries []txn.HistoryEntry) []txn.HistoryEntry {
	byteCount := 0
	for index := range entries {
		entry := &entries[index]
		if byteCount += entry.GetSize(); byteCount <= usualResponseBytes {
			continue
		} else if index > 0 {
			return entries[:index]
		}
		for position := len(entry.Changes) - 1; position >= 0 && byteCount > maxResponseBytes; position-- {
			if change := &entry.Changes[position]; change.Previous != nil && change.Previous.Exists {
				byteCount, change.Previous = byteCount-len(change.Previous.Value), nil
			}
		}
		return entries[:1]
	}
	return entries
}

// removedRows are those that a range had before a transaction. isComplete says that it had no others, and
// isTimedOut that the scan was incomplete at its deadline.
type removedRows struct {
	rows                   []txn.Item
	isComplete, isTimedOut bool
}

// addPreviousValues completes entries, which are all changes of a range between the first and the last, in either order.
// finishedCount is the number of leading entries in which no scan of removed rows has reached scanDeadline.
func (q *query) addPreviousValues(
	ctx context.Context, entries []txn.HistoryEntry, budget *valueBudget, scanDeadline time.Time,
) (finishedCount int, _ error) {
	ascending, keys := make([]*txn.HistoryEntry, len(entries)), map[string]bool{}
	for index := range entries {
		ascending[index] = &entries[index]
	}
	if entries[0].Version > entries[len(entries)-1].Version {
		slices.Reverse(ascending)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxRangeLookups)
	removed := map[*txn.Change]*removedRows{}
	for _, entry := range ascending {
		deleteCount := 0
		for index := range entry.Changes {
			if change := &entry.Changes[index]; change.Kind != txn.MutationDeleteRange {
				keys[string(change.Key)] = true
			} else if deleteCount++; deleteCount <= maxExpandedDeletes {
				result := &removedRows{}
				removed[change] = result
				group.Go(func() error { return q.findRemovedRows(ctx, change, entry.Version, budget, scanDeadline, result) })
			}
		}
	}
	var state rowMap
	group.Go(func() (err error) {
		state, err = q.readKeysAsOf(ctx, slices.Sorted(maps.Keys(keys)), ascending[0].Version-1, budget)
		return err
	})
	if err := group.Wait(); err != nil {
		return 0, err
	}
	for finishedCount < len(entries) && !hasTimedOutScan(&entries[finishedCount], removed) {
		finishedCount++
	}
	for _, entry := range ascending {
		entry.Changes = replayChanges(entry, state, removed)
	}
	return finishedCount, nil
}

func hasTimedOutScan(entry *txn.HistoryEntry, removed map[*txn.Change]*removedRows) bool {
	for index := range entry.Changes {
		if result := removed[&entry.Changes[index]]; result != nil && result.isTimedOut {
			return true
		}
	}
	return false
}

func (q *query) findRemovedRows(
	ctx context.Context, change *txn.Change, version uint64, budget *valueBudget, deadline time.Time, result *removedRows,
) error {
	if budget.isExceeded() {
		return nil
	}
	keyRange := txn.Range{Start: change.Key, End: change.End}
	rows, continueKey, err := q.scanRows(ctx, keyRange, version-1, txn.MaxHistoryLimit, deadline)
	if errors.Is(err, txn.ErrHistoryTruncated) || errors.Is(err, ErrDamaged) {
		return nil
	}
	for _, row := range rows {
		budget.Add(int64(len(row.Key) + len(row.Value)))
	}
	*result = removedRows{rows: rows, isComplete: continueKey == nil, isTimedOut: continueKey != nil && isPastDeadline(deadline)}
	return err
}

// replayChanges returns the changes of entry with their previous values, and applies them to state.
func replayChanges(entry *txn.HistoryEntry, state rowMap, removed map[*txn.Change]*removedRows) (changes []txn.Change) {
	addChange := func(change txn.Change) {
		if row, isKnown := state[string(change.Key)]; isKnown {
			change.Previous = &txn.PreviousValue{Exists: row.Exists, Value: row.Value, Version: row.Version, ExpireTime: row.ExpireTime}
		}
		changes = append(changes, change)
		state.applyChange(change, entry.Version)
	}
	var deleted txn.RangeSet
	written := map[string]bool{}
	for index := range entry.Changes {
		change := &entry.Changes[index]
		if change.Kind != txn.MutationDeleteRange {
			if _, isKnown := state[string(change.Key)]; !isKnown && deleted.Contains(change.Key) {
				state[string(change.Key)] = txn.Item{Key: change.Key}
			}
			written[string(change.Key)] = true
			addChange(*change)
			continue
		}
		if result := removed[change]; result != nil {
			keyRange, keys := txn.Range{Start: change.Key, End: change.End}, maps.Clone(written)
			for _, row := range result.rows {
				if !written[string(row.Key)] && !deleted.Contains(row.Key) {
					state[string(row.Key)], keys[string(row.Key)] = row, true
				}
			}
			for _, key := range slices.Sorted(maps.Keys(keys)) {
				if row := state[key]; row.Exists && keyRange.Contains(row.Key) {
					addChange(txn.Change{Kind: txn.MutationDelete, Key: row.Key})
				}
			}
			if deleted = deleted.Add(keyRange); result.isComplete {
				change.Previous = &txn.PreviousValue{}
			}
		}
		changes = append(changes, *change)
		state.applyChange(*change, entry.Version)
	}
	return changes
}
