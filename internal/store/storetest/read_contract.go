package storetest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// checkSnapshot compares keys and a scan of all rows at version with the model, on every process.
// The snapshot may have expired only if it was superseded at least txn.SnapshotAge ago.
func checkSnapshot(t *testing.T, d *Driver, version uint64, keys ...string) {
	t.Helper()
	for index, backend := range d.Backends {
		request := NewKeyRequest(keys...)
		request.Version, request.Scan = &version, &pb.ScanRange{Limit: txn.MaxScanRows, Reverse: index%2 == 1}
		result, err := d.TryRead(backend, request)
		if superseded := d.supersededAt[version]; errors.Is(err, txn.ErrSnapshotExpired) && !superseded.IsZero() &&
			time.Since(superseded) >= txn.SnapshotAge {
			continue
		}
		require.NoError(t, err, "version %d", version)
		require.Equal(t, version, result.Version)
		require.Equal(t, d.Snapshots[version].Get(keys...), d.DecodeValues(request, result), "version %d", version)
		require.Equal(t, d.Snapshots[version].Scan("", "", request.Scan.Reverse), ConvertRows(result.Rows),
			"version %d", version)
	}
}

func testMutations(t *testing.T, d *Driver) {
	d.CheckContent("absent")
	longKey, longValue := strings.Repeat("k", txn.MaxKeyBytes), strings.Repeat("v", 100)
	trade := d.NewWinner(Put("empty", ""), Put("\x00\xff'\";--", "\x00\xff"), Put(longKey, longValue), Add("gold", -50),
		Put("twice", "first"), Put("twice", "second"), Put("deleted", "value"), Delete("deleted"), Delete("absent"))
	trade.Transaction.IdempotencyKey = []byte("trade/1")
	d.Apply(trade, d.NewLoser(Put("loser", "value"), Delete("empty")))
	d.CheckContent("absent", "deleted", "loser")
	d.Apply(d.NewWinner(Delete("twice"), Add("gold", 7)), d.NewWinner(Put("deleted", "again"), Add("gold", 1)))
	d.CheckContent("twice", "gold", "gold")

	request := NewKeyRequest(longKey, "gold", "absent")
	request.Summarize = true
	expected := d.GetModel().Get(longKey, "gold", "absent")
	expected[0].Value = string(txn.AppendValueSummary(nil, []byte(longValue)))
	result := d.Read(d.GetBackend(1), request)
	require.Equal(t, expected, d.DecodeValues(request, result))
	require.GreaterOrEqual(t, result.SummarizedBytes, uint64(len(longValue)))

	request = NewKeyRequest(longKey, "gold", "absent")
	request.OmitsValues, request.Scan = true, &pb.ScanRange{Limit: txn.MaxScanRows}
	expected, expectedRows := d.GetModel().Get(longKey, "gold", "absent"), d.GetModel().Scan("", "", false)
	for _, rows := range [][]Row{expected, expectedRows} {
		for index := range rows {
			rows[index].Value = ""
		}
	}
	result = d.Read(d.GetBackend(1), request)
	require.Equal(t, expected, d.DecodeValues(request, result))
	require.Equal(t, expectedRows, ConvertRows(result.Rows))
}

func testRangeDelete(t *testing.T, d *Driver) {
	keys := []string{"a", "b", "b\x00", "b/1", "b/2", "c", "c\x00", "m", "z"}
	var puts []txn.Mutation
	for _, key := range keys {
		puts = append(puts, Put(key, "old "+key))
	}
	before := d.Apply(d.NewWinner(puts...))
	d.CheckContent()
	d.Apply(d.NewWinner(Put("b/3", "before"), DeleteRange("b", "c"), Put("b/2", "after"), DeleteRange("m", "m")))
	d.CheckContent(append(keys, "b/3")...)
	after := d.State.Version
	d.Apply(d.NewWinner(DeleteRange("", "\xff")))
	d.CheckContent(keys...)
	checkSnapshot(t, d, before.LastVersion, keys...)
	checkSnapshot(t, d, after, keys...)
}

