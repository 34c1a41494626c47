package store

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// DefaultFeedRetention is how long the log is kept for change feeds.
	DefaultFeedRetention = 10 * time.Minute
	// IdleFeedBytes limits that log while no feed has been open for the retention. A long log slows the
	// restart of a store process, which a cluster without feeds should not pay for.
	IdleFeedBytes = 64 << 20
)

// maxChangeBatchBytes is the size of events after which a batch continues in another message.
const maxChangeBatchBytes = 4 << 20

// ErrHistoryStalled is the cause of the txn.ErrUnavailable with which a History gives up a read of the log. The
// consumer should continue on another store process.
var ErrHistoryStalled = errors.New("this store cannot read the log")

// History is the retained part of the committed log. Its consumers pull, so none can delay a commit.
type History interface {
	// FollowChanges emits the changes of each batch after afterSequence, in order, as the batches
	// commit, until ctx ends or emit fails. They are valid until emit returns. It returns
	// txn.ErrTruncated if the next batch or its entries are gone from every replica.
	FollowChanges(ctx context.Context, afterSequence uint64, emit func(*Changes) error) error

	// FindSequence returns a batch at or shortly before the last one that ends at or below version.
	// If that one is gone, it returns txn.ErrTruncated or a batch that is gone too.
	FindSequence(ctx context.Context, version uint64) (uint64, error)
}

// ListEvents yields the transactions of c that have changes, in version order. An event is valid until
// the next one. c must not belong to a restore, whose rows are no transactions.
func (c *Changes) ListEvents() iter.Seq[*txn.Event] {
	return func(yield func(*txn.Event) bool) {
		commitTime := GetCommitTime(c.Batch)
		event := &txn.Event{CommitTime: commitTime, ExpiryClockLag: commitTime - c.Batch.Time}
		outcomes, labels := c.Outcomes, c.labels
		encodedPrevious := c.Batch.PreviousValues
		if c.Batch.Replicated != nil {
			encodedPrevious = c.replicatedPrevious
		}
		previous := decodePreviousValues(encodedPrevious)
		for writes := c.Writes; len(writes) > 0; {
			event.Version, event.Changes = writes[0].Version, event.Changes[:0]
			for ; len(writes) > 0 && writes[0].Version == event.Version; writes = writes[1:] {
				event.Changes = append(event.Changes, writes[0].convertToChange())
				if previous != nil {
					event.Changes[len(event.Changes)-1].Previous = previous.applyWrite(&writes[0])
				}
			}
			event.Label, labels = findLabel(labels, event.Version)
			if event.ID, outcomes = findCommitID(outcomes, event.Version); !yield(event) {
				return
			}
		}
	}
}

func (w *Write) convertToChange() txn.Change {
	if w.Kind == txn.MutationDeleteRange {
		return txn.Change{Kind: w.Kind, Key: w.Key, End: w.Value}
	}
	return txn.Change{Kind: w.Kind, Key: w.Key, Value: w.Value, ExpireTime: w.ExpireTime}
}

// commitLabel is the label of the commit with version.
type commitLabel struct {
	version uint64
	text    []byte
}

func (c *Changes) addLabel(version uint64, text []byte) {
	if len(text) > 0 {
		c.labels = append(c.labels, commitLabel{version: version, text: text})
	}
}

// findLabel returns the label of the commit with version, and the labels after that version.
func findLabel(labels []commitLabel, version uint64) (text string, _ []commitLabel) {
	for ; len(labels) > 0 && labels[0].version <= version; labels = labels[1:] {
		if labels[0].version == version {
			text = string(labels[0].text)
		}
	}
	return text, labels
}

// findCommitID returns the ID of the commit with version, or zero, and the outcomes after that version.
func findCommitID(outcomes []txn.Record, version uint64) (txn.ID, []txn.Record) {
	for index, record := range outcomes {
		switch recordVersion, _, _ := record.Split(); {
		case recordVersion == version:
			return record.ID(), outcomes[index+1:]
		case recordVersion > version:
			return txn.ID{}, outcomes[index:]
		}
	}
	return txn.ID{}, nil
}

// NewRestoredError returns the error for a feed whose position precedes batch, which belongs to a restore.
func NewRestoredError(batch *pb.Batch) error {
	if batch.Replicated != nil && !batch.Restore.GetLast() {
		// No feed can continue after batch.LastVersion, so the message must not name it.
		return txn.ErrHistoryTruncated.Withf("the cluster copied its primary as a standby, and lacks the changes during that copy")
	}
	return txn.ErrHistoryTruncated.Withf("the cluster was restored at version %d and has no earlier changes",
		batch.LastVersion)
}

// StreamChangeBatches is History.FollowChanges in wire form. Each message is valid until emit returns.
func StreamChangeBatches(
	ctx context.Context, history History, afterSequence uint64, emit func(*pb.ChangeBatch) error,
) error {
	var events, outcomes [][]byte
	var buffer []byte
	return history.FollowChanges(ctx, afterSequence, func(changes *Changes) error {
		batch := changes.Batch
		if batch.Restore != nil {
			return NewRestoredError(batch)
		} else if _, isActivation := GetActivatedRange(batch); isActivation {
			return NewActivationError(batch)
		}
		events, outcomes, buffer = events[:0], outcomes[:0], buffer[:0]
		var offset uint32
		for event := range changes.ListEvents() {
			if len(buffer) > maxChangeBatchBytes {
				if err := emit(&pb.ChangeBatch{Events: events, EventOffset: offset, IsPartial: true}); err != nil {
					return err
				}
				events, buffer, offset = events[:0], buffer[:0], offset+uint32(len(events))
			}
			start := len(buffer)
			buffer = txn.AppendEvent(buffer, event)
			events = append(events, buffer[start:])
		}
		for _, record := range changes.Outcomes {
			outcomes = append(outcomes, record)
		}
		return emit(&pb.ChangeBatch{
			Sequence: batch.Sequence, FirstVersion: batch.FirstVersion, LastVersion: batch.LastVersion,
			Time: GetClusterTime(batch), ExpiryClockLag: new(batch.CommitClock.GetLag()),
			Horizon: batch.Horizon, MaxIdTime: batch.MaxIdTime,
			ExpiredThrough: batch.ExpiredThrough, MaxExpireTime: batch.MaxExpireTime,
			Events: events, Outcomes: outcomes, EventOffset: offset,
		})
	})
}
