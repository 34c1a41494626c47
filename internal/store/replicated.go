package store

import (
	"errors"
	"fmt"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// A batch with Replicated is one batch of the primary, or a part of it that ends between two transactions. Its spans
// only skip the entries that stale relays have queued. While the standby copies, such a batch also has Restore.

// isExpectedKind reports whether a cluster with state takes batches of the kind of batch.
func isExpectedKind(state *pb.State, batch *pb.Batch) bool {
	role := state.Replication.GetRole()
	switch {
	case batch.Replicated.GetIsPromotion():
		return !state.Restoring && (role == pb.Replication_ROLE_STANDBY || role == pb.Replication_ROLE_FENCED)
	case batch.Replicated != nil && role != pb.Replication_ROLE_STANDBY:
		return false
	default:
		return (batch.Restore != nil) == state.Restoring
	}
}

// applyReplicated advances state.Replication past batch. It must precede the other changes of state.
func applyReplicated(state *pb.State, batch *pb.Batch) {
	current, replicated := state.Replication, batch.Replicated
	if !replicated.IsPromotion {
		next := current.CloneVT()
		next.Position, next.Copy, next.Failure = replicated.Position.CloneVT(), replicated.Copy.CloneVT(), ""
		state.Replication = next
		return
	}
	succession := &pb.Succession{
		Predecessor: current.Peer, Version: state.Version, PredecessorSequence: current.Position.GetSequence(),
		SuccessorSequence: state.Sequence, IsPromotion: true,
	}
	term := current.Term + 1
	if current.Role == pb.Replication_ROLE_FENCED {
		// The peer may have taken over, in the next term.
		term, succession.PredecessorSequence = term+1, current.StandbySequence
	}
	state.Replication = &pb.Replication{
		LineageId: current.LineageId, Term: term, Succession: succession,
		Promotion: &pb.Promotion{LastVersion: state.Version, BaseVersion: batch.LastVersion},
	}
	// Views follow the updates.
	state.UpdateCount++
}

// appendReplicated appends the writes and outcomes of c.Batch.Replicated.
func (c *Changes) appendReplicated() error {
	replicated := c.Batch.Replicated
	for events := txn.NewReader(replicated.GetEvents()); events.Len() > 0; {
		if err := c.event.Decode(events.ReadBytes()); err != nil {
			return err
		}
		for index := range c.event.Changes {
			change := &c.event.Changes[index]
			write := Write{
				Kind: change.Kind, Key: change.Key, Value: change.Value, Version: c.event.Version, ExpireTime: change.ExpireTime,
			}
			if change.Kind == txn.MutationDeleteRange {
				write.Value = change.End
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
	var event txn.Event
	lastVersion := batch.FirstVersion - 1
	for events := txn.NewReader(batch.Replicated.Events); events.Len() > 0; lastVersion = event.Version {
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
