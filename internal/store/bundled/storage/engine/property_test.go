package engine

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of TestEngineMatchesModel")
	seedCount = flag.Uint64("seeds", defaultSeedCount, "number of seeds of TestEngineMatchesModel")
)

var discardLogger = slog.New(slog.DiscardHandler)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func openEngine(t testing.TB, options Options) *Engine {
	t.Helper()
	options.Dir, options.Logger = cmp.Or(options.Dir, "storage"), discardLogger
	if options.FS == nil {
		options.FS = vfs.NewMem()
	}
	engine, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	return engine
}

// simulation drives one engine, and its successors after crashes and copies, beside a model.
type simulation struct {
	t       *testing.T
	random  *rand.Rand
	model   *model
	fs      *vfs.MemFS
	options Options
	engine  *Engine
	// oldReadCount counts the answers from superseded snapshots that were checked.
	oldReadCount atomic.Int64
}

func TestEngineMatchesModel(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		memoryBytes := []int64{256 << 10, 2 << 20, 64 << 20}[seed%3]
		t.Run(fmt.Sprintf("seed=%d,memory=%d", seed, memoryBytes), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			s := &simulation{
				t:      t,
				random: random,
				model:  newModel(random, []int{150, 2500}[seed%2]),
				fs:     vfs.NewCrashableMem(),
			}
			s.options = Options{FS: s.fs, MemoryBytes: memoryBytes, CheckpointInterval: 50 * time.Millisecond}
			s.options.hasAllImages = true
			s.engine = openEngine(t, s.options)
			for round := range 6 {
				s.runWorkload(batchesPerRound)
				if round == 3 {
					s.copyEngine()
				} else {
					s.crashAndReplay()
				}
				s.checkPages()
				if round%2 == 0 {
					s.importRange()
					s.checkPages()
				}
			}
			require.Positive(t, s.oldReadCount.Load())
		})
	}
}

// checkRandomRead tolerates expired snapshots, which depend on memory and time.
func (s *simulation) checkRandomRead(random *rand.Rand) error {
	applied := s.engine.GetApplied()
	request := s.model.generateRequest(random, applied.Sequence, []uint64{3, 40}[random.IntN(2)])
	result := s.engine.Read(request)
	if result.Error != nil {
		if err := wire.DecodeError(result.Error); request.Version == nil || !errors.Is(err, txn.ErrSnapshotExpired) {
			return err
		}
		return nil
	}
	if result.Version < applied.Version {
		s.oldReadCount.Add(1)
		if request.Version == nil {
			return fmt.Errorf("read returned version %d after version %d was applied", result.Version, applied.Version)
		}
	}
	return s.model.checkResult(request, result)
}

// ageSnapshots makes all but the last keptCount superseded snapshots too old.
func ageSnapshots(e *Engine, keptCount int) {
	e.history.mutex.Lock()
	defer e.history.mutex.Unlock()
	for _, s := range slices.Backward(e.history.snapshots[:max(len(e.history.snapshots)-1-keptCount, 0)]) {
		if s.supersededAt.IsZero() {
			return
		}
		s.supersededAt = time.Time{}
	}
}

func (s *simulation) runWorkload(batchCount int) {
	var readers sync.WaitGroup
	readRequests := make(chan struct{}, 32)
	defer readers.Wait()
	defer close(readRequests)
	for range 2 {
		random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
		readers.Go(func() {
			for range readRequests {
				if err := s.checkRandomRead(random); err != nil {
					s.t.Error(err)
				}
			}
		})
	}
	var export *Export
	for range batchCount {
		changes := s.model.appendRandomBatch(s.random)
		for range 6 {
			readRequests <- struct{}{}
		}
		require.NoError(s.t, s.engine.Apply(s.t.Context(), changes, nil))
		for range 2 {
			require.NoError(s.t, s.checkRandomRead(s.random))
		}
		switch s.random.IntN(40) {
		case 0:
			durable, err := s.engine.Checkpoint(s.t.Context())
			require.NoError(s.t, err)
			require.Equal(s.t, s.engine.GetApplied(), durable)
		case 1, 2, 3:
			ageSnapshots(s.engine, s.random.IntN(30))
		case 4:
			if export == nil {
				export = s.openExport()
				defer export.Close()
			}
		}
	}
	if export != nil {
		s.checkExport(export, func(*pb.Dump) error { return nil })
	}
}

func (s *simulation) openExport() *Export {
	sequence := s.engine.GetApplied().Sequence - 1
	export, err := s.engine.OpenExport(&sequence)
	if errors.Is(err, txn.ErrSnapshotExpired) {
		sequence++
		export, err = s.engine.OpenExport(nil)
	}
	require.NoError(s.t, err)
	require.Equal(s.t, sequence, export.Position.Sequence)
	return export
}

