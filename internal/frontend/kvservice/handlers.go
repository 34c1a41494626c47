package kvservice

import (
	"context"
	"time"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

type handler struct {
	newRequest func() convert.Message
	serve      func(context.Context, *Call, convert.Message) (convert.Message, error)
}

var handlers = [...]handler{
	frontend.MethodRead:             newHandler(serveRead),
	frontend.MethodScan:             newHandler(serveScan),
	frontend.MethodCommit:           newHandler(serveCommit),
	frontend.MethodGetOutcome:       newHandler(serveGetOutcome),
	frontend.MethodLookupOutcome:    newHandler(serveLookupOutcome),
	frontend.MethodNewTransactionID: newHandler(serveNewTransactionID),
	frontend.MethodCreateSnapshot:   newHandler(serveCreateSnapshot),
	frontend.MethodReleaseSnapshot:  newHandler(serveReleaseSnapshot),
	frontend.MethodGetStatus:        newHandler(serveGetStatus),
	frontend.MethodGetTop:           newHandler(serveGetTop),
	frontend.MethodCreateConsumer:   newHandler(serveCreateConsumer),
	frontend.MethodDeleteConsumer:   newHandler(serveDeleteConsumer),
	frontend.MethodListConsumers:    newHandler(serveListConsumers),
	frontend.MethodConsume:          newHandler(serveConsume),
	frontend.MethodHistory:          newHandler(serveHistory),
	frontend.MethodScanAsOf:         newHandler(serveScanAsOf),
	// Each protocol serves the stream itself.
	frontend.MethodWatch: {newRequest: func() convert.Message { return &seqkvv1.WatchRequest{} }},
}

func newHandler[Request any, RequestPointer interface {
	*Request
	convert.Message
}](serve func(context.Context, *Call, RequestPointer) (convert.Message, error)) handler {
	return handler{
		newRequest: func() convert.Message { return RequestPointer(new(Request)) },
		serve: func(ctx context.Context, call *Call, request convert.Message) (convert.Message, error) {
			return serve(ctx, call, request.(RequestPointer))
		},
	}
}

// chargeResponse is for methods without an effect, because its error says "not enqueued".
func chargeResponse[Response wire.Message](call *Call, response Response) (Response, error) {
	if err := call.Charge.Add(response.SizeVT()); err != nil {
		return response, call.method.CountError(err)
	}
	return response, nil
}

func (c *Call) readKeys(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	if err := c.Charge.Add(frontend.DecodedKeyBytes * len(request.Keys)); err != nil {
		return nil, c.method.CountError(err)
	}
	return c.session.Read(ctx, request)
}

func (c *Call) serveSimpleRead(ctx context.Context, request *txn.ReadRequest) (wire.Message, error) {
	response, err := c.readKeys(ctx, *request)
	if err != nil {
		return nil, err
	}
	if simple := convert.NewSimpleReadResponse(response); simple != nil {
		return chargeResponse(c, simple)
	}
	return chargeResponse(c, convert.EncodeReadResponse(response))
}

func serveRead(ctx context.Context, call *Call, request *seqkvv1.ReadRequest) (convert.Message, error) {
	if err := call.checkSnapshotID(request.SnapshotId); err != nil {
		return nil, err
	}
	response, err := call.readKeys(ctx, convert.DecodeReadRequest(request))
	if err != nil {
		return nil, err
	}
	return chargeResponse(call, convert.EncodeReadResponse(response))
}

func serveScan(ctx context.Context, call *Call, request *seqkvv1.ScanRequest) (convert.Message, error) {
	if err := call.checkSnapshotID(request.SnapshotId); err != nil {
		return nil, err
	}
	response, err := call.session.Scan(ctx, convert.DecodeScanRequest(request))
	if err != nil {
		return nil, err
	}
	return chargeResponse(call, convert.EncodeScanResponse(truncatePage(response, request.Reverse)))
}

func serveCommit(ctx context.Context, call *Call, request *seqkvv1.CommitRequest) (convert.Message, error) {
	transaction, err := convert.DecodeTransaction(request)
	if err != nil {
		return nil, call.method.CountError(err)
	}
	return call.commit(ctx, transaction, request.TimeoutMs)
}

func (c *Call) commit(ctx context.Context, transaction *txn.Transaction, timeoutMilliseconds uint32) (convert.Message, error) {
	if timeoutMilliseconds > 0 {
		ctx = txn.WithCallerTimeout(ctx, time.Duration(timeoutMilliseconds)*time.Millisecond)
	}
	if err := c.Charge.Add(frontend.GetDecodedBytes(transaction)); err != nil {
		return nil, c.method.CountError(err).WithID(transaction.ID)
	}
	outcome, err := c.session.Commit(ctx, transaction)
	return &seqkvv1.CommitResponse{Outcome: c.encodeOutcome(outcome)}, err
}

func serveGetOutcome(ctx context.Context, call *Call, request *seqkvv1.GetOutcomeRequest) (convert.Message, error) {
	outcome, err := call.queryOutcome(ctx, call.session.GetOutcome, request.TransactionId)
	return &seqkvv1.GetOutcomeResponse{Outcome: outcome}, err
}

func serveLookupOutcome(
	ctx context.Context,
	call *Call,
	request *seqkvv1.LookupOutcomeRequest,
) (convert.Message, error) {
	outcome, err := call.queryOutcome(ctx, call.session.LookupOutcome, request.TransactionId)
	return &seqkvv1.LookupOutcomeResponse{Outcome: outcome}, err
}

func (c *Call) queryOutcome(
	ctx context.Context, query func(context.Context, txn.ID) (*txn.Outcome, error), transactionID string,
) (*seqkvv1.Outcome, error) {
	id, err := convert.DecodeID(transactionID)
	if err != nil {
		return nil, c.method.CountError(err)
	}
	outcome, err := query(ctx, id)
	return c.encodeOutcome(outcome), err
}

// encodeOutcome charges outcome, which may be nil. It cannot be refused, because it has had its effect.
func (c *Call) encodeOutcome(outcome *txn.Outcome) *seqkvv1.Outcome {
	encoded := convert.EncodeOutcome(outcome)
	c.Charge.Force(encoded.SizeVT())
	return encoded
}

func serveNewTransactionID(_ context.Context, call *Call, _ *seqkvv1.NewTransactionIDRequest) (convert.Message, error) {
	id, err := call.session.NewTransactionID()
	if err != nil {
		return nil, err
	}
	return &seqkvv1.NewTransactionIDResponse{TransactionId: id.String()}, nil
}

func serveGetStatus(ctx context.Context, call *Call, _ *seqkvv1.GetStatusRequest) (convert.Message, error) {
	status, err := call.session.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	return chargeResponse(call, &seqkvv1.GetStatusResponse{Status: status})
}

func serveGetTop(ctx context.Context, call *Call, request *seqkvv1.GetTopRequest) (convert.Message, error) {
	top, err := call.session.GetTop(ctx, activity.Request{Prefix: request.Prefix, Limit: int(request.Limit)})
	if err != nil {
		return nil, err
	}
	return chargeResponse(call, &seqkvv1.GetTopResponse{Top: top})
}
