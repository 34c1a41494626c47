// Package client calls the network API of one or several nodes over gRPC.
package client

import (
	"context"
	"sync/atomic"
	"time"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/gen/seqkv/v1/seqkvv1connect"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

type service = seqkvv1connect.KVServiceClient

// Client has the same methods as an embedded node. It is safe for concurrent use.
type Client struct {
	endpoints []*endpoint
	// preferredIndex is the endpoint that the next call tries first.
	preferredIndex atomic.Int64
	token          string
	isClosed       atomic.Bool

	// Cluster time is clockOffset plus the microseconds of monotonic time since startTime.
	startTime   time.Time
	clockOffset atomic.Int64
}

// Dial returns a Client once one endpoint has answered.
func Dial(ctx context.Context, config Config) (*Client, error) {
	endpoints, err := newEndpoints(config)
	if err != nil {
		return nil, err
	}
	c := &Client{endpoints: endpoints, token: config.Token, startTime: time.Now()}
	message, err := call(ctx, c, callDial, service.NewTransactionID, &seqkvv1.NewTransactionIDRequest{})
	var id txn.ID
	if err == nil {
		id, err = convert.DecodeResponseID(message.TransactionId)
	}
	if err != nil {
		_ = c.Close()
		return nil, err
	}
	c.setClock(id)
	return c, nil
}

// Close closes the connections. Calls in progress fail.
func (c *Client) Close() error {
	c.isClosed.Store(true)
	for _, endpoint := range c.endpoints {
		endpoint.close()
	}
	return nil
}

func (c *Client) setClock(freshID txn.ID) {
	c.clockOffset.Store(freshID.Time() - time.Since(c.startTime).Microseconds())
}

// NewID returns an ID dated by cluster time, so that the local wall clock does not matter.
func (c *Client) NewID() txn.ID {
	return txn.NewID(c.clockOffset.Load() + time.Since(c.startTime).Microseconds())
}

// Read calls KVService.Read.
func (c *Client) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	if err := txn.ValidateKeys(request.Keys); err != nil {
		return nil, err
	}
	message, err := call(ctx, c, callQuery, service.Read, convert.EncodeReadRequest(request))
	if err != nil {
		return nil, err
	}
	if len(message.Entries) != len(request.Keys) {
		return nil, txn.ErrMalformed.Withf("response has %d entries for %d keys", len(message.Entries), len(request.Keys))
	}
	response, err := convert.DecodeReadResponse(message)
	if err == nil {
		c.setClock(response.TransactionID)
	}
	return response, err
}

// Scan calls KVService.Scan.
func (c *Client) Scan(ctx context.Context, request txn.ScanRequest) (*txn.ScanResponse, error) {
	if _, err := request.GetRange(); err != nil {
		return nil, err
	}
	message, err := call(ctx, c, callQuery, service.Scan, convert.EncodeScanRequest(request))
	if err != nil {
		return nil, err
	}
	return convert.DecodeScanResponse(message)
}

// Commit calls KVService.Commit.
func (c *Client) Commit(ctx context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
	if err := transaction.Validate(); err != nil {
		return nil, err
	}
	message, err := call(ctx, c, callCommit, service.Commit, convert.EncodeTransaction(transaction))
	if err != nil {
		return nil, err
	}
	return convert.DecodeOutcome(message.Outcome)
}

// GetOutcome calls KVService.GetOutcome.
func (c *Client) GetOutcome(ctx context.Context, id txn.ID) (*txn.Outcome, error) {
	message, err := call(ctx, c, callQuery, service.GetOutcome, &seqkvv1.GetOutcomeRequest{TransactionId: id.String()})
	if err != nil {
		return nil, err
	}
	return convert.DecodeOutcome(message.Outcome)
}

// LookupOutcome calls KVService.LookupOutcome. It returns nil, nil while id is undecided.
func (c *Client) LookupOutcome(ctx context.Context, id txn.ID) (*txn.Outcome, error) {
	message, err := call(ctx, c, callQuery, service.LookupOutcome, &seqkvv1.LookupOutcomeRequest{TransactionId: id.String()})
	if err != nil || message.Outcome == nil {
		return nil, err
	}
	return convert.DecodeOutcome(message.Outcome)
}

// GetStatus calls KVService.GetStatus.
func (c *Client) GetStatus(ctx context.Context) (*seqkvv1.ClusterStatus, error) {
	message, err := call(ctx, c, callQuery, service.GetStatus, &seqkvv1.GetStatusRequest{})
	return message.GetStatus(), err
}
