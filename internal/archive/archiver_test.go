package archive

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

var testConfig = Config{Retention: time.Hour, BaseInterval: time.Hour, Parallelism: 4, partBytes: 1}

func openDirectory(t *testing.T) objectstore.Store {
	objects, err := objectstore.Open(t.TempDir()+"/new/archive", objectstore.BucketOptions{})
	require.NoError(t, err)
	return objects
}

func startArchiver(t *testing.T, cluster Cluster, objects objectstore.Store, config Config) (stop func()) {
	return runArchiver(t, NewArchiver(cluster, objects, config))
}

func runArchiver(t *testing.T, archiver *Archiver) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	task.Go(func() { assert.NoError(t, archiver.Run(ctx)) })
	stop = func() {
		cancel()
		task.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func waitForVersion(t *testing.T, objects objectstore.Store, version uint64) (plan *Plan) {
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		var err error
		plan, err = PlanRestore(t.Context(), objects, RestorePoint{}, io.Discard)
		require.NoError(collector, err)
		require.GreaterOrEqual(collector, plan.Target.Version, version)
	}, time.Minute, 20*time.Millisecond)
	return plan
}

func (c *testCluster) restorePlan(plan *Plan, foldBytes int) {
	log := c.client.OpenLog()
	defer log.Close()
	_, err := plan.Restore(c.t.Context(), log, foldBytes, io.Discard)
	require.NoError(c.t, err)
}

// state maps a key to its version and value.
type state map[string]string

func formatRow(version uint64, value []byte) string { return fmt.Sprintf("%d:%s", version, value) }

func (s state) deleteRange(start, end []byte) {
	maps.DeleteFunc(s, func(key, _ string) bool { return key >= string(start) && key < string(end) })
}

// replayState applies the chunks of a restore to a map.
func replayState(t *testing.T, objects objectstore.Store, point RestorePoint, foldBytes int) state {
	plan, err := PlanRestore(t.Context(), objects, point, io.Discard)
	require.NoError(t, err)
	actual := state{}
	require.NoError(t, plan.replay(t.Context(), foldBytes, io.Discard, func(dump *pb.Dump) error {
		for _, deletion := range dump.Deletions {
			delete(actual, string(deletion.Key))
			actual.deleteRange(deletion.Key, deletion.End)
		}
		for _, row := range dump.Rows {
			actual[string(row.Key)] = formatRow(row.Version, row.Value)
		}
		return nil
	}))
	return actual
}

// commitRandomly commits count transactions concurrently, and returns the state after each version from 0.
func commitRandomly(c *testCluster, count int) []state {
	transactions := make([]*seqkv.Transaction, count+1)
	var tasks sync.WaitGroup
	for seed := range count {
		tasks.Go(func() {
			random, transaction := rand.New(rand.NewPCG(1, uint64(seed))), &seqkv.Transaction{ID: c.DB.NewID()}
			kinds := []seqkv.MutationKind{txn.MutationPut, txn.MutationPut, txn.MutationDelete, txn.MutationDeleteRange}
			for range 4 {
				index := random.IntN(20)
				mutation := seqkv.Mutation{Kind: kinds[random.IntN(len(kinds))], Key: fmt.Appendf(nil, "%02d", index)}
				if mutation.Kind == txn.MutationPut {
					mutation.Value = fmt.Append(nil, seed)
				}
				if mutation.Kind == txn.MutationDeleteRange {
					mutation.End = fmt.Appendf(nil, "%02d", index+1+random.IntN(4))
				}
				transaction.Mutations = append(transaction.Mutations, mutation)
			}
			if outcome, err := c.DB.Commit(c.t.Context(), transaction); assert.NoError(c.t, err) {
				transactions[outcome.Version] = transaction
			}
		})
	}
	tasks.Wait()
	states := []state{{}}
	for version := 1; version <= count; version++ {
		next := maps.Clone(states[version-1])
		for _, mutation := range transactions[version].Mutations {
			delete(next, string(mutation.Key))
			next.deleteRange(mutation.Key, mutation.End)
			if mutation.Kind == txn.MutationPut {
				next[string(mutation.Key)] = formatRow(uint64(version), mutation.Value)
			}
		}
		states = append(states, next)
	}
	return states
}

