package client

import (
	"context"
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
