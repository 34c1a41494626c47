package workload

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/history"
)

const (
	// MaxCallDuration is the documented 5 s and the scheduling delay of a loaded machine.
	MaxCallDuration = 8 * time.Second
	// callTimeout ends a call that ignores its bound, which the checker then reports.
	callTimeout = 20 * time.Second
)

// ErrNodeLost is the result of a call whose node is not running, or has exited during the call.
var ErrNodeLost = errors.New("node is not running")

// Executor runs call inside the process of a node, with that node's DB. It returns the result of
// call, or ErrNodeLost once call can make no further step.
type Executor func(call func(*seqkv.DB) error) error

// Client records each call that it makes. Its methods return the recorded operation.
type Client struct {
	Name string
	// DB is nil for a Client of NewExecutorClient.
	DB       *seqkv.DB
	execute  Executor
	recorder *Recorder
	// outcomeCalls is read-locked by each commit and outcome query in progress.
	outcomeCalls sync.RWMutex
}

// NewClient returns a Client that calls db, which is the node name, and records in recorder.
func NewClient(name string, db *seqkv.DB, recorder *Recorder) *Client {
	client := NewExecutorClient(name, func(call func(*seqkv.DB) error) error { return call(db) }, recorder)
	client.DB = db
	return client
}

// NewExecutorClient returns a Client of an embedded node that may be killed and restarted.
func NewExecutorClient(name string, execute Executor, recorder *Recorder) *Client {
	return &Client{Name: name, execute: execute, recorder: recorder}
}

// finishOperation records operation, which has just returned err.
func (c *Client) finishOperation(operation *history.Operation, err error) {
	operation.Node, operation.End = c.Name, c.recorder.Now()
	if err != nil {
		operation.Error, operation.ErrorText = classifyError(operation.Method, err), err.Error()
	}
	c.recorder.Add(*operation)
}

func (c *Client) recordCall(
	ctx context.Context, operation history.Operation, call func(context.Context, *seqkv.DB, *history.Operation) error,
) history.Operation {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	operation.Start = c.recorder.Now()
	c.finishOperation(&operation, c.execute(func(db *seqkv.DB) error { return call(ctx, db, &operation) }))
	return operation
}

// WaitForOutcomeCalls returns when the commits and outcome queries that are in progress have ended.
func (c *Client) WaitForOutcomeCalls() {
	c.outcomeCalls.Lock()
	defer c.outcomeCalls.Unlock()
}

// Read reads keys at atVersion, or makes a fresh read if that is nil.
func (c *Client) Read(ctx context.Context, keys []string, atVersion *uint64) history.Operation {
	request := seqkv.ReadRequest{Keys: mapSlice(keys, encodeKey)}
	request.ReadVersion, request.HasReadVersion = splitOptional(atVersion)
	operation := history.Operation{Method: history.MethodRead, Keys: keys, AtVersion: atVersion}
	return c.recordCall(ctx, operation, func(ctx context.Context, db *seqkv.DB, operation *history.Operation) error {
		response, err := db.Read(ctx, request)
		if err == nil {
			operation.Snapshot = decodeSnapshot(response.ReadVersion, response.Entries)
			c.recorder.observeID(uuid.UUID(response.TransactionID))
		}
		return err
	})
}

// Scan reads one page at atVersion, or a fresh page if that is nil.
func (c *Client) Scan(ctx context.Context, scan history.Scan, atVersion *uint64) history.Operation {
	request := encodeScan(scan)
	request.ReadVersion, request.HasReadVersion = splitOptional(atVersion)
	operation := history.Operation{Method: history.MethodScan, Scan: &scan, AtVersion: atVersion}
	return c.recordCall(ctx, operation, func(ctx context.Context, db *seqkv.DB, operation *history.Operation) error {
		response, err := db.Scan(ctx, request)
		if err == nil {
			operation.Snapshot = decodePage(response)
		}
		return err
	})
}

// ScanPages reads the pages of scan from one snapshot and returns the last call.
func (c *Client) ScanPages(ctx context.Context, scan history.Scan) history.Operation {
	var atVersion *uint64
	for {
		operation := c.Scan(ctx, scan, atVersion)
		page := operation.Snapshot
		if page == nil || !page.More {
			return operation
		}
		atVersion = &page.Version
		if scan.Reverse {
			scan.Range.End = page.ContinueKey
		} else {
			scan.Range.Start = page.ContinueKey
		}
	}
}

func (c *Client) recordOutcomeCall(
	ctx context.Context, operation history.Operation,
	call func(*seqkv.DB, context.Context, seqkv.ID) (*seqkv.Outcome, error),
) history.Operation {
	c.outcomeCalls.RLock()
	defer c.outcomeCalls.RUnlock()
	return c.recordCall(ctx, operation, func(ctx context.Context, db *seqkv.DB, operation *history.Operation) error {
		outcome, err := call(db, ctx, seqkv.ID(uuid.MustParse(operation.ID)))
		operation.Outcome = decodeOutcome(outcome)
		return err
	})
}

// Commit sends transaction, which must not be modified afterwards, with the given ID.
func (c *Client) Commit(ctx context.Context, id string, transaction *history.Transaction) history.Operation {
	operation := history.Operation{Method: history.MethodCommit, ID: id, Transaction: transaction}
	return c.recordOutcomeCall(ctx, operation,
		func(db *seqkv.DB, ctx context.Context, id seqkv.ID) (*seqkv.Outcome, error) {
			return db.Commit(ctx, encodeTransaction(id, transaction))
		})
}

// GetOutcome queries id, which aborts it if it is undecided.
func (c *Client) GetOutcome(ctx context.Context, id string) history.Operation {
	return c.recordOutcomeCall(ctx, history.Operation{Method: history.MethodGetOutcome, ID: id}, (*seqkv.DB).GetOutcome)
}

// LookupOutcome looks id up without changing it.
func (c *Client) LookupOutcome(ctx context.Context, id string) history.Operation {
	return c.recordOutcomeCall(ctx, history.Operation{Method: history.MethodLookupOutcome, ID: id},
		(*seqkv.DB).LookupOutcome)
}

// Probe reads a key that only this client writes and commits a write based on that read. It returns
// the read if that fails, and otherwise the commit.
func (c *Client) Probe(ctx context.Context) history.Operation {
	keys := []string{"probe/" + c.Name}
	read := c.Read(ctx, keys, nil)
	if read.Snapshot == nil {
		return read
	}
	id := c.recorder.NewID(0)
	return c.Commit(ctx, id, &history.Transaction{
		ReadVersion: &read.Snapshot.Version, ReadKeys: keys,
		Mutations: []history.Mutation{{Kind: history.Put, Key: keys[0], Value: id}},
	})
}