// NewRandomDecisions returns a few winners and losers that put and delete keys, which are sorted.
func (d *Driver) NewRandomDecisions(random *rand.Rand, keys []string) []*Decision {
	var decisions []*Decision
	for range 1 + random.IntN(6) {
		var mutations []txn.Mutation
		for range 1 + random.IntN(4) {
			index := random.IntN(len(keys))
			switch kind := random.IntN(20); {
			case kind == 0:
				mutations = append(mutations, DeleteRange(keys[index], keys[min(index+random.IntN(10), len(keys)-1)]))
			case kind < 5:
				mutations = append(mutations, Delete(keys[index]))
			default:
				mutations = append(mutations,
					Put(keys[index], strings.Repeat(fmt.Sprint(random.Uint32()), random.IntN(5))))
			}
		}
		if random.IntN(4) == 0 {
			decisions = append(decisions, d.NewLoser(mutations...))
		} else {
			decisions = append(decisions, d.NewWinner(mutations...))
		}
	}
	return decisions
}

// testRandomBatches compares random batches over a few keys with the model, at every snapshot.
func testRandomBatches(t *testing.T, d *Driver) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	var keys []string
	for index := range 40 {
		keys = append(keys, fmt.Sprintf("%c/%02d", 'a'+index/2, index))
	}
	var versions []uint64
	for range 30 {
		versions = append(versions, d.Apply(d.NewRandomDecisions(random, keys)...).LastVersion)
		random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
		checkSnapshot(t, d, versions[random.IntN(len(versions))], keys[:5]...)
		slices.Sort(keys)
	}
	d.CheckContent(keys...)
	d.CheckOutcomes()
}

// testAtomicBatches reads while batches commit. Batch n writes version n to keys that span the
// keyspace and decides ID n, so every read must show a prefix of the batches.
func testAtomicBatches(t *testing.T, d *Driver) {
	keys := []string{"a", "m", "z"}
	decisions := make([]*Decision, 40)
	request := NewKeyRequest(keys...)
	request.Scan = &pb.ScanRange{Limit: 10}
	for index := range decisions {
		value := fmt.Sprint(index + 1)
		decisions[index] = d.NewWinner(Put("a", value), Put("m", value), Put("z", value))
		request.OutcomeIds = append(request.OutcomeIds, decisions[index].Transaction.ID[:])
	}
	d.Apply(decisions[0])
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	for _, backend := range d.Backends {
		group.Go(func() {
			for previous := uint64(0); ctx.Err() == nil && !t.Failed(); {
				result, err := d.TryRead(backend, request)
				if !assert.NoError(t, err) {
					return
				}
				assert.GreaterOrEqual(t, result.Version, previous)
				previous = result.Version
				var expected []Row
				for _, key := range keys {
					expected = append(expected, Row{key, fmt.Sprint(result.Version), result.Version})
				}
				assert.Equal(t, expected, d.DecodeValues(request, result))
				assert.Equal(t, expected, ConvertRows(result.Rows))
				for index, record := range result.Outcomes {
					assert.Equal(t, uint64(index) < result.Version, len(record) > 0, "outcome %d at version %d",
						index+1, result.Version)
				}
			}
		})
	}
	for _, decision := range decisions[1:] {
		d.Apply(decision)
	}
}