func (s *simulation) checkContent(dump *pb.Dump, sequence uint64) {
	require.NoError(s.t, compareRows(dump.Rows, s.model.getRows(nil, nil, sequence)))
	require.True(
		s.t,
		slices.EqualFunc(s.model.getOutcomes(sequence), dump.Outcomes, slices.Equal),
		"outcomes at sequence %d",
		sequence,
	)
}

func (s *simulation) checkExport(export *Export, emit func(*pb.Dump) error) {
	var all pb.Dump
	selection := Selection{Ranges: []txn.Range{{}}, IncludeOutcome: func(txn.ID) bool { return true }}
	require.NoError(s.t, export.Emit(s.t.Context(), selection, func(dump *pb.Dump) error {
		require.False(s.t, all.Last)
		all.Rows, all.Outcomes, all.Last = append(
			all.Rows,
			dump.Rows...), append(
			all.Outcomes,
			dump.Outcomes...), dump.Last
		return emit(dump)
	}))
	require.True(s.t, all.Last)
	s.checkContent(&all, export.Position.Sequence)
}

func (s *simulation) checkPages() {
	var all pb.Dump
	for start := []byte{}; ; start = rowcache.GetSuccessor(all.Rows[len(all.Rows)-1].Key) {
		page, err := s.engine.ReadRowPage(txn.Range{Start: start}, 20_000)
		require.NoError(s.t, err)
		all.Rows = append(all.Rows, page.Rows...)
		if page.Last {
			break
		}
	}
	for after := (txn.ID{}); ; after = txn.ID(all.Outcomes[len(all.Outcomes)-1]) {
		page, err := s.engine.ReadOutcomePage(after, 5000)
		require.NoError(s.t, err)
		all.Outcomes = append(all.Outcomes, page.Outcomes...)
		if page.Last {
			break
		}
	}
	s.checkContent(&all, s.engine.GetApplied().Sequence)
	s.checkPackedPages(&all)
}

// checkPackedPages compares filtered pages with all. Every second page is read by a new reader, from the ResumeKey.
func (s *simulation) checkPackedPages(all *pb.Dump) {
	maxVersion, isIncluded := s.engine.GetApplied().Version*3/4, func(id []byte) bool { return id[idBytes-1]%3 == 0 }
	options := PageOptions{MaxBytes: 3000, IsPacked: true, MaxVersion: &maxVersion}
	var actual pb.Dump
	for _, newReader := range []func(txn.Range) *PageReader{
		func(keys txn.Range) *PageReader { return s.engine.NewRowReader(keys, options) },
		func(ids txn.Range) *PageReader { return s.engine.NewOutcomeReader(ids, isIncluded, options) },
	} {
		var reader *PageReader
		for index, page := 0, (&pb.Dump{}); !page.Last; index++ {
			if index%2 == 0 {
				reader = newReader(txn.Range{Start: page.ResumeKey})
			}
			var err error
			page, err = reader.ReadPage()
			require.NoError(s.t, err)
			for row := range store.ListRows(page) {
				actual.Rows = append(actual.Rows, row.CloneVT())
			}
			actual.Outcomes = append(actual.Outcomes, page.Outcomes...)
		}
	}
	expected := &pb.Dump{
		Rows:     slices.DeleteFunc(all.Rows, func(row *pb.Row) bool { return row.Version > maxVersion }),
		Outcomes: slices.DeleteFunc(all.Outcomes, func(record []byte) bool { return !isIncluded(record[:idBytes]) }),
	}
	require.True(s.t, expected.EqualVT(&actual), "%d rows and %d outcomes, expected %d and %d",
		len(actual.Rows), len(actual.Outcomes), len(expected.Rows), len(expected.Outcomes))
}

func (s *simulation) replay() {
	for _, changes := range s.model.batches[s.engine.GetApplied().Sequence+1:] {
		require.NoError(s.t, s.engine.Apply(s.t.Context(), changes, nil))
	}
}

func (s *simulation) crashAndReplay() {
	s.crashAndReopen()
	s.checkPages()
	s.replay()
}

func (s *simulation) crashAndReopen() {
	durable := s.engine.GetDurable()
	s.fs = s.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * s.random.IntN(3), RNG: s.random})
	require.NoError(s.t, s.engine.Close())
	s.options.FS = s.fs
	s.engine = openEngine(s.t, s.options)
	require.GreaterOrEqual(s.t, s.engine.GetApplied().Sequence, durable.Sequence)
}

// copyEngine replaces the engine with a new one that has imported its export.
func (s *simulation) copyEngine() {
	export := s.openExport()
	defer export.Close()
	s.fs = vfs.NewCrashableMem()
	s.options.FS = s.fs
	s.engine = openEngine(s.t, s.options)
	s.checkPages()
	importer := newCachedImporter(s.engine)
	s.checkExport(export, func(dump *pb.Dump) error { return importer.Add(s.t.Context(), dump, isNeverWritten) })
	require.NoError(s.t, s.engine.SetPosition(export.Position))
	_, err := s.engine.Checkpoint(s.t.Context())
	require.NoError(s.t, err)
	s.replay()
}
