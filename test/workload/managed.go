package workload

import (
	"context"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/history"
)

// maxManagedAttempts keeps a transaction on contended keys from dominating the history.
const maxManagedAttempts = 4

// ManagedPlan is a transaction function: it reads Keys, scans one page and applies Mutations.
type ManagedPlan struct {
	Keys           []string
	Scan           history.Scan
	Mutations      []history.Mutation
	IdempotencyKey string
}

// RunTransaction runs plan with DB.RunTransaction. It records the reads of each attempt, and the
// commit that the attempt implies. An attempt that is followed by another must have no effect.
func (c *Client) RunTransaction(ctx context.Context, plan ManagedPlan) {
	options := []seqkv.TransactionOption{seqkv.WithMaxAttempts(maxManagedAttempts)}
	if plan.IdempotencyKey != "" {
		options = append(options, seqkv.WithIdempotencyKey([]byte(plan.IdempotencyKey)))
	}
	var commit *history.Operation
	run := func(tx *seqkv.Txn) (err error) {
		if commit != nil {
			commit.Error = history.ErrorNoEffect
			c.finishOperation(commit, nil)
			commit = nil
		}
		commit, err = c.runAttempt(ctx, tx, plan)
		return err
	}
	var outcome *seqkv.Outcome
	err := c.execute(func(db *seqkv.DB) (err error) {
		outcome, err = db.RunTransaction(ctx, run, options...)
		return err
	})
	if commit == nil {
		return
	}
	commit.Outcome = decodeOutcome(outcome)
	if outcome != nil {
		err = nil
	}
	c.finishOperation(commit, err)
}

func (c *Client) runAttempt(ctx context.Context, tx *seqkv.Txn, plan ManagedPlan) (*history.Operation, error) {
	read := history.Operation{Method: history.MethodRead, Node: c.Name, Keys: plan.Keys, Start: c.recorder.Now()}
	items, err := tx.GetMany(ctx, mapSlice(plan.Keys, encodeKey))
	if err != nil {
		return nil, err
	}
	read.End = c.recorder.Now()
	// Only a scan reveals the read version of a Txn.
	page, err := tx.Scan(ctx, encodeScan(plan.Scan))
	if err != nil {
		return nil, err
	}
	read.Snapshot = decodeSnapshot(page.ReadVersion, items)
	c.recorder.Add(read)
	scan := history.Operation{
		Method: history.MethodScan, Scan: &plan.Scan, AtVersion: &read.Snapshot.Version, Start: read.End,
		Snapshot: decodePage(page),
	}
	c.finishOperation(&scan, nil)

	for _, mutation := range plan.Mutations {
		applyMutation(tx, mutation)
	}
	return &history.Operation{
		Method: history.MethodCommit, IsManaged: true, ID: tx.ID().String(), Start: c.recorder.Now(),
		Transaction: &history.Transaction{
			IdempotencyKey: plan.IdempotencyKey, ReadVersion: scan.AtVersion, ReadKeys: plan.Keys,
			ReadRanges: []history.Range{scan.Snapshot.Covered}, Mutations: plan.Mutations,
		},
	}, nil
}

func applyMutation(tx *seqkv.Txn, mutation history.Mutation) {
	key := []byte(mutation.Key)
	switch mutation.Kind {
	case history.Put:
		var options []seqkv.PutOption
		if mutation.TTL != 0 {
			options = append(options, seqkv.WithTTL(mutation.TTL))
		}
		tx.Put(key, []byte(mutation.Value), options...)
	case history.Delete:
		tx.Delete(key)
	case history.DeleteRange:
		tx.DeleteRange(key, []byte(mutation.End))
	case history.Add:
		var options []seqkv.AddOption
		if mutation.Min != nil {
			options = append(options, seqkv.WithMin(*mutation.Min))
		}
		if mutation.Max != nil {
			options = append(options, seqkv.WithMax(*mutation.Max))
		}
		if mutation.Clamp {
			options = append(options, seqkv.WithClamp())
		}
		tx.Add(key, mutation.Delta, options...)
	}
}