func TestEveryVersionIsRestored(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	startArchiver(t, source.client, objects, testConfig)
	startArchiver(t, source.client, objects, testConfig)
	waitForVersion(t, objects, 0)
	states := commitRandomly(source, 60)
	waitForVersion(t, objects, 60)
	for version, expected := range states {
		for _, foldBytes := range []int{1, 1 << 20} {
			require.Equal(t, expected,
				replayState(t, objects, RestorePoint{Version: new(uint64(version))}, foldBytes), version)
		}
	}
}

func TestLosersOfCutBatchAreDropped(t *testing.T) {
	newRecord := func(status txn.Status, version uint64) []byte {
		return txn.AppendRecord(nil, txn.NewID(1e15), txn.Hash{}, status, version, 0, nil)
	}
	records := [][]byte{
		newRecord(txn.StatusCommitted, 5),
		newRecord(txn.StatusCommitted, 6),
		newRecord(txn.StatusAborted, 0),
	}
	require.Equal(t, records[:1], (&Plan{Target: Position{Version: 5}}).selectOutcomes(records, true))
	require.Equal(t, records, (&Plan{Target: Position{Version: 6}}).selectOutcomes(records, false))
	require.Empty(t, (&Plan{Target: Position{Version: 6}, horizon: 2e15}).selectOutcomes(records, false))
}

// hookedCluster lets a test intercept the requests of an archiver.
type hookedCluster struct {
	Cluster
	beforePages func(ctx context.Context, request *pb.PageRequest)
	// minSequence is the first batch after which the stores can be followed.
	minSequence atomic.Uint64
}

func (c *hookedCluster) ReadPages(ctx context.Context, request *pb.PageRequest, emit func(*pb.Dump) error) error {
	if c.beforePages != nil {
		c.beforePages(ctx, request)
	}
	return c.Cluster.ReadPages(ctx, request, emit)
}

func (c *hookedCluster) FollowChanges(ctx context.Context, sequence uint64, emit func(*pb.ChangeBatch) error) error {
	if sequence < c.minSequence.Load() {
		return txn.ErrHistoryTruncated
	}
	return c.Cluster.FollowChanges(ctx, sequence, emit)
}

// truncateLog makes c refuse to follow from any batch before the current one.
func (c *hookedCluster) truncateLog(t *testing.T) *hookedCluster {
	result, err := c.Read(t.Context(), &pb.ReadRequest{})
	require.NoError(t, err)
	c.minSequence.Store(result.Sequence)
	return c
}

func TestBaseResumesWhileKeysChange(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	source.fill()
	var blockedCount atomic.Int32
	stop := startArchiver(
		t,
		&hookedCluster{Cluster: source.client, beforePages: func(ctx context.Context, r *pb.PageRequest) {
			if !r.HasOutcomes && len(r.Start) > 0 {
				blockedCount.Add(1)
				<-ctx.Done()
			}
		}},
		objects,
		testConfig,
	)
	require.Eventually(t, func() bool {
		r, err := openRepository(t.Context(), objects)
		if err != nil {
			return false
		}
		c, err := r.loadCatalog(t.Context())
		isSplit := func(request *pb.PageRequest) bool { return !request.HasOutcomes && len(request.End) > 0 }
		return err == nil && len(c.unfinished) == 1 && slices.ContainsFunc(c.unfinished[0].Pending, isSplit) &&
			blockedCount.Load() == 2
	}, time.Minute, 20*time.Millisecond, "two workers read the rows")
	stop()
	_, err := PlanRestore(t.Context(), objects, RestorePoint{}, io.Discard)
	require.ErrorContains(t, err, "no usable base")

	early := source.put("large/0", "changed after it was read")
	last := source.put("large/9", "changed before it was read")
	startArchiver(t, &hookedCluster{Cluster: source.client, beforePages: func(_ context.Context, r *pb.PageRequest) {
		assert.True(t, r.HasOutcomes || len(r.Start) > 0, "the first part is read again")
	}}, objects, testConfig)
	plan, target := waitForVersion(t, objects, last.Version), startCluster(t)
	_, err = PlanRestore(t.Context(), objects, RestorePoint{Version: &early.Version}, io.Discard)
	require.ErrorContains(t, err, "no usable base before version 14")
	target.restorePlan(plan, 1)
	require.Equal(t, source.scanAll(), target.scanAll())
}

