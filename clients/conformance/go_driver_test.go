//go:build unix

package conformance

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

var errPlanFails = errors.New("the plan fails")

func startGoDriver(t *testing.T, config clientConfig) planRunner {
	db, err := seqkv.DialWithConfig(t.Context(), seqkv.DialConfig{
		Endpoints: config.endpoints, Token: config.token, TLSDirectory: config.tlsDirectory,
	})
	if err != nil {
		return func(plan) result { return newGoResult(nil, err) }
	}
	t.Cleanup(func() { _ = db.Close() })
	return func(p plan) result {
		if p.Watch != nil {
			return runGoWatch(t.Context(), db, p.Watch)
		}
		if p.Consumer != "" {
			return runGoConsumer(t.Context(), db, p.Consumer)
		}
		if p.ReadsHistory {
			return runGoHistory(t.Context(), db)
		}
		if p.ReadsSnapshot {
			return runGoSnapshot(t.Context(), db, p.Steps[0], p.Steps[1])
		}
		options := []seqkv.TransactionOption{seqkv.WithMaxAttempts(p.MaxAttempts)}
		if p.IdempotencyKey != nil {
			options = append(options, seqkv.WithIdempotencyKey([]byte(*p.IdempotencyKey)))
		}
		if p.IdempotencyTTL != nil {
			options = append(options, seqkv.WithIdempotencyTTL(time.Duration(*p.IdempotencyTTL)*time.Millisecond))
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		if p.CancelAfter != 0 {
			time.AfterFunc(time.Duration(p.CancelAfter)*time.Millisecond, cancel)
		}
		var attempts []attempt
		finished := newGoResult(db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
			attempts = append(attempts, attempt{})
			current := &attempts[len(attempts)-1]
			for _, s := range p.Steps {
				if err := runGoStep(ctx, tx, s, current); err != nil {
					return err
				}
			}
			current.IsComplete, current.ID = true, tx.ID().String()
			return nil
		}, options...))
		finished.Attempts = attempts
		return finished
	}
}

func newGoResult(outcome *seqkv.Outcome, err error) result {
	finished := result{Outcome: workload.DecodeOutcome(outcome)}
	if outcome != nil && outcome.ID.IsZero() {
		finished.Outcome.ID = ""
	}
	if outcome != nil && outcome.Script != nil {
		finished.ScriptResult = new(string(outcome.Script.Result))
	}
	if err == nil {
		return finished
	}
	finished.Reason, finished.Message = reasonFunctionFailed, err.Error()
	if classified, ok := errors.AsType[*seqkv.Error](err); ok && errors.Is(err, seqkv.ErrOutcomeUnknown) {
		finished.Reason, finished.UnknownID = reasonUnknown, classified.TransactionID.String()
	} else if ok {
		finished.Reason = classified.Reason
	} else if outcome != nil {
		finished.Reason = strings.TrimPrefix(outcome.Status.String(), "STATUS_")
	}
	return finished
}

func (s step) encodeKeys() [][]byte { return encodeTexts(s.Keys) }

func encodeTexts(texts []string) (encoded [][]byte) {
	for _, text := range texts {
		encoded = append(encoded, []byte(text))
	}
	return encoded
}

func runGoStep(ctx context.Context, tx *seqkv.Txn, s step, current *attempt) error {
	switch key := []byte(s.Key); s.Kind {
	case stepGet:
		items, err := tx.GetMany(ctx, s.encodeKeys())
		if err != nil {
			return err
		}
		version, _ := tx.ReadVersion()
		current.Reads = append(current.Reads, workload.DecodeSnapshot(version, items))
	case stepScan:
		page, err := tx.Scan(ctx, seqkv.ScanRequest{
			Prefix: []byte(s.Prefix), Start: key, End: []byte(s.End), Limit: s.Limit, Reverse: s.Reverse,
		})
		if err != nil {
			return err
		}
		current.Reads = append(current.Reads, workload.DecodePage(page))
	case string(history.Put):
		option := seqkv.WithExpireTime(s.ExpireTime)
		if s.TTL != nil {
			option = seqkv.WithTTL(time.Duration(*s.TTL) * time.Millisecond)
		}
		tx.Put(key, []byte(s.Value), option)
	case stepScript:
		tx.SetScript(seqkv.Script{Source: s.Value, Keys: s.encodeKeys(), Arguments: encodeTexts(s.Arguments)})
	case stepFail:
		return errPlanFails
	case string(history.RequireVersion):
		tx.RequireVersion(key, s.Version)
	case string(history.RequireExists):
		tx.RequireExists(key)
	case string(history.RequireAbsent):
		tx.RequireAbsent(key)
	case string(history.RequireValue):
		tx.RequireValue(key, []byte(s.Value))
	default:
		workload.ApplyMutation(tx, s.getMutation())
	}
	return nil
}
