package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
)

const (
	// maxWatchedVersions limits the memory of a run with watches to about 2 GB.
	maxWatchedVersions = 50_000_000
	// watchTimeout limits the waits for the watches to open, and to reach the last version.
	watchTimeout = time.Minute
)

// WatchResult describes the watches of a run. The delays are from a verdict's arrival at its client.
type WatchResult struct {
	WatchCount int `json:"watches"`
	// Players covers the watches of players, and Keyspace the watch of all keys.
	Players  WatchDelays `json:"players"`
	Keyspace WatchDelays `json:"keyspace"`
}

// WatchDelays leaves out the warm-up, except in EventCount. A change that precedes its verdict counts as 0.
type WatchDelays struct {
	EventCount uint64  `json:"events"`
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	Max        float64 `json:"max_ms"`
}

func (d WatchDelays) String() string {
	return fmt.Sprintf("%d transactions, p50 %.2f ms, p99 %.2f ms, max %.2f ms after the verdict",
		d.EventCount, d.P50, d.P99, d.Max)
}

func (o *Options) validateWatches() error {
	switch {
	case o.WatchCount == 0:
		return nil
	case o.WatchCount < 0 || o.WatchCount > o.Workload.PlayerCount:
		return fmt.Errorf("--watches is %d, expected 0 to --players (%d)", o.WatchCount, o.Workload.PlayerCount)
	case len(o.Rates) > 1 || o.Search || len(o.Events) > 0 || o.Part != Whole || o.OldBinary != "" ||
		o.Connection.Transport == transportRESP:
		return errors.New("--watches requires one --rate, and excludes --search, --events, --part, --old-binary " +
			"and --transport resp")
	case o.Rates[0]*(o.Warmup+o.Duration).Seconds() > maxWatchedVersions:
		return fmt.Errorf("--watches allows at most %d transactions; lower --rate or --duration", maxWatchedVersions)
	}
	return nil
}

// versionSighting is when a client or the watch of all keys learned of a version, and a part of its ID.
type versionSighting struct {
	time loadgen.Time
	id   uint64
}

// sightings is indexed by the distance from the version after watchRun.startVersion.
type sightings []versionSighting

func (s *sightings) set(index uint64, instant loadgen.Time, id seqkv.ID) {
	if index >= maxWatchedVersions*2 {
		return
	}
	if missingCount := int(index) + 1 - len(*s); missingCount > 0 {
		*s = append(*s, make(sightings, missingCount)...)
	}
	(*s)[index] = versionSighting{instant, binary.BigEndian.Uint64(id[8:])}
}

// watchRun watches all keys. It checks that watch against the verdicts, and those of the workers against it.
type watchRun struct {
	players watchedPlayers

	mutex        sync.Mutex
	startVersion uint64
	verdicts     sightings
	// The fields below belong to receiveEvents until done has its result.
	arrivals sightings
	expected watchTally
	tallies  []watchTally
	done     chan error
	// readyVersions has the commit by which each worker says that its watches are open.
	readyVersions chan uint64
}

// observeRecord gets the record of each transaction.
func (r *runner) observeRecord(record *loadgen.Record) {
	r.auditor.observe(record)
	if w := &r.watches; r.options.WatchCount > 0 && record.State == loadgen.StateCommitted {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.verdicts.set(record.Version-w.startVersion-1, record.End, record.ID)
	}
}

func (r *runner) commitWatchControl(ctx context.Context, mutation seqkv.Mutation) (uint64, error) {
	transaction := &seqkv.Transaction{ID: r.db.NewID(), Mutations: []seqkv.Mutation{mutation}}
	outcome, err := retryTransient(ctx, func() (*seqkv.Outcome, error) { return r.db.Commit(ctx, transaction) })
	if err != nil {
		return 0, err
	} else if outcome.Status != seqkv.StatusCommitted {
		return 0, fmt.Errorf("commit of %s has %s", mutation.Key, outcome.Status)
	}
	return outcome.Version, nil
}

func (r *runner) startWatches(ctx context.Context) error {
	if r.options.WatchCount == 0 {
		return nil
	}
	r.logf("starting %d watches of players and one of all keys", r.options.WatchCount)
	version, err := r.commitWatchControl(ctx, seqkv.Mutation{Kind: seqkv.MutationPut, Key: []byte(watchControlKey)})
	if err != nil {
		return err
	}
	r.auditor.observe(&loadgen.Record{State: loadgen.StateCommitted, Version: version})
	watcher, err := r.db.Watch(ctx, seqkv.WatchRequest{AfterVersion: version, HasAfterVersion: true})
	if err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, watcher.Close)
	w := &r.watches
	w.mutex.Lock()
	w.players, w.startVersion = watchedPlayers{r.options.WatchCount, r.options.Workload.PlayerCount}, version
	w.mutex.Unlock()
	w.done, w.readyVersions = make(chan error, 1), make(chan uint64, r.options.NodeCount)
	go func() { w.done <- w.receiveEvents(ctx, watcher, r.options.NodeCount) }()
	timeout := time.After(watchTimeout)
	for range r.options.NodeCount {
		select {
		case version := <-w.readyVersions:
			r.auditor.observe(&loadgen.Record{State: loadgen.StateCommitted, Version: version})
		case err := <-w.done:
			return fmt.Errorf("watch of all keys: %w", err)
		case <-timeout:
			return fmt.Errorf("the workers did not open their watches within %s", watchTimeout)
		}
	}
	return nil
}