func testFreshReads(t *testing.T, d *Driver) {
	for round := range 30 {
		batch := d.Apply(d.NewWinner(Put("key", fmt.Sprint(round))))
		request := NewKeyRequest("key", "absent")
		if round%2 == 1 {
			// A version that one process returned is readable at once on another.
			request.Version = &batch.LastVersion
		}
		require.Equal(t, d.GetModel().Get("key", "absent"),
			d.DecodeValues(request, d.Read(d.GetBackend(round/2), request)))
	}
	// One call carries independent requests, and a refused one does not affect the others.
	future := d.State.Version + 1
	requests := []*pb.ReadRequest{NewKeyRequest("key"), {Version: &future}, {}, NewKeyRequest("absent")}
	results := d.GetBackend(1).Read(d.NewContext(), requests)
	require.Len(t, results, len(requests))
	require.Equal(t, d.GetModel().Get("key"), d.DecodeValues(requests[0], results[0]))
	require.ErrorIs(t, wire.DecodeError(results[1].Error), txn.ErrSnapshotUnknown)
	require.Equal(t, d.State.Version, results[2].Version)
	require.Equal(t, d.GetModel().Get("absent"), d.DecodeValues(requests[3], results[3]))
}

func testMinSequence(t *testing.T, d *Driver) {
	batch := d.Prepare(d.NewWinner(Put("key", "value")))
	request := NewKeyRequest("key")
	request.MinSequence = &batch.Sequence
	expected := d.GetModel().Get("key")
	var group sync.WaitGroup
	for _, backend := range d.Backends {
		group.Go(func() {
			if result, err := d.TryRead(backend, request); assert.NoError(t, err) {
				assert.Equal(t, batch.Sequence, result.Sequence)
				assert.Equal(t, expected, d.DecodeValues(request, result))
			}
		})
	}
	time.Sleep(10 * retryDelay) // Lets the reads start first; the test is valid in either order.
	assert.NoError(t, d.Commit(d.Backends[0], batch))
	group.Wait()
}

func testSnapshots(t *testing.T, d *Driver) {
	keys := []string{"a", "b", "c", "z"}
	first := d.Apply(d.NewWinner(Put("a", "1"), Put("b", "1"), Put("z", "1")))
	second := d.Apply(d.NewWinner(Put("a", "2")), d.NewWinner(Delete("b")), d.NewWinner(Put("c", "2")))
	d.Apply(d.NewLoser(Put("a", "loser")))
	third := d.Apply(d.NewWinner(Put("b", "3"), Delete("z")))
	for _, version := range []uint64{0, first.LastVersion, second.LastVersion, third.LastVersion} {
		checkSnapshot(t, d, version, keys...)
	}
	for _, backend := range d.Backends {
		for _, version := range []uint64{second.FirstVersion, third.LastVersion + 1, 1 << 62} {
			request := NewKeyRequest("a")
			request.Version = &version
			_, err := d.TryRead(backend, request)
			if version != second.FirstVersion || time.Since(d.supersededAt[first.LastVersion]) < txn.SnapshotAge {
				require.ErrorIs(t, err, txn.ErrSnapshotUnknown, "version %d", version)
			}
			require.Error(t, err, "version %d", version)
		}
	}
}

// testSnapshotExpiry checks that a snapshot ages from when it is superseded, and then expires.
func testSnapshotExpiry(t *testing.T, d *Driver) {
	version := d.Apply(d.NewWinner(Put("key", "old"))).LastVersion
	time.Sleep(txn.SnapshotAge + time.Second)
	checkSnapshot(t, d, version, "key")
	request := NewKeyRequest("key")
	request.Version = &version
	for deadline := time.Now().Add(Timeout); ; time.Sleep(250 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "snapshot did not expire within %s", Timeout)
		d.Apply(d.NewWinner(Put("key", "new")))
		checkSnapshot(t, d, version, "key")
		if _, err := d.TryRead(d.GetBackend(1), request); errors.Is(err, txn.ErrSnapshotExpired) {
			return
		}
	}
}

