// Package consumer implements named consumers on reads, commits and watches. The keys of a consumer are hashed into
// partitions, each of which has a stored position and at most one member. Any node can serve any call, and keeps only
// the open watches of recent ones. See docs/internals/change-feed.md and journal/consumers.md.
package consumer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// idleReportAge is how long the report of a member that it has no changes counts as current.
	idleReportAge = 3 * pollInterval
	// recordingDuration is how long previous values are recorded for a consumer without calls.
	recordingDuration = 60 * 24 * time.Hour
)

// Database is a node.
type Database interface {
	Scan(context.Context, txn.ScanRequest) (*txn.ScanResponse, error)
	Commit(context.Context, *txn.Transaction) (*txn.Outcome, error)
	GetOutcome(context.Context, txn.ID) (*txn.Outcome, error)
	Watch(context.Context, txn.WatchRequest) (txn.Watcher, error)
	// RecordPreviousValues makes the cluster record the previous values of keyRange for owner, for between half of
	// duration and all of it. A zero duration ends that.
	RecordPreviousValues(ctx context.Context, owner string, keyRange txn.Range, duration time.Duration) error
	NewID() txn.ID
}

// Service is the operations on consumers. A Coordinator has their descriptions.
type Service interface {
	CreateConsumer(context.Context, txn.ConsumerConfig) error
	DeleteConsumer(ctx context.Context, name string) error
	ListConsumers(ctx context.Context, name string) ([]txn.ConsumerStatus, error)
	Consume(context.Context, txn.ConsumeRequest) (*txn.ConsumeResponse, error)
}

// Coordinator serves the consumers of one node. It is safe for concurrent use, and its calls return within 5 s.
type Coordinator struct {
	database Database
	streams  streamPool
}

// NewCoordinator returns a Coordinator on database.
func NewCoordinator(database Database) *Coordinator { return &Coordinator{database: database} }

func (c *Coordinator) getTime() int64 { return c.database.NewID().Time() }

// commitCheckpoints writes checkpoints together, and deletes the keys of those without a value. It returns the new
// version, or 0 if a key has changed.
func (c *Coordinator) commitCheckpoints(ctx context.Context, checkpoints ...txn.Checkpoint) (uint64, error) {
	return c.commitTransaction(ctx, newCheckpointTransaction(c.database.NewID(), checkpoints...))
}

func newCheckpointTransaction(id txn.ID, checkpoints ...txn.Checkpoint) *txn.Transaction {
	transaction := &txn.Transaction{ID: id}
	for _, checkpoint := range checkpoints {
		mutation := txn.Mutation{Kind: txn.MutationPut, Key: checkpoint.Key, Value: checkpoint.Value}
		if checkpoint.Value == nil {
			mutation.Kind = txn.MutationDelete
		}
		transaction.Mutations = append(transaction.Mutations, mutation)
		transaction.Conditions = append(transaction.Conditions,
			txn.Condition{Kind: txn.ConditionVersion, Key: checkpoint.Key, Version: checkpoint.Version})
	}
	return transaction
}

// commitTransaction returns the version of transaction, or 0 if another attempt can succeed.
func (c *Coordinator) commitTransaction(ctx context.Context, transaction *txn.Transaction) (uint64, error) {
	outcome, err := c.database.Commit(ctx, transaction)
	switch {
	case errors.Is(err, txn.ErrIDReused):
		return 0, nil
	case err != nil:
		return 0, txn.AsError(err).WithID(txn.ID{})
	case outcome.Status == txn.StatusCommitted:
		return outcome.Version, nil
	case slices.ContainsFunc(outcome.Failures, func(f txn.Failure) bool { return f.Reason == txn.FailureRangeReserved }):
		return 0, txn.ErrUnavailable.Withf("a bulk load has reserved the keys with the prefix %q", KeyPrefix)
	default:
		return 0, nil
	}
}

// selectID returns the ID for the next commit of a call whose caller has chosen callID, which may be zero.
func (c *Coordinator) selectID(callID txn.ID) txn.ID {
	if callID.IsZero() {
		return c.database.NewID()
	}
	return callID
}

func newDecidedIDError(callID txn.ID) error {
	return txn.ErrIDReused.Withf("transaction_id %s already has an outcome; repeat the request with a new one", callID)
}

func (c *Coordinator) requestRecording(ctx context.Context, name string, definition *record) error {
	if !definition.PreviousValues {
		return nil
	}
	return c.database.RecordPreviousValues(ctx, name, txn.PrefixRange(definition.Prefix), recordingDuration)
}