// archiveThreeCommits returns an archive in which each commit is in another segment.
func archiveThreeCommits(t *testing.T, objects objectstore.Store) (outcomes []*seqkv.Outcome, plan *Plan) {
	source := startCluster(t)
	stop := startArchiver(t, source.client, objects, testConfig)
	waitForVersion(t, objects, 0)
	for _, key := range []string{"a/1", "b/1", "a/2"} {
		outcomes = append(outcomes, source.put(key, "value"))
		plan = waitForVersion(t, objects, uint64(len(outcomes)))
	}
	require.Eventually(t, func() bool {
		var head Position
		return plan.repository.getJSON(t.Context(), headName, &head) == nil && head.Version == 3
	}, time.Minute, 20*time.Millisecond)
	stop()
	return outcomes, plan
}

func readHistory(t *testing.T, objects objectstore.Store, prefix string, since int64) (ids []txn.ID, err error) {
	entries, err := readAllEntries(t, objects, txn.HistoryRequest{Prefix: []byte(prefix), Since: since, OldestFirst: true})
	for _, entry := range entries {
		ids = append(ids, entry.ID)
	}
	return ids, err
}

// checkTimeAndDamage restores by time, reads the history, and then damages each kind of object.
func checkTimeAndDamage(t *testing.T, objects objectstore.Store) {
	ctx := t.Context()
	outcomes, plan := archiveThreeCommits(t, objects)
	for offset, expectedCount := range []int{1, 2} {
		point := RestorePoint{Time: new(time.UnixMicro(outcomes[1].CommitTime - 1 + int64(offset)))}
		require.Len(t, replayState(t, objects, point, 1), expectedCount)
	}
	for _, point := range []RestorePoint{{Time: new(time.Now().Add(time.Hour))}, {Version: new(uint64(4))}} {
		_, err := PlanRestore(ctx, objects, point, io.Discard)
		require.ErrorContains(t, err, "--until-version 3")
	}
	for since, expected := range map[int64][]txn.ID{
		0: {outcomes[0].ID, outcomes[2].ID}, outcomes[2].CommitTime: {outcomes[2].ID},
	} {
		actual, err := readHistory(t, objects, "a/", since)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}

	expectedErrors := map[string]string{plan.base.Parts[0]: "no usable base"}
	for _, s := range plan.segments {
		if s.end.Version > s.start.Version {
			expectedErrors[s.getName()] = fmt.Sprint("--until-version ", s.start.Version)
		}
	}
	require.Len(t, expectedErrors, 4)
	other, err := objects.Get(ctx, headName)
	require.NoError(t, err)
	for name, expected := range expectedErrors {
		original, err := objects.Get(ctx, name)
		require.NoError(t, err)
		flipped := slices.Clone(original)
		flipped[len(flipped)/2] ^= 1
		for _, damaged := range [][]byte{nil, flipped, original[:len(original)-1], other} {
			require.NoError(t, objects.Delete(ctx, name))
			if damaged != nil {
				require.NoError(t, objects.Put(ctx, name, damaged))
			}
			_, err := PlanRestore(ctx, objects, RestorePoint{}, io.Discard)
			require.ErrorIs(t, err, ErrDamaged, name)
			require.ErrorContains(t, err, expected)
			if ids, err := readHistory(t, objects, "", 0); strings.HasPrefix(name, logDirectory) {
				require.ErrorContains(t, err, "it lacks versions")
				require.Len(t, ids, 2)
			}
		}
		require.NoError(t, objects.Put(ctx, name, original))
	}
	require.ErrorContains(t, NewArchiver(startCluster(t).client, objects, testConfig).Run(ctx), "use a new one")
	waitForVersion(t, objects, 3)
}

