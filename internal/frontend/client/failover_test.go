package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

// failingLink returns failure until silenceTime. Later calls time out.
type failingLink struct {
	failure     error
	silenceTime time.Time
}

func (l failingLink) Close() {}

func (l failingLink) Call(ctx context.Context, deadline frontend.Deadline, _ frontend.Method, _, response convert.Message) error {
	if message, isID := response.(*seqkvv1.NewTransactionIDResponse); isID {
		message.TransactionId = txn.NewID(time.Now().UnixMicro()).String()
		return nil
	} else if time.Now().Before(l.silenceTime) {
		return l.failure
	}
	_, err := frontend.Wait[struct{}](ctx, deadline, time.NewTimer(0), nil)
	return err
}

func TestTimeoutOfAShortLastAttemptKeepsTheEarlierError(t *testing.T) {
	const shortTimeout, longTimeout = firstAttemptTimeout / 2, 2 * firstAttemptTimeout
	for name, testCase := range map[string]struct {
		method            frontend.Method
		silenceDuration   time.Duration
		failure, expected error
	}{
		"unavailable read":       {frontend.MethodRead, shortTimeout, txn.ErrUnavailable, txn.ErrUnavailable},
		"refused read":           {frontend.MethodRead, shortTimeout, txn.ErrStandby, txn.ErrStandby},
		"long attempt":           {frontend.MethodRead, longTimeout, txn.ErrUnavailable, txn.ErrDeadlineExceeded},
		"refused commit":         {frontend.MethodCommit, 0, txn.ErrStandby, txn.ErrStandby},
		"commit without a reply": {frontend.MethodCommit, shortTimeout, txn.ErrStandby, txn.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := failingLink{testCase.failure, time.Now().Add(callTimeout - testCase.silenceDuration)}
				client, err := Dial(t.Context(), Config{
					Endpoints: []string{"127.0.0.1:1", "127.0.0.1:2"}, NewLink: func(string, Config) Link { return link },
				})
				require.NoError(t, err)
				defer client.Close()
				_, err = call[seqkvv1.ReadResponse](t.Context(), client, testCase.method, &seqkvv1.ReadRequest{})
				require.ErrorIs(t, err, testCase.expected)
			})
		})
	}
}

// archiveLink answers History after delay. If isPaused, it answers nothing.
type archiveLink struct {
	isPaused   *atomic.Bool
	delay      time.Duration
	endVersion uint64
}

func (l archiveLink) Close() {}

func (l archiveLink) Call(ctx context.Context, deadline frontend.Deadline, _ frontend.Method, _, response convert.Message) error {
	var answers <-chan time.Time
	if message, isID := response.(*seqkvv1.NewTransactionIDResponse); isID {
		message.TransactionId, answers = txn.NewID(time.Now().UnixMicro()).String(), time.After(0)
	} else {
		response.(*seqkvv1.HistoryResponse).EndVersion, answers = l.endVersion, time.After(l.delay)
	}
	if l.isPaused.Load() {
		answers = nil
	}
	_, err := frontend.Wait(ctx, deadline, time.NewTimer(0), answers)
	return err
}

func TestHistoryWaitsForASlowNodeAndLeavesAPausedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := map[string]archiveLink{
			"127.0.0.1:1": {isPaused: new(atomic.Bool), delay: 4500 * time.Millisecond, endVersion: 1},
			"127.0.0.1:2": {isPaused: new(atomic.Bool), endVersion: 2},
		}
		client, err := Dial(t.Context(), Config{
			Endpoints: []string{"127.0.0.1:1", "127.0.0.1:2"}, NewLink: func(address string, _ Config) Link { return links[address] },
		})
		require.NoError(t, err)
		defer client.Close()
		for _, expected := range []uint64{1, 2} {
			page, err := client.ReadHistory(t.Context(), txn.HistoryRequest{})
			require.NoError(t, err)
			require.Equal(t, expected, page.EndVersion)
			links["127.0.0.1:1"].isPaused.Store(true)
		}
	})
}
