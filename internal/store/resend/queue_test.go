package resend

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// fixture is a Queue and its Route. The empty target is unreachable.
type fixture struct {
	Queue[string, string]
	mutex  sync.Mutex
	target string
	// sent has a target and a record for each call of Send, and callbacks its done.
	sent      []string
	callbacks []DoneFunc
	results   map[string][]error
}

func (f *fixture) SelectTarget() string           { return f.target }
func (f *fixture) IsReachable(target string) bool { return target != "" }
func (f *fixture) Flush(string)                   {}

func (f *fixture) Send(target, record string, _ int, done DoneFunc) error {
	f.sent, f.callbacks = append(f.sent, target+record), append(f.callbacks, done)
	return nil
}

// newFixture submits the records "1" and "2".
func newFixture(target string) *fixture {
	f := &fixture{target: target, results: map[string][]error{}}
	f.Route = f
	f.submitRecord("1")
	f.submitRecord("2")
	return f
}

func (f *fixture) submitRecord(record string) {
	f.Submit(record, time.Now().Add(timing.RequestTimeout), func(_ *pb.State, err error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.results[record] = append(f.results[record], err)
	})
}

func awaitBackOff() {
	time.Sleep(timing.MinRetryDelay)
	synctest.Wait()
}

func TestFailureResendsAllOutstandingRecordsInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture("a")
		f.callbacks[0](nil, txn.ErrUnavailable)
		f.callbacks[1](nil, txn.ErrBatchGap)
		f.submitRecord("3")
		awaitBackOff()
		require.Equal(t, []string{"a1", "a2", "a1", "a2", "a3"}, f.sent)
		f.callbacks[2](nil, nil)
		f.callbacks[3](nil, txn.ErrBatchGap)
		require.Equal(t, map[string][]error{"1": {nil}, "2": {txn.ErrBatchGap}}, f.results)
	})
}

func TestNewTargetGetsTheRecordsAndEachHasOneResult(t *testing.T) {
	f := newFixture("a")
	f.target = "b"
	f.Dispatch()
	require.Equal(t, []string{"a1", "a2", "b1", "b2"}, f.sent)
	f.callbacks[0](nil, nil)
	f.callbacks[2](nil, txn.ErrFenced)
	f.callbacks[3](nil, txn.ErrOverloaded)
	require.Equal(t, []error{nil}, f.results["1"])
	require.ErrorIs(t, f.results["2"][0], txn.ErrUnavailable, "the first attempt may have had an effect")
}

func TestRefusalOfTheOnlyAttemptIsDefinite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture("")
		awaitBackOff()
		f.Queue.mutex.Lock()
		f.target = "a"
		f.Queue.mutex.Unlock()
		awaitBackOff()
		f.callbacks[0](nil, txn.ErrOverloaded)
		require.Equal(t, []error{txn.ErrOverloaded}, f.results["1"])
	})
}

func TestDeadlineAndCloseFailRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture("a")
		time.Sleep(timing.RequestTimeout)
		f.submitRecord("3")
		f.Tick(time.Now())
		f.Close(txn.ErrCanceled)
		f.submitRecord("4")
		synctest.Wait()
		require.Equal(t, map[string][]error{
			"1": {errTimeout}, "2": {errTimeout}, "3": {txn.ErrCanceled}, "4": {txn.ErrCanceled},
		}, f.results)
		require.Equal(t, []string{"a1", "a2", "a3"}, f.sent)
	})
}

func TestResendCountIncludesOnlyRepeatedSends(t *testing.T) {
	f := newFixture("a")
	f.callbacks[0](nil, nil)
	require.Zero(t, f.GetResendCount())
	f.target = "b"
	f.submitRecord("3")
	require.Equal(t, []string{"a1", "a2", "b2", "b3"}, f.sent)
	require.EqualValues(t, 1, f.GetResendCount())
}
