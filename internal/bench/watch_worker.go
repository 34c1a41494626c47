package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
)

const (
	// A put of watchControlKey starts the watches of the workers after its version, and a delete ends them.
	watchControlKey   = "bench/watches/control"
	watchReadyPrefix  = "bench/watches/ready/"
	watchResultPrefix = "bench/watches/result/"
	// watchStartConcurrency limits the watches that one worker opens at once.
	watchStartConcurrency = 64
	// maxWatchSamples keeps a watchTally within one value.
	maxWatchSamples = 4096
)

// watchedPlayers is Count players, evenly spaced among PlayerCount.
type watchedPlayers struct{ Count, PlayerCount int }

func (p watchedPlayers) getPlayer(index int) int { return index * (p.PlayerCount / p.Count) }

func (p watchedPlayers) contains(player int) bool {
	stride := p.PlayerCount / p.Count
	return player%stride == 0 && player/stride < p.Count
}

// watchTally summarizes the transactions that watches of players received. Workers store it as JSON.
type watchTally struct {
	EventCount, ChangeCount, Checksum uint64
	// Samples has the arrivals of the versions that are multiples of 1 << SampleShift.
	Samples     []watchSample
	SampleShift int
	Error       string
}

type watchSample struct {
	Version uint64       `json:"v"`
	Time    loadgen.Time `json:"t"`
}

// addEvent counts a transaction with changeCount changes of player.
func (t *watchTally) addEvent(version uint64, player, changeCount int) {
	t.EventCount, t.ChangeCount = t.EventCount+1, t.ChangeCount+uint64(changeCount)
	t.Checksum += version * version * uint64(player+1)
}

func (t *watchTally) addSample(sample watchSample) {
	isSkipped := func(sample watchSample) bool { return sample.Version%(1<<t.SampleShift) != 0 }
	if len(t.Samples) == maxWatchSamples {
		t.SampleShift++
		t.Samples = slices.DeleteFunc(t.Samples, isSkipped)
	}
	if !isSkipped(sample) && len(t.Samples) < maxWatchSamples {
		t.Samples = append(t.Samples, sample)
	}
}

// playerWatches is the share of one worker.
type playerWatches struct {
	db      *seqkv.DB
	players watchedPlayers
	// endVersion is zero until the coordinator has ended the watches.
	endVersion atomic.Uint64

	mutex sync.Mutex
	tally watchTally
}

// startPlayerWatches runs this worker's share of watchCount watches when the coordinator says so, and then
// stores their tally.
func startPlayerWatches(db *seqkv.DB, spec workload.Spec, watchCount int) error {
	ctx := context.Background()
	control, err := db.Watch(ctx, seqkv.WatchRequest{Prefix: []byte(watchControlKey)})
	if err != nil {
		return err
	}
	p := &playerWatches{db: db, players: watchedPlayers{watchCount, spec.PlayerCount}}
	go func() {
		defer control.Close()
		var watches sync.WaitGroup
		for p.endVersion.Load() == 0 {
			event, err := control.Next(ctx)
			switch {
			case err != nil:
				return
			case len(event.Changes) == 0:
			case event.Changes[0].Kind == seqkv.MutationDelete:
				p.endVersion.Store(event.Version)
			default:
				var starts errgroup.Group
				starts.SetLimit(watchStartConcurrency)
				for index := spec.NodeIndex; index < watchCount; index += spec.NodeCount {
					starts.Go(func() error {
						p.startWatch(ctx, &watches, p.players.getPlayer(index), event.Version)
						return nil
					})
				}
				_ = starts.Wait()
				putReport(ctx, db, watchReadyPrefix, spec.NodeIndex, nil)
			}
		}
		watches.Wait()
		value, _ := json.Marshal(&p.tally)
		putReport(ctx, db, watchResultPrefix, spec.NodeIndex, value)
	}()
	return nil
}

// putReport ignores a failure, because the coordinator reports a key that is missing.
func putReport(ctx context.Context, db *seqkv.DB, prefix string, nodeIndex int, value []byte) {
	_, _ = db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		tx.Put(fmt.Append(nil, prefix, nodeIndex), value)
		return nil
	})
}

func (p *playerWatches) startWatch(ctx context.Context, watches *sync.WaitGroup, player int, version uint64) {
	watcher, err := p.db.Watch(ctx, seqkv.WatchRequest{
		Prefix: workload.AppendPlayerPrefix(nil, player), AfterVersion: version, HasAfterVersion: true,
	})
	watches.Go(func() {
		if err == nil {
			defer watcher.Close()
			err = p.receiveEvents(ctx, watcher, player, version)
		}
		if err != nil {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.tally.Error = fmt.Sprintf("watch of player %d: %v", player, err)
		}
	})
}

// receiveEvents returns at the first event from the end version on. The coordinator keeps committing, so a
// watch that passes that version before endVersion is set gets a further progress mark.
func (p *playerWatches) receiveEvents(ctx context.Context, watcher seqkv.Watcher, player int, version uint64) error {
	for end := uint64(0); end == 0 || version < end; end = p.endVersion.Load() {
		event, err := watcher.Next(ctx)
		if err != nil {
			return err
		}
		if len(event.Changes) > 0 {
			if event.Version <= version {
				return errors.New("versions do not ascend")
			}
			sample := watchSample{event.Version, loadgen.Now()}
			p.mutex.Lock()
			p.tally.addEvent(event.Version, player, len(event.Changes))
			p.tally.addSample(sample)
			p.mutex.Unlock()
		}
		version = event.Version
	}
	return nil
}
