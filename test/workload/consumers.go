package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// ConsumerPrefix has the keys of a ConsumerRun. It is above those of the recorded workload.
const ConsumerPrefix = "~consumer/"

const (
	consumerName = "copy"
	sourcePrefix = ConsumerPrefix + "source/"
	copyPrefix   = ConsumerPrefix + "copy/"
	// The writers and the members each count the changes of transactions, in the transactions themselves.
	writtenCountKey, consumedCountKey = ConsumerPrefix + "written", ConsumerPrefix + "consumed"

	consumerMemberCount, consumerWriterCount = 4, 3
	maxMemberDuration                        = 8 * time.Second
	maxSourceTTL                             = 500 * time.Millisecond
)

// ConsumerRun has writers of a few hot keys, and members of a consumer that join and leave while they copy those keys.
// Each write of the copy requires the previous value of its change. So it fails if a change or an expiry is lost, repeated
// or out of order, or if a previous value is wrong or missing.
type ConsumerRun struct {
	clients                  []*Client
	writers, members         sync.WaitGroup
	stopWriters, stopMembers context.CancelFunc
	failure                  atomic.Pointer[error]
}

// StartConsumerRun creates the consumer. Each writer pauses for up to maxPause between two commits.
func StartConsumerRun(ctx context.Context, clients []*Client, maxPause time.Duration) (*ConsumerRun, error) {
	r := &ConsumerRun{clients: clients}
	if err := r.callUntilSuccess(ctx, func(db *seqkv.DB) error {
		return db.CreateConsumer(ctx, seqkv.ConsumerConfig{Name: consumerName, Prefix: []byte(sourcePrefix), PreviousValues: true})
	}); err != nil {
		return nil, err
	}
	var writerContext, memberContext context.Context
	writerContext, r.stopWriters = context.WithCancel(context.WithoutCancel(ctx))
	memberContext, r.stopMembers = context.WithCancel(context.WithoutCancel(ctx))
	for range consumerWriterCount {
		r.writers.Go(func() {
			for wakeup.Sleep(writerContext, rand.N(maxPause)) {
				// The count in the transaction makes its outcome irrelevant.
				if r.callAnyNode(writeSourceChanges) != nil {
					time.Sleep(errorDelay)
				}
			}
		})
	}
	for range consumerMemberCount {
		r.members.Go(func() {
			for wakeup.Sleep(memberContext, errorDelay) {
				r.runMember(memberContext)
			}
		})
	}
	return r, nil
}

func (r *ConsumerRun) callAnyNode(call func(*seqkv.DB) error) error {
	return r.clients[rand.N(len(r.clients))].execute(call)
}

func (r *ConsumerRun) callUntilSuccess(ctx context.Context, call func(*seqkv.DB) error) error {
	err := r.callAnyNode(call)
	for err != nil && r.failure.Load() == nil && wakeup.Sleep(ctx, errorDelay) {
		err = r.callAnyNode(call)
	}
	return err
}

// writeSourceChanges commits values that are shorter and longer than a digest.
func writeSourceChanges(db *seqkv.DB) error {
	const changeCount = 3
	ctx, cancel := context.WithTimeout(context.Background(), MaxCallDuration)
	defer cancel()
	_, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		tx.Add([]byte(writtenCountKey), changeCount)
		for range changeCount {
			key, value := fmt.Append(nil, sourcePrefix, rand.N(40)), fmt.Append(nil, rand.Int32(), strings.Repeat("x", rand.N(30)))
			switch choice := rand.N(200); {
			case choice == 0:
				tx.DeleteRange(key, []byte(sourcePrefix+":"))
			case choice < 20:
				tx.Delete(key)
			case choice < 40:
				tx.Add(fmt.Append(nil, sourcePrefix, "sum", rand.N(3)), 1)
			case choice < 80:
				tx.Put(key, value, seqkv.WithTTL(time.Millisecond+rand.N(maxSourceTTL)))
			default:
				tx.Put(key, value)
			}
		}
		return nil
	})
	return err
}

