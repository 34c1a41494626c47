package standby

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// outcomeLog records the outcomes of its batches.
type outcomeLog struct {
	queuedLog
	records map[string]bool
}

func (l *outcomeLog) Commit(batch *pb.Batch, done func(error)) {
	for _, record := range batch.Restore.Outcomes {
		l.records[string(record)] = true
	}
	l.queuedLog.Commit(batch, done)
}

// A sparse day precedes a dense minute. Every attempt fails after some pages, and the next continues at the recorded ID.
func TestOutcomeCopyDividesDenseRangesAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const endTime, pageOutcomeCount, attemptPageCount = int64(1e15), 10, 300
		var records [][]byte
		for index := range int64(40_000) {
			age := (index + 1) * 1500
			if index%1000 == 0 {
				age *= 1440
			}
			records = append(records, txn.AppendRecord(nil, txn.NewID(endTime-age), txn.Hash{}, txn.StatusCommitted, 1, 1, nil))
		}
		slices.SortFunc(records, bytes.Compare)
		var pageCount atomic.Int64
		readPages := func(ctx context.Context, request *pb.PageRequest, emit func(*pb.Dump) error) (err error) {
			first, _ := slices.BinarySearchFunc(records, request.Start, bytes.Compare)
			end := len(records)
			if len(request.End) > 0 {
				end, _ = slices.BinarySearchFunc(records, request.End, bytes.Compare)
			}
			for isLast := false; !isLast && err == nil; first += pageOutcomeCount {
				if time.Sleep(time.Second); pageCount.Add(1)%attemptPageCount == 0 || ctx.Err() != nil {
					return errors.New("the connection failed")
				}
				isLast = first+pageOutcomeCount >= end
				page := &pb.Dump{Outcomes: slices.Clone(records[first:min(first+pageOutcomeCount, end)]), Last: isLast}
				if !isLast {
					page.ResumeKey = records[first+pageOutcomeCount][:len(txn.ID{})]
				}
				err = emit(page)
			}
			return err
		}
		state := &pb.State{Restoring: true, Replication: &pb.Replication{Role: pb.Replication_ROLE_STANDBY, Copy: &pb.CopyProgress{}}}
		log, start := &outcomeLog{queuedLog: queuedLog{state: state}, records: map[string]bool{}}, time.Now()
		for isComplete := false; !isComplete; {
			w := newWriter(log, state)
			w.fail = func(err error) { t.Error(err) }
			isComplete = newOutcomeCopy(w, readPages, endTime).copyAll(t.Context()) == nil
		}
		require.Len(t, log.records, len(records))
		require.Less(t, time.Since(start), time.Duration(len(records)/pageOutcomeCount)*time.Second/8)
	})
}
