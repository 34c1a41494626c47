package consumer

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxResponseBytes limits the encoded events of a response.
	maxResponseBytes = 2 << 20
	// These bound the Protobuf encoding of an event, a change and a previous value, besides labels, keys and values.
	encodedEventBytes, encodedChangeBytes, encodedPreviousBytes = 80, 32, 32
	// barrierPartition is the one whose member gets the transactions with a range delete.
	barrierPartition = 0
)

// selection collects the response for one member from consecutive events.
type selection struct {
	partitions partitionSet
	// positions are those after events. reached has yet to be applied to them.
	positions positionTable
	reached   position
	// othersVersion is the lowest position of the other members.
	othersVersion uint64
	// hasTime says that the time of the positions is from the feed, and not an estimate.
	hasTime bool

	events []*txn.Event
	// changes is the memory of the changes of events.
	changes []txn.Change
	// room is what remains of the limits. isFull says that the next event cannot be added.
	room   size
	isFull bool
}

type size struct{ changeCount, byteCount int }

func (s *size) subtractChange(change *txn.Change) {
	s.changeCount, s.byteCount = s.changeCount-1, s.byteCount-change.GetSize()-encodedChangeBytes
	if change.Previous != nil {
		s.byteCount -= encodedPreviousBytes
	}
}

func (s size) isNegative() bool { return s.changeCount < 0 || s.byteCount < 0 }

func newSelection(s *state, partitions partitionSet, maxChanges int) *selection {
	return &selection{
		partitions: partitions, positions: s.positions, othersVersion: s.positions.findMinimum(^partitions).Version,
		room: size{changeCount: maxChanges, byteCount: maxResponseBytes},
	}
}

// isStateChange reports whether change affects only the state of consumers, which no consumer gets.
func isStateChange(change *txn.Change) bool {
	return bytes.HasPrefix(change.Key, []byte(KeyPrefix)) &&
		(change.Kind != txn.MutationDeleteRange || bytes.HasPrefix(change.End, []byte(KeyPrefix)))
}

// isBarrier reports whether event has a range delete. That affects keys of every partition, so one member gets the whole
// event, after all earlier changes are committed and before any later one is returned.
func isBarrier(event *txn.Event) bool {
	for index := range event.Changes {
		if change := &event.Changes[index]; change.Kind == txn.MutationDeleteRange && !isStateChange(change) {
			return true
		}
	}
	return false
}

// addEvent takes the changes of event for the member, or sets isFull.
func (s *selection) addEvent(event *txn.Event) {
	partitions, isWhole := s.partitions, isBarrier(event)
	if isWhole && s.positions[barrierPartition].Version >= event.Version {
		partitions = 0
	} else if isWhole {
		partitions = allPartitions
		s.isFull = !s.partitions.hasPartition(barrierPartition) || s.othersVersion < event.Version-1
	}
	if !s.isFull {
		changes, room := s.filterChanges(event, partitions)
		if s.isFull = room.isNegative() && (len(s.events) > 0 || !isWhole); !s.isFull {
			s.appendEvent(event, changes, room)
		} else if len(s.events) == 0 {
			s.addLeadingPartitions(event, changes)
		}
	}
	if s.reached.Version = event.Version; s.isFull {
		s.reached.Version--
	}
	if event.CommitTime != 0 {
		s.reached.Time, s.hasTime = event.CommitTime, true
	}
}

// filterChanges returns the uncommitted changes of event in partitions, and the room that they leave. They are valid until
// the next call, unless they are passed to appendEvent.
func (s *selection) filterChanges(event *txn.Event, partitions partitionSet) ([]txn.Change, size) {
	if cap(s.changes) < len(event.Changes) {
		s.changes = make([]txn.Change, 0, max(len(event.Changes), min(4*(len(s.events)+1), txn.DefaultConsumeChanges)))
	}
	changes, room := s.changes, s.room
	for index := range event.Changes {
		change := &event.Changes[index]
		if partition := txn.GetConsumerPartition(change.Key); partitions.hasPartition(partition) &&
			s.positions[partition].Version < event.Version && !isStateChange(change) {
			changes = append(changes, *change)
			room.subtractChange(change)
		}
	}
	if len(changes) > 0 {
		room.byteCount -= encodedEventBytes + len(event.Label)
	}
	return changes, room
}

func (s *selection) appendEvent(event *txn.Event, changes []txn.Change, room size) {
	if len(changes) > 0 {
		part := *event
		part.Changes, s.changes = slices.Clip(changes), changes[len(changes):]
		s.events, s.room = append(s.events, &part), room
	}
}

// addLeadingPartitions takes the changes of as many partitions as fit, but of at least one. So a handler can commit the
// effects of the largest transaction, or of thousands of expiries, in several steps.
func (s *selection) addLeadingPartitions(event *txn.Event, changes []txn.Change) {
	var costs [partitionCount]size
	for index := range changes {
		costs[txn.GetConsumerPartition(changes[index].Key)].subtractChange(&changes[index])
	}
	var leading partitionSet
	room := s.room
	for partition := range s.partitions.listPartitions() {
		next := size{room.changeCount + costs[partition].changeCount, room.byteCount + costs[partition].byteCount}
		if !next.isNegative() || room == s.room {
			leading, room = leading|1<<partition, next
		}
	}
	changes, room = s.filterChanges(event, leading)
	s.appendEvent(event, changes, room)
	s.positions.advancePartitions(leading, position{Version: event.Version, Time: event.CommitTime})
}

// finishPositions follows the last event. heads are recent snapshots, oldest first, which date a progress mark.
func (s *selection) finishPositions(heads []position) {
	for _, head := range heads {
		if head.Version <= s.reached.Version {
			s.reached.Time, s.hasTime = max(s.reached.Time, head.Time), true
		}
	}
	s.positions.advancePartitions(s.partitions, s.reached)
}
