package standby

import (
	"encoding/binary"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxPartBytes is the size of events after which a batch of the primary continues in another batch of the standby.
const maxPartBytes = 4 << 20

// changePart is consecutive transactions of one pb.ChangeBatch.
type changePart struct {
	events, outcomes [][]byte
	// position is that after the part.
	position *pb.ReplicationPosition
}

func getEventVersion(event []byte) uint64 {
	version, _ := binary.Uvarint(event)
	return version
}

// checkContinuity returns txn.ErrHistoryTruncated unless changes is the batch that follows position.
func checkContinuity(position *pb.ReplicationPosition, changes *pb.ChangeBatch) error {
	if changes.Sequence != position.Sequence+1 || changes.FirstVersion > position.Version+1 ||
		changes.LastVersion < position.Version {
		return txn.ErrHistoryTruncated.Withf("batch %d of the primary has the versions %d to %d, and does not continue "+
			"batch %d at version %d; the primary has started another history", changes.Sequence, changes.FirstVersion,
			changes.LastVersion, position.Sequence, position.Version)
	}
	return nil
}

// splitChanges returns what changes has after position, in at least one part. Each part ends with a commit or with the
// batch, and has the outcomes that were decided until then. So the state after it is one that the primary has had.
func splitChanges(changes *pb.ChangeBatch, position *pb.ReplicationPosition, maxBytes int) (parts []changePart) {
	events, outcomes := changes.Events, changes.Outcomes
	if position.Version >= changes.FirstVersion {
		events = slices.DeleteFunc(slices.Clone(events), func(event []byte) bool {
			return getEventVersion(event) <= position.Version
		})
		outcomes = outcomes[countOutcomesThrough(outcomes, position.Version):]
	}
	for count, byteCount := 0, 0; count < len(events)-1; {
		count, byteCount = count+1, byteCount+len(events[count])
		if byteCount < maxBytes {
			continue
		}
		version := getEventVersion(events[count-1])
		outcomeCount := countOutcomesThrough(outcomes, version)
		parts = append(parts, changePart{
			events: events[:count], outcomes: outcomes[:outcomeCount],
			position: &pb.ReplicationPosition{Sequence: position.Sequence, Version: version, Time: changes.Time},
		})
		events, outcomes, count, byteCount = events[count:], outcomes[outcomeCount:], 0, 0
	}
	return append(parts, changePart{
		events: events, outcomes: outcomes,
		position: &pb.ReplicationPosition{Sequence: changes.Sequence, Version: changes.LastVersion, Time: changes.Time},
	})
}

// countOutcomesThrough returns the number of outcomes up to and including the last commit at or below version.
func countOutcomesThrough(outcomes [][]byte, version uint64) (count int) {
	for index, record := range outcomes {
		if commitVersion, _, _ := txn.Record(record).Split(); commitVersion > version {
			break
		} else if commitVersion != 0 {
			count = index + 1
		}
	}
	return count
}

// clipEvents returns the changes of events to the keys below end.
func clipEvents(events [][]byte, end []byte) (clipped [][]byte, err error) {
	if len(end) == 0 {
		return nil, nil
	}
	var event txn.Event
	for _, encoded := range events {
		if err := event.Decode(encoded); err != nil {
			return nil, err
		}
		if event.ClipChanges(txn.Range{End: end}, true); len(event.Changes) > 0 {
			clipped = append(clipped, txn.AppendEvent(nil, &event))
		}
	}
	return clipped, nil
}