// receiveEvents returns once every worker has stored its tally.
func (w *watchRun) receiveEvents(ctx context.Context, watcher seqkv.Watcher, workerCount int) error {
	changeCounts := map[int]int{}
	for version := w.startVersion; len(w.tallies) < workerCount; {
		event, err := watcher.Next(ctx)
		switch {
		case err != nil:
			return err
		case len(event.Changes) == 0:
			continue
		case event.Version <= version:
			return fmt.Errorf("version %d follows version %d", event.Version, version)
		}
		version = event.Version
		w.arrivals.set(version-w.startVersion-1, loadgen.Now(), event.ID)
		clear(changeCounts)
		for _, change := range event.Changes {
			if player, ok := parsePlayer(change.Key); ok && w.players.contains(player) {
				changeCounts[player]++
			} else if bytes.HasPrefix(change.Key, []byte(watchReadyPrefix)) {
				w.readyVersions <- version
			} else if bytes.HasPrefix(change.Key, []byte(watchResultPrefix)) {
				w.tallies = append(w.tallies, watchTally{})
				if err := json.Unmarshal(change.Value, &w.tallies[len(w.tallies)-1]); err != nil {
					return err
				}
			}
		}
		for player, changeCount := range changeCounts {
			w.expected.addEvent(version, player, changeCount)
		}
	}
	return nil
}

var firstPlayerPrefix = workload.AppendPlayerPrefix(nil, 0)

// parsePlayer returns the player whose prefix key has.
func parsePlayer(key []byte) (int, bool) {
	start, end := bytes.IndexByte(firstPlayerPrefix, '/')+1, len(firstPlayerPrefix)-1
	if len(key) <= end || !bytes.HasPrefix(key, firstPlayerPrefix[:start]) || key[end] != '/' {
		return 0, false
	}
	player, err := strconv.Atoi(string(key[start:end]))
	return player, err == nil
}

// finishWatches follows the audit, which does not expect its commits.
func (r *runner) finishWatches(ctx context.Context) error {
	if r.options.WatchCount == 0 {
		return nil
	}
	w := &r.watches
	end := seqkv.Mutation{Kind: seqkv.MutationDelete, Key: []byte(watchControlKey)}
	for timeout := time.After(watchTimeout); ; {
		if _, err := r.commitWatchControl(ctx, end); err != nil {
			return err
		}
		select {
		case err := <-w.done:
			if err == nil {
				r.recording.Watches, err = w.summarize(r.options.Warmup)
			}
			if err != nil {
				return fmt.Errorf("check of the watches failed: %w", err)
			}
			return nil
		case <-timeout:
			return fmt.Errorf("the watches did not reach the last version within %s", watchTimeout)
		case <-time.After(time.Second):
		}
	}
}

func (w *watchRun) summarize(warmup time.Duration) (*WatchResult, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var actual watchTally
	var playerSamples, keyspaceSamples []watchSample
	for _, tally := range w.tallies {
		actual.EventCount, actual.ChangeCount = actual.EventCount+tally.EventCount, actual.ChangeCount+tally.ChangeCount
		actual.Checksum, actual.Error = actual.Checksum+tally.Checksum, cmp.Or(actual.Error, tally.Error)
		playerSamples = append(playerSamples, tally.Samples...)
	}
	if actual.Error != "" {
		return nil, errors.New(actual.Error)
	}
	if actual.EventCount != w.expected.EventCount || actual.ChangeCount != w.expected.ChangeCount ||
		actual.Checksum != w.expected.Checksum {
		return nil, fmt.Errorf("the watches of players received %+v, expected %+v", actual, w.expected)
	}
	for index, verdict := range w.verdicts {
		version := w.startVersion + 1 + uint64(index)
		if verdict.time == 0 {
			continue
		}
		if index >= len(w.arrivals) || w.arrivals[index].id != verdict.id {
			return nil, fmt.Errorf("the watch of all keys lacks the transaction with version %d", version)
		}
		keyspaceSamples = append(keyspaceSamples, watchSample{version, w.arrivals[index].time})
	}
	if len(keyspaceSamples) == 0 {
		return nil, errors.New("no transaction committed")
	}
	start := keyspaceSamples[0].Time.Add(warmup)
	return &WatchResult{
		WatchCount: w.players.Count, Players: w.computeDelays(playerSamples, start, actual.EventCount),
		Keyspace: w.computeDelays(keyspaceSamples, start, uint64(len(keyspaceSamples))),
	}, nil
}

// computeDelays uses the samples whose verdict arrived from start on.
func (w *watchRun) computeDelays(samples []watchSample, start loadgen.Time, eventCount uint64) WatchDelays {
	var delays []time.Duration
	for _, sample := range samples {
		index := sample.Version - w.startVersion - 1
		if index < uint64(len(w.verdicts)) && w.verdicts[index].time >= start {
			delays = append(delays, max(sample.Time.Sub(w.verdicts[index].time), 0))
		}
	}
	if len(delays) == 0 {
		return WatchDelays{EventCount: eventCount}
	}
	slices.Sort(delays)
	getPercentile := func(percent int) float64 { return loadgen.ToMilliseconds(delays[(len(delays)-1)*percent/100]) }
	return WatchDelays{EventCount: eventCount, P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}