// CreateConsumer creates a consumer. One that exists with the same prefix and previous values keeps its position.
// ctx can be from txn.WithConsumerCallID.
func (c *Coordinator) CreateConsumer(ctx context.Context, config txn.ConsumerConfig) error {
	if err := config.Validate(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	definition := &record{
		Prefix: config.Prefix, PreviousValues: config.PreviousValues, key: getDefinitionKey(config.Name), partitions: allPartitions,
	}
	callID, isDecided := txn.GetConsumerCallID(ctx), false
	for isRecording := !config.PreviousValues; ; isRecording = true {
		states, start, err := loadStates(ctx, c.database.Scan, "")
		index := slices.IndexFunc(states, func(s *state) bool { return s.name == config.Name })
		switch {
		case err != nil:
			return err
		case index >= 0:
			if existing := states[index].definition; !bytes.Equal(existing.Prefix, config.Prefix) ||
				existing.PreviousValues != config.PreviousValues {
				return txn.ErrInvalidArgument.Withf("consumer %q exists with another prefix or previous_values", config.Name)
			} else if !callID.IsZero() && !isDecided {
				// Otherwise a delayed repetition could create the consumer after its deletion.
				if _, err := c.database.GetOutcome(ctx, callID); err != nil {
					return txn.AsError(err).WithID(txn.ID{})
				}
			}
			return c.requestRecording(ctx, config.Name, definition)
		case isDecided:
			return cmp.Or(c.endRecording(ctx, config.Name), newDecidedIDError(callID))
		case len(states) >= txn.MaxConsumers:
			return txn.ErrInvalidArgument.Withf("cluster has its limit of %d consumers", txn.MaxConsumers)
		case config.HasAfterVersion && config.AfterVersion > start.Version:
			return txn.ErrSnapshotUnknown.Withf("after_version is %d, but the last version is %d", config.AfterVersion, start.Version)
		case !isRecording:
			// The first position must follow the start of the recording.
			if err := c.requestRecording(ctx, config.Name, definition); err != nil {
				return err
			}
			continue
		case config.HasAfterVersion && config.AfterVersion < start.Version:
			start = position{Version: config.AfterVersion, Time: cmp.Or(c.findNextCommitTime(ctx, config.AfterVersion), start.Time)}
		}
		var positions positionTable
		positions.advancePartitions(allPartitions, start)
		transaction := newCheckpointTransaction(c.selectID(callID), definition.newCheckpoint(&positions))
		if version, err := c.commitTransaction(ctx, transaction); version != 0 || err != nil {
			return err
		}
		isDecided = !callID.IsZero()
	}
}

// findNextCommitTime returns the time of the first change after version, or 0 if that cannot be read within pollInterval.
func (c *Coordinator) findNextCommitTime(ctx context.Context, version uint64) int64 {
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	watcher, err := c.database.Watch(ctx, txn.WatchRequest{AfterVersion: version, HasAfterVersion: true})
	if err != nil {
		return 0
	}
	defer watcher.Close()
	for {
		if event, err := watcher.Next(ctx); err != nil {
			return 0
		} else if event.CommitTime != 0 {
			return event.CommitTime
		}
	}
}

// DeleteConsumer deletes a consumer, if it exists. No checkpoint of its members commits afterwards.
// ctx can be from txn.WithConsumerCallID.
func (c *Coordinator) DeleteConsumer(ctx context.Context, name string) error {
	if err := txn.ValidateConsumerName("name", name); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	keyRange := txn.PrefixRange(getDefinitionKey(name))
	mutations := []txn.Mutation{{Kind: txn.MutationDeleteRange, Key: keyRange.Start, End: keyRange.End}}
	for callID := txn.GetConsumerCallID(ctx); ; {
		if version, err := c.commitTransaction(ctx, &txn.Transaction{ID: c.selectID(callID), Mutations: mutations}); err != nil {
			return err
		} else if version != 0 {
			return c.endRecording(ctx, name)
		} else if !callID.IsZero() {
			return newDecidedIDError(callID)
		}
	}
}

// endRecording ends the recording of previous values for name, unless a consumer that has been created since needs it.
func (c *Coordinator) endRecording(ctx context.Context, name string) error {
	states, _, err := loadStates(ctx, c.database.Scan, name)
	if err != nil || len(states) > 0 && states[0].definition.PreviousValues {
		return err
	}
	return c.database.RecordPreviousValues(ctx, name, txn.Range{}, 0)
}

// ListConsumers describes the consumer with name, if it exists, or all for an empty name.
func (c *Coordinator) ListConsumers(ctx context.Context, name string) ([]txn.ConsumerStatus, error) {
	if err := txn.ValidateConsumerName("name", name); err != nil && name != "" {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	states, _, err := loadStates(ctx, c.database.Scan, name)
	statuses := make([]txn.ConsumerStatus, len(states))
	for index, s := range states {
		statuses[index] = s.getStatus()
	}
	return statuses, err
}

func (s *state) getStatus() txn.ConsumerStatus {
	status := txn.ConsumerStatus{
		Name: s.name, Prefix: s.definition.Prefix, PreviousValues: s.definition.PreviousValues,
		Version: s.positions.findMinimum(allPartitions).Version,
	}
	lagging := allPartitions
	for _, member := range s.members {
		if member.ExpireTime > s.head.Time {
			status.Members = append(status.Members, member.member)
		}
		if member.IsIdle && s.head.Time-member.RenewTime < idleReportAge.Microseconds() {
			lagging &^= member.partitions
		}
	}
	if oldest := s.positions.findMinimum(lagging); oldest.Version < s.head.Version {
		status.LagVersions = s.head.Version - oldest.Version
		status.Lag = time.Duration(max(s.head.Time-oldest.Time, 0)) * time.Microsecond
	}
	return status
}
