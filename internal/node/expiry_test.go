package node

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

// testExpiryClock is the clock of the node.
const testExpiryClock = int64(1000 * time.Hour / time.Microsecond)

// fakeExpirer has rows, of which a read returns the first.
type fakeExpirer struct {
	rows           []txn.Item
	sequencerClock int64
	// failRequest, if set, replaces the deletion.
	failRequest  func() error
	requestCount int
}

// newFakeExpirer returns rowCount rows that expired overdue ago, followed by one without a deadline.
func newFakeExpirer(rowCount int, overdue time.Duration) *fakeExpirer {
	e := &fakeExpirer{sequencerClock: testExpiryClock}
	for index := range rowCount {
		expireTime := testExpiryClock - overdue.Microseconds()
		e.rows = append(e.rows, txn.Item{Key: []byte{byte(index)}, Version: 1, ExpireTime: expireTime})
	}
	e.rows = append(e.rows, txn.Item{Key: []byte("permanent"), Version: 1})
	return e
}

func (e *fakeExpirer) getExpiryClock() int64 { return testExpiryClock }

func (e *fakeExpirer) requestExpiry(_ context.Context, items []txn.Item) error {
	e.requestCount++
	if e.failRequest != nil {
		return e.failRequest()
	}
	if items[0].ExpireTime <= e.sequencerClock {
		e.rows = e.rows[1:]
	}
	return nil
}

func (e *fakeExpirer) readFirst(ctx context.Context, isFresh bool, snapshotID string) (*txn.ReadResponse, error) {
	return readUnexpired(ctx, e, isFresh, snapshotID, func(context.Context) (*txn.ReadResponse, error) {
		return &txn.ReadResponse{Entries: slices.Clone(e.rows[:1])}, nil
	}, func(response *txn.ReadResponse) *txn.ReadResponse { return response })
}

func TestFreshReadOmitsExpiredKeysOrFails(t *testing.T) {
	response, err := newFakeExpirer(maxExpiryRounds, time.Minute).readFirst(t.Context(), true, "")
	require.NoError(t, err)
	require.Equal(t, "permanent", string(response.Entries[0].Key))

	_, err = newFakeExpirer(maxExpiryRounds+1, time.Minute).readFirst(t.Context(), true, "")
	require.ErrorIs(t, err, txn.ErrOverloaded)

	e := newFakeExpirer(1, time.Minute)
	e.failRequest = func() error { return txn.ErrDiskFull }
	_, err = e.readFirst(t.Context(), true, "")
	require.ErrorIs(t, err, txn.ErrOverloaded)

	ctx, cancel := context.WithCancel(t.Context())
	e.failRequest = func() error {
		cancel()
		return ctx.Err()
	}
	_, err = e.readFirst(ctx, true, "")
	require.ErrorIs(t, err, txn.ErrCanceled)
}

func TestFreshReadReturnsKeyThatSequencerKeeps(t *testing.T) {
	e := newFakeExpirer(1, time.Minute)
	e.sequencerClock -= time.Hour.Microseconds()
	response, err := e.readFirst(t.Context(), true, "")
	require.NoError(t, err)
	require.NotZero(t, response.Entries[0].ExpireTime)
	require.Equal(t, 1, e.requestCount)
}

func TestReadWithoutOverdueKeysSendsNoRequest(t *testing.T) {
	for name, test := range map[string]struct {
		overdue    time.Duration
		isFresh    bool
		snapshotID string
	}{
		"future deadline":  {-time.Minute, true, ""},
		"recent snapshot":  {time.Second, false, ""},
		"of long snapshot": {time.Hour, false, "id"},
	} {
		e := newFakeExpirer(1, test.overdue)
		response, err := e.readFirst(t.Context(), test.isFresh, test.snapshotID)
		require.NoError(t, err, name)
		require.NotZero(t, response.Entries[0].ExpireTime, name)
		require.Zero(t, e.requestCount, name)
	}
}

func TestSnapshotWithOverdueKeyIsExpired(t *testing.T) {
	e := newFakeExpirer(1, time.Minute)
	_, err := e.readFirst(t.Context(), false, "")
	require.ErrorIs(t, err, txn.ErrSnapshotExpired)
	require.Len(t, e.rows, 1, "the key is deleted for the retry")
}
