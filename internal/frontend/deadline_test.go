package frontend_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestDeadlineMovesWithAnswersUpToItsLimit(t *testing.T) {
	for name, wait := range map[string]func(frontend.Deadline) error{
		"Wait": func(deadline frontend.Deadline) error {
			_, err := frontend.Wait[int](context.Background(), deadline, time.NewTimer(time.Hour), nil)
			return err
		},
		"Run": func(deadline frontend.Deadline) error {
			return deadline.Run(context.Background(), func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			})
		},
	} {
		for answerCount, expected := range []time.Duration{
			3 * time.Second, 5 * time.Second, 7 * time.Second, 8 * time.Second,
		} {
			synctest.Test(t, func(t *testing.T) {
				var activity frontend.Activity
				for index := range answerCount {
					time.AfterFunc(time.Duration(index+1)*2*time.Second, activity.RecordAnswer)
				}
				startTime := time.Now()
				require.ErrorIs(t, wait(activity.NewDeadline(3*time.Second, 8*time.Second)), txn.ErrDeadlineExceeded)
				require.Equal(t, expected, time.Since(startTime), name)
			})
		}
	}
}
