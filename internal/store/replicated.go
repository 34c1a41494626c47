package store

import (
	"errors"
	"fmt"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// A batch with Replicated is one batch of the primary, or a part of it that ends between two transactions. Its spans
// only skip the entries that stale relays have queued. While the standby copies, such a batch also has Restore.

// isExpectedKind reports whether a cluster with state takes batches of the kind of batch.
func isExpectedKind(state *pb.State, batch *pb.Batch) bool {
	role := state.Replication.GetRole()
	switch {
	case batch.Replicated.GetIsPromotion():
		return CanPromote(state) && batch.Replicated.FallbackSequence == state.Replication.Fallback.GetSequence()
	case batch.Replicated != nil && role != pb.Replication_ROLE_STANDBY:
		return false
	case batch.Replicated.GetBeginsNewCopy():
		return HasPromotableRows(state) && state.Sequence > 0 && batch.Replicated.Copy != nil && batch.Restore != nil && !batch.Restore.Last
	default:
		return (batch.Restore != nil) == state.Restoring
	}
}

// applyReplicated advances state.Replication past batch. It must precede the other changes of state.
func applyReplicated(state *pb.State, batch *pb.Batch) {
	replicated := batch.Replicated
	if replicated.IsPromotion {
		applyPromotion(state, batch)
		return
	}
	next := state.Replication.CloneVT()
	if replicated.BeginsNewCopy {
		next.Fallback = newFallback(state)
	} else if replicated.Copy == nil || isCopyPromotable(replicated.Copy, replicated.Position) {
		next.Fallback = nil
	}
	next.Position, next.Copy, next.Failure = replicated.Position.CloneVT(), replicated.Copy.CloneVT(), ""
	state.Replication = next
}

// maxCompressedEventBytes limits the events that CompressEvents compresses, and so what a batch can make a reader allocate.
const maxCompressedEventBytes = 8 << 20

// CompressEvents compresses replicated.Events if that saves enough. A standby's log is otherwise twice its primary's.
func CompressEvents(replicated *pb.ReplicatedChanges) {
	if len(replicated.Events) > maxCompressedEventBytes {
		return
	} else if block, isSmaller := wire.AppendCompressed(nil, replicated.Events); isSmaller {
		replicated.Events, replicated.HasCompressedEvents = block, true
	}
}

// decompressEvents returns replicated.Events as they were before CompressEvents. replicated may be nil.
func decompressEvents(replicated *pb.ReplicatedChanges) ([]byte, error) {
	if !replicated.GetHasCompressedEvents() {
		return replicated.GetEvents(), nil
	}
	return wire.AppendDecompressed(nil, replicated.Events, maxCompressedEventBytes)
}

// appendReplicated appends the writes and outcomes of c.Batch.Replicated.
func (c *Changes) appendReplicated() error {
	replicated := c.Batch.Replicated
	packed, err := decompressEvents(replicated)
	if err != nil {
		return err
	} else if replicated.GetHasCompressedEvents() {
		c.decompressedBytes = len(packed)
	}
	for events := txn.NewReader(packed); events.Len() > 0; {
		if err := c.event.Decode(events.ReadBytes()); err != nil {
			return err
		}
		c.addLabel(c.event.Version, []byte(c.event.Label))
		for index := range c.event.Changes {
			change := &c.event.Changes[index]
			write := Write{
				Kind: change.Kind, Key: change.Key, Value: change.Value, Version: c.event.Version, ExpireTime: change.ExpireTime,
			}
			if change.Kind == txn.MutationDeleteRange {
				write.Value = change.End
			}
			if change.Previous != nil {
				c.replicatedPrevious = AppendPreviousValue(c.replicatedPrevious, change.Key, change.Previous)
			}
			c.Writes = append(c.Writes, write)
		}
	}
	for outcomes := txn.NewReader(replicated.GetOutcomes()); outcomes.Len() > 0; {
		c.Outcomes = append(c.Outcomes, outcomes.ReadBytes())
	}
	return nil
}

func validateReplicated(batch *pb.Batch) error {
	var entryCount int
	for _, span := range batch.Spans {
		entryCount += int(span.Count)
	}
	for _, result := range batch.Results {
		if txn.Status(result) != StatusSkipped {
			return errors.New("it is replicated, but decides a queue entry")
		}
	}
	if len(batch.Results) != entryCount {
		return fmt.Errorf("it has %d results for %d entries", len(batch.Results), entryCount)
	}
	packed, err := decompressEvents(batch.Replicated)
	if err != nil {
		return err
	}
	var event txn.Event
	lastVersion := batch.FirstVersion - 1
	for events := txn.NewReader(packed); events.Len() > 0; lastVersion = event.Version {
		if err := event.Decode(events.ReadBytes()); err != nil {
			return err
		} else if event.Version <= lastVersion || event.Version > batch.LastVersion {
			return fmt.Errorf("an event has version %d, expected %d to %d", event.Version, lastVersion+1, batch.LastVersion)
		}
		for index := range event.Changes {
			if err := validateChange(&event.Changes[index]); err != nil {
				return fmt.Errorf("change %d of version %d: %w", index, event.Version, err)
			}
		}
	}
	for outcomes := txn.NewReader(batch.Replicated.Outcomes); outcomes.Len() > 0; {
		if _, err := txn.Record(outcomes.ReadBytes()).Decode(); err != nil {
			return fmt.Errorf("replicated outcome: %w", err)
		}
	}
	if batch.Restore != nil {
		return validateRestore(batch)
	}
	return nil
}

func validateChange(change *txn.Change) error {
	isValid := len(change.Key) > 0 && len(change.Key) <= txn.MaxKeyBytes && len(change.Value) <= txn.MaxValueBytes
	if change.Kind == txn.MutationDeleteRange {
		isValid = txn.Range{Start: change.Key, End: change.End}.Validate() == nil
	}
	if !isValid || change.ExpireTime < 0 {
		return fmt.Errorf("it has kind %d, a key of %d bytes, a value of %d bytes, an end of %d bytes and expire_time %d",
			change.Kind, len(change.Key), len(change.Value), len(change.End), change.ExpireTime)
	}
	return nil
}
