// Package client calls the network API of one or several nodes with failover between them.
package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

// Client has the same methods as an embedded node. It is safe for concurrent use.
type Client struct {
	admission  *admission
	addresses  []string
	links      []Link
	activities []frontend.Activity
	// preferredIndex is the endpoint that the next call tries first.
	preferredIndex atomic.Int64
	// nextProbeTime is in nanoseconds since startTime.
	nextProbeTime atomic.Int64
	isClosed      atomic.Bool
	// isCheckingEndpoint is set while leaveEndpointIfFailed runs.
	isCheckingEndpoint atomic.Bool

	config     Config
	watches    watchStubs
	hedgeLinks hedgeLinks
	uploads    uploadHistory
	// ctx ends on Close.
	ctx    context.Context
	cancel context.CancelFunc

	// Cluster time is clockOffset plus the microseconds of monotonic time since startTime.
	startTime   time.Time
	clockOffset atomic.Int64
}

// Dial returns a Client once one endpoint has answered.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	if config.NewLink == nil {
		config.NewLink = newUpgradingLink
	}
	config.floor = &versionFloor{}
	c := &Client{addresses: slices.Clone(config.Endpoints), startTime: time.Now(), config: config, admission: newAdmission()}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.hedgeLinks.byIndex = map[int64]*hedgeLink{}
	c.activities = make([]frontend.Activity, len(c.addresses))
	for _, address := range c.addresses {
		c.links = append(c.links, config.NewLink(address, config))
	}
	request := &seqkvv1.NewTransactionIDRequest{}
	message, err := call[seqkvv1.NewTransactionIDResponse](ctx, c, frontend.MethodNewTransactionID, request)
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
	c.cancel()
	for _, link := range c.links {
		link.Close()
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
	message, err := call[seqkvv1.ReadResponse](ctx, c, frontend.MethodRead, convert.EncodeReadRequest(request))
	if err != nil {
		return nil, err
	}
	if len(message.Entries) != len(request.Keys) {
		return nil, txn.ErrMalformed.Withf(
			"response has %d entries for %d keys",
			len(message.Entries),
			len(request.Keys),
		)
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
	message, err := call[seqkvv1.ScanResponse](ctx, c, frontend.MethodScan, convert.EncodeScanRequest(request))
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
	request := convert.EncodeTransaction(transaction)
	// A job's pause takes at most half of the timeout, so a longer one changes nothing.
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < 2*txn.RefusalDelay {
		request.TimeoutMs = uint32(max(time.Until(deadline).Milliseconds(), 1))
	}
	message, err := call[seqkvv1.CommitResponse](ctx, c, frontend.MethodCommit, request)
	if err != nil {
		return nil, txn.AsError(err).WithID(transaction.ID)
	}
	return convert.DecodeOutcome(message.Outcome)
}

// GetOutcome calls KVService.GetOutcome.
func (c *Client) GetOutcome(ctx context.Context, id txn.ID) (*txn.Outcome, error) {
	request := &seqkvv1.GetOutcomeRequest{TransactionId: id.String()}
	message, err := call[seqkvv1.GetOutcomeResponse](ctx, c, frontend.MethodGetOutcome, request)
	if err != nil {
		return nil, err
	}
	return convert.DecodeOutcome(message.Outcome)
}

// LookupOutcome calls KVService.LookupOutcome. It returns nil, nil while id is undecided.
func (c *Client) LookupOutcome(ctx context.Context, id txn.ID) (*txn.Outcome, error) {
	request := &seqkvv1.LookupOutcomeRequest{TransactionId: id.String()}
	message, err := call[seqkvv1.LookupOutcomeResponse](ctx, c, frontend.MethodLookupOutcome, request)
	if err != nil || message.Outcome == nil {
		return nil, err
	}
	return convert.DecodeOutcome(message.Outcome)
}

// GetStatus calls KVService.GetStatus.
func (c *Client) GetStatus(ctx context.Context) (*seqkvv1.ClusterStatus, error) {
	message, err := call[seqkvv1.GetStatusResponse](ctx, c, frontend.MethodGetStatus, &seqkvv1.GetStatusRequest{})
	return message.GetStatus(), err
}

// GetTop calls KVService.GetTop.
func (c *Client) GetTop(ctx context.Context, request activity.Request) (*seqkvv1.Top, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	encoded := &seqkvv1.GetTopRequest{Prefix: request.Prefix, Limit: int32(request.Limit)}
	message, err := call[seqkvv1.GetTopResponse](ctx, c, frontend.MethodGetTop, encoded)
	return message.GetTop(), err
}