func testScans(t *testing.T, d *Driver) {
	var puts, changes []txn.Mutation
	for index := range 52 {
		key := fmt.Sprintf("%c/%d", 'a'+index/2, index%2)
		puts = append(puts, Put(key, "old "+key))
		changes = append(changes, []txn.Mutation{Delete(key), Put(key, "new"), Put(key+"/inserted", "new")}[index%3])
	}
	d.Apply(d.NewWinner(append(puts, Put("\x00", "first"), Put("\xff\xff", "last"))...))
	for _, mutations := range [][]txn.Mutation{changes, {DeleteRange("c", "q")}} {
		previous := d.State.Version
		d.Apply(d.NewWinner(mutations...))
		for index, bounds := range [][2]string{
			{"", ""}, {"c/1", "r/1"}, {"x", ""}, {"", "b/1"}, {"d/", "d0"}, {"e/2", "e/3"}, {"g/0", "g/0"},
		} {
			for _, limit := range []uint32{7, 100} {
				for _, reverse := range []bool{false, true} {
					scan := &pb.ScanRange{
						Start: []byte(bounds[0]), End: []byte(bounds[1]), Limit: limit, Reverse: reverse,
					}
					require.Equal(t, d.GetModel().Scan(bounds[0], bounds[1], reverse),
						d.ScanAll(d.GetBackend(index), nil, scan), "%v", scan)
					result, err := d.TryRead(d.GetBackend(index), &pb.ReadRequest{Scan: scan, Version: &previous})
					if errors.Is(err, txn.ErrSnapshotExpired) &&
						time.Since(d.supersededAt[previous]) >= txn.SnapshotAge {
						continue
					}
					require.NoError(t, err)
					expected := d.Snapshots[previous].Scan(bounds[0], bounds[1], reverse)
					require.Equal(t, append([]Row(nil), expected[:min(len(expected), len(result.Rows))]...),
						ConvertRows(result.Rows), "%v", scan)
					require.LessOrEqual(t, len(result.Rows), int(limit))
					require.True(t, len(result.Rows) == len(expected) || (result.More && len(result.Rows) > 0),
						"%v", scan)
				}
			}
		}
	}
}

func testSizeLimits(t *testing.T, d *Driver) {
	for transaction := range 2 {
		var puts []txn.Mutation
		for index := range 10 {
			puts = append(puts,
				Put(fmt.Sprint("large/", transaction, index), strings.Repeat(fmt.Sprint(index), txn.MaxValueBytes)))
		}
		d.Apply(d.NewWinner(puts...))
	}
	expected := d.GetModel().Scan("", "", false)
	scan := &pb.ScanRange{Limit: 100}
	page := d.Read(d.GetBackend(1), &pb.ReadRequest{Scan: scan})
	require.True(t, page.More)
	require.LessOrEqual(t, len(page.Rows), txn.MaxScanBytes/txn.MaxValueBytes)
	require.True(t, slices.Equal(expected, d.ScanAll(d.GetBackend(2), nil, scan)), "pages differ from the model")

	_, err := d.TryRead(d.Backends[0],
		NewKeyRequest(slices.Repeat([]string{expected[0].Key}, txn.MaxReadBytes/txn.MaxValueBytes+1)...))
	require.ErrorIs(t, err, txn.ErrInvalidArgument)

	// A result that max_bytes has cut must not pass for a whole one.
	for _, request := range []*pb.ReadRequest{{Scan: scan}, NewKeyRequest(expected[0].Key, expected[1].Key)} {
		request.MaxBytes = txn.MaxValueBytes * 3 / 2
		result, err := d.TryRead(d.GetBackend(1), request)
		if err != nil {
			result = store.NewFailedResult(err)
		}
		require.True(t, store.ExceedsMaxBytes(request, result, result.SizeVT()))
		require.LessOrEqual(t, len(result.Rows), 1)
	}

	puts := make([]txn.Mutation, txn.MaxOperations)
	for index := range puts {
		puts[index] = Put(fmt.Sprint("small/", index), "value")
	}
	puts[0] = DeleteRange("large/", "large0")
	d.Apply(d.NewWinner(puts...))
	require.Equal(t, d.GetModel().Scan("", "", false),
		d.ScanAll(d.GetBackend(1), nil, &pb.ScanRange{Limit: txn.MaxScanRows}))
}
