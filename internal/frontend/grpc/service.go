// Package grpc serves seqkv.v1.KVService as gRPC and HTTP/JSON on one port.
package grpc

import (
	"context"
	"fmt"
	"net"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/gen/seqkv/v1/seqkvv1connect"
	"github.com/seqkv/seqkv/internal/admin"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxMetadataRequestBytes limits a request of the health and reflection services.
const maxMetadataRequestBytes = 4 << 10

// Server is the running API port of a node.
type Server struct {
	*security.Server
	gateway *frontend.Gateway
	mux     *http.ServeMux
}

// StartServer serves gateway on listener.
func StartServer(listener net.Listener, gateway *frontend.Gateway) *Server {
	s := &Server{gateway: gateway, mux: http.NewServeMux()}
	registerMethod(s, frontend.MethodRead, serveRead)
	registerMethod(s, frontend.MethodScan, serveScan)
	registerMethod(s, frontend.MethodCommit, serveCommit)
	registerMethod(s, frontend.MethodGetOutcome, serveGetOutcome)
	registerMethod(s, frontend.MethodLookupOutcome, serveLookupOutcome)
	registerMethod(s, frontend.MethodNewTransactionID, serveNewTransactionID)
	registerMethod(s, frontend.MethodGetStatus, serveGetStatus)

	options := connect.WithHandlerOptions(connect.WithReadMaxBytes(maxMetadataRequestBytes), withoutCompression)
	reflector := grpcreflect.NewStaticReflector(seqkvv1connect.KVServiceName, grpchealth.HealthV1ServiceName)
	s.mux.Handle(grpcreflect.NewHandlerV1(reflector, options))
	s.mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))
	s.mux.Handle(grpchealth.NewHandler(s, options))
	admin.RegisterHealth(s.mux, gateway.CheckReady)
	s.Server = gateway.Policy.StartServer(listener, s.mux)
	return s
}

// Check implements grpchealth.Checker.
func (s *Server) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && request.Service != seqkvv1connect.KVServiceName {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("unknown service %.64q", request.Service))
	}
	if s.gateway.CheckReady() != nil {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

func serveRead(ctx context.Context, session *frontend.Session, request *seqkvv1.ReadRequest) (*seqkvv1.ReadResponse, error) {
	response, err := session.Read(ctx, convert.DecodeReadRequest(request))
	if err != nil {
		return nil, err
	}
	message := convert.EncodeReadResponse(response)
	return message, getCall(ctx).charge.Add(message.SizeVT())
}

func serveScan(ctx context.Context, session *frontend.Session, request *seqkvv1.ScanRequest) (*seqkvv1.ScanResponse, error) {
	response, err := session.Scan(ctx, convert.DecodeScanRequest(request))
	if err != nil {
		return nil, err
	}
	message := convert.EncodeScanResponse(response)
	return message, getCall(ctx).charge.Add(message.SizeVT())
}

func serveCommit(ctx context.Context, session *frontend.Session, request *seqkvv1.CommitRequest) (*seqkvv1.CommitResponse, error) {
	transaction, err := convert.DecodeTransaction(request)
	if err != nil {
		return nil, err
	}
	outcome, err := session.Commit(ctx, transaction)
	return &seqkvv1.CommitResponse{Outcome: convert.EncodeOutcome(outcome)}, err
}

func serveGetOutcome(ctx context.Context, session *frontend.Session, request *seqkvv1.GetOutcomeRequest) (*seqkvv1.GetOutcomeResponse, error) {
	outcome, err := queryOutcome(ctx, session.GetOutcome, request.TransactionId)
	return &seqkvv1.GetOutcomeResponse{Outcome: outcome}, err
}

func serveLookupOutcome(ctx context.Context, session *frontend.Session, request *seqkvv1.LookupOutcomeRequest) (*seqkvv1.LookupOutcomeResponse, error) {
	outcome, err := queryOutcome(ctx, session.LookupOutcome, request.TransactionId)
	return &seqkvv1.LookupOutcomeResponse{Outcome: outcome}, err
}

func queryOutcome(ctx context.Context, query func(context.Context, txn.ID) (*txn.Outcome, error), transactionID string) (*seqkvv1.Outcome, error) {
	id, err := convert.DecodeID(transactionID)
	if err != nil {
		return nil, err
	}
	outcome, err := query(ctx, id)
	return convert.EncodeOutcome(outcome), err
}

func serveNewTransactionID(_ context.Context, session *frontend.Session, _ *seqkvv1.NewTransactionIDRequest) (*seqkvv1.NewTransactionIDResponse, error) {
	id, err := session.NewTransactionID()
	if err != nil {
		return nil, err
	}
	return &seqkvv1.NewTransactionIDResponse{TransactionId: id.String()}, nil
}

func serveGetStatus(ctx context.Context, session *frontend.Session, _ *seqkvv1.GetStatusRequest) (*seqkvv1.GetStatusResponse, error) {
	status, err := session.GetStatus(ctx)
	return &seqkvv1.GetStatusResponse{Status: status}, err
}