func TestDirectoryRestoresByTimeAndRefusesDamage(t *testing.T) {
	t.Parallel()
	checkTimeAndDamage(t, openDirectory(t))
}

func TestGapStartsNewBase(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	stop := startArchiver(t, source.client, objects, testConfig)
	before := source.put("key", "before")
	waitForVersion(t, objects, before.Version)
	stop()
	lost := source.put("key", "lost")
	source.put("other", "lost")
	startArchiver(t, (&hookedCluster{Cluster: source.client}).truncateLog(t), objects, testConfig)
	waitForVersion(t, objects, lost.Version+1)
	waitForVersion(t, objects, source.put("key", "after").Version)
	require.Equal(t, state{"key": "4:after", "other": "3:lost"}, replayState(t, objects, RestorePoint{}, 1))
	require.Equal(t, state{"key": "1:before"}, replayState(t, objects, RestorePoint{Version: &before.Version}, 1))
	_, err := PlanRestore(t.Context(), objects, RestorePoint{Version: &lost.Version}, io.Discard)
	require.ErrorContains(t, err, "--until-version 1")
	_, err = readHistory(t, objects, "", 0)
	require.ErrorContains(t, err, "lacks versions 2 to 3")
}

func TestRetentionKeepsItsPeriod(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	config := Config{Retention: 2 * time.Second, BaseInterval: time.Second, Parallelism: 2}
	stop := startArchiver(t, source.client, objects, config)
	waitForVersion(t, objects, 0)
	require.Eventually(t, func() bool {
		source.put("key", "value")
		ids, err := readHistory(t, objects, "", 0)
		plan, planErr := PlanRestore(t.Context(), objects, RestorePoint{}, io.Discard)
		return err == nil && planErr == nil && uint64(len(ids))+2 < plan.Target.Version && len(ids) > 0
	}, time.Minute, 50*time.Millisecond, "the first segments are deleted")
	stop()
	r, err := openRepository(t.Context(), objects)
	require.NoError(t, err)
	c, err := r.loadCatalog(t.Context())
	require.NoError(t, err)
	require.NoError(t, c.damage)
	require.LessOrEqual(t, c.bases[0].End.Time, source.client.Now()-config.Retention.Microseconds())
	require.True(t, c.reaches(c.bases[0], c.head.Sequence))
}

// failingStore refuses writes while isFailing is set.
type failingStore struct {
	objectstore.Store
	isFailing atomic.Bool
}

func (s *failingStore) Put(ctx context.Context, name string, data []byte) error {
	if s.isFailing.Load() {
		return io.ErrShortWrite
	}
	return s.Store.Put(ctx, name, data)
}

func TestOutageOfDestinationShowsAsLag(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), &failingStore{Store: openDirectory(t)}
	archiver := NewArchiver(source.client, objects, testConfig)
	require.ErrorContains(t, archiver.CheckReady(), "no complete base")
	var task sync.WaitGroup
	task.Go(func() { assert.NoError(t, archiver.Run(t.Context())) })
	t.Cleanup(task.Wait)
	isReady := func() bool { return archiver.CheckReady() == nil }
	require.Eventually(t, isReady, time.Minute, 20*time.Millisecond)

	objects.isFailing.Store(true)
	outcome := source.put("key", "value")
	require.Eventually(t, func() bool { return archiver.getLagSeconds() > MaxLag.Seconds() }, time.Minute, 20*time.Millisecond)
	require.ErrorContains(t, archiver.CheckReady(), "behind")
	objects.isFailing.Store(false)
	require.Eventually(t, isReady, time.Minute, 20*time.Millisecond)
	ids, err := readHistory(t, objects, "key", 0)
	require.NoError(t, err)
	require.Equal(t, []txn.ID{outcome.ID}, ids)
}