// runMember runs one member until it leaves or its node dies.
func (r *ConsumerRun) runMember(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, rand.N(maxMemberDuration))
	defer cancel()
	request := seqkv.ConsumeRequest{
		Name: consumerName, Member: fmt.Sprint(rand.Uint64()), MaxChanges: 1 + rand.N(200), Lease: txn.MinConsumerLease,
	}
	err := r.callAnyNode(func(db *seqkv.DB) error {
		return db.RunConsumer(ctx, request, func(tx *seqkv.Txn, events []*seqkv.Event) error { return copyEvents(tx, events) })
	})
	if ctx.Err() == nil && !errors.Is(err, ErrNodeLost) && !errors.Is(err, seqkv.ErrCanceled) && !errors.Is(err, seqkv.ErrUnavailable) {
		r.failure.CompareAndSwap(nil, new(fmt.Errorf("member has ended: %w", err)))
	}
}

func copyEvents(tx *seqkv.Txn, events []*seqkv.Event) error {
	// written has the values that tx has put or deleted, and deleted its range deletes.
	written, deleted := map[string]*string{}, []seqkv.Range{}
	getCopyKey := func(key []byte) []byte { return append([]byte(copyPrefix), key[len(sourcePrefix):]...) }
	for _, event := range events {
		if !event.ID.IsZero() {
			tx.Add([]byte(consumedCountKey), int64(len(event.Changes)))
		}
		for _, change := range event.Changes {
			key, previous := getCopyKey(change.Key), change.Previous
			if change.Kind == seqkv.MutationDeleteRange {
				keyRange := seqkv.Range{Start: key, End: getCopyKey(change.End)}
				maps.DeleteFunc(written, func(key string, _ *string) bool { return keyRange.Contains([]byte(key)) })
				deleted = append(deleted, keyRange)
				tx.DeleteRange(keyRange.Start, keyRange.End)
				continue
			}
			value, isWritten := written[string(key)]
			switch {
			case previous == nil:
				return fmt.Errorf("change of %s at version %d has no previous value", change.Key, event.Version)
			case isWritten || slices.ContainsFunc(deleted, func(keyRange seqkv.Range) bool { return keyRange.Contains(key) }):
				if previous.Exists != (value != nil) || previous.Exists && string(previous.Value) != *value {
					return fmt.Errorf("change of %s at version %d has the wrong previous value %+v", change.Key, event.Version, previous)
				}
			case previous.Exists:
				tx.RequireValue(key, previous.Value)
			default:
				tx.RequireAbsent(key)
			}
			if written[string(key)] = nil; change.Kind == seqkv.MutationPut {
				written[string(key)] = new(string(change.Value))
				tx.Put(key, change.Value)
			} else {
				tx.Delete(key)
			}
		}
	}
	return nil
}

// Finish stops the writers, waits until the copy and the count are complete, and deletes the consumer and all keys of r.
// It returns the number of changes.
func (r *ConsumerRun) Finish(ctx context.Context) (changeCount string, err error) {
	r.stopWriters()
	r.writers.Wait()
	err = r.callUntilSuccess(ctx, func(db *seqkv.DB) (err error) {
		changeCount, err = compareCopy(ctx, db)
		return err
	})
	r.stopMembers()
	r.members.Wait()
	if failure := r.failure.Load(); failure != nil {
		return "", *failure
	} else if err != nil {
		return "", err
	}
	return changeCount, r.callUntilSuccess(ctx, func(db *seqkv.DB) error {
		keyRange := seqkv.PrefixRange([]byte(ConsumerPrefix))
		_, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error { tx.DeleteRange(keyRange.Start, keyRange.End); return nil })
		return errors.Join(err, db.DeleteConsumer(ctx, consumerName))
	})
}

func compareCopy(ctx context.Context, db *seqkv.DB) (changeCount string, err error) {
	page, err := db.Scan(ctx, seqkv.ScanRequest{Prefix: []byte(ConsumerPrefix)})
	if err != nil {
		return "", err
	}
	sources, copies, counts := map[string]string{}, map[string]string{}, map[string]string{}
	for _, item := range page.Entries {
		if name, isSource := strings.CutPrefix(string(item.Key), sourcePrefix); isSource && item.ExpireTime != 0 {
			return "", fmt.Errorf("%s has not expired", item.Key)
		} else if isSource {
			sources[name] = string(item.Value)
		} else if name, isCopy := strings.CutPrefix(string(item.Key), copyPrefix); isCopy {
			copies[name] = string(item.Value)
		} else {
			counts[string(item.Key)] = string(item.Value)
		}
	}
	if changeCount = counts[writtenCountKey]; changeCount == "" || changeCount != counts[consumedCountKey] || !maps.Equal(sources, copies) {
		return "", fmt.Errorf("the counts are %v, and the copy is %v, expected %v", counts, copies, sources)
	}
	return changeCount, nil
}
