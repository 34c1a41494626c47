package archive

import (
	"context"
	"io/fs"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
)

// readHookStore calls beforeGet before each read, which its error prevents.
type readHookStore struct {
	objectstore.Store
	beforeGet func(name string) error
}

func (s readHookStore) Get(ctx context.Context, name string) ([]byte, error) {
	if err := s.beforeGet(name); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, name)
}

func TestDamagedSegmentIsReplacedByOverlappingOne(t *testing.T) {
	t.Parallel()
	a := archiveTwoBases(t)
	c := a.listCatalog()
	var records []byte
	for _, s := range c.segments {
		_, segmentRecords, err := loadObject(t.Context(), a.objects, s.getName())
		require.NoError(t, err)
		records = append(records, segmentRecords...)
	}
	overlapping := segment{start: c.segments[0].start, end: c.segments[len(c.segments)-1].end}
	require.NoError(t, a.putRecords(t.Context(), overlapping.getName(), records))
	require.NoError(t, a.objects.Put(t.Context(), a.findSegmentName(2), []byte("damaged")))
	a.requireRestorable(3)
}

func TestUnreadableBaseIsReplacedByOlderOne(t *testing.T) {
	t.Parallel()
	a := archiveTwoBases(t)
	unreadableName := a.listCatalog().bases[1].Parts[0]
	objects := readHookStore{a.objects, func(name string) error {
		if name == unreadableName {
			return &fs.PathError{Op: "read", Path: name, Err: syscall.EIO}
		}
		return nil
	}}
	require.Equal(t, state{"key": "4:4"}, replayState(t, objects, RestorePoint{}, 1))
}

func TestRestoreIncludesBatchesAfterLastCommit(t *testing.T) {
	t.Parallel()
	a, target := newSteppedArchiver(t), startCluster(t)
	a.addBase()
	expected, err := a.source.DB.GetOutcome(t.Context(), a.source.DB.NewID())
	require.NoError(t, err)
	a.extendLog()
	// This is the first batch after an outage of 40 s.
	start, lag := *a.archived.Load(), int64(40e6)
	batch := &pb.ChangeBatch{
		Sequence: start.Sequence + 1, FirstVersion: start.Version + 1, LastVersion: start.Version,
		Time: start.Time + 1, ExpiryClockLag: &lag,
	}
	records, err := appendMessage(nil, batch)
	require.NoError(t, err)
	require.NoError(t, a.putRecords(t.Context(), segment{start, getPositionAfter(batch)}.getName(), records))

	plan := waitForVersion(t, a.objects, 1)
	target.restorePlan(plan, 1)
	actual, err := target.DB.GetOutcome(t.Context(), expected.ID)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Equal(t, lag, plan.expiryClockLag)
}

func TestRestoreRepeatsReadOfAbsentObject(t *testing.T) {
	t.Parallel()
	a, target := archiveTwoBases(t), startCluster(t)
	a.source.put("key", "5")
	a.extendLog()
	plan := waitForVersion(t, a.objects, 5)
	var readNames sync.Map
	plan.repository.objects = readHookStore{a.objects, func(name string) error {
		if _, isRepeated := readNames.LoadOrStore(name, true); !isRepeated {
			return fs.ErrNotExist
		}
		return nil
	}}
	target.restorePlan(plan, 1)
	require.Equal(t, a.source.scanAll(), target.scanAll())
}
