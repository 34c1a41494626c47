// Package api serves seqkv.v1.KVService as gRPC and HTTP/JSON on one port.
package api

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/gen/seqkv/v1/seqkvv1connect"
	"github.com/seqkv/seqkv/internal/admin"
	"github.com/seqkv/seqkv/internal/api/convert"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxMetadataRequestBytes limits a request of the health and reflection services.
const maxMetadataRequestBytes = 4 << 10

// Database is the part of *seqkv.DB that the service uses.
type Database interface {
	Read(context.Context, txn.ReadRequest) (*txn.ReadResponse, error)
	Scan(context.Context, txn.ScanRequest) (*txn.ScanResponse, error)
	Commit(context.Context, *txn.Transaction) (*txn.Outcome, error)
	GetOutcome(context.Context, txn.ID) (*txn.Outcome, error)
	LookupOutcome(context.Context, txn.ID) (*txn.Outcome, error)
	GetStatus(context.Context) (*seqkvv1.ClusterStatus, error)
	NewID() txn.ID
	CheckReady() error
}

// Service is the http.Handler of a node's API port.
type Service struct {
	*http.ServeMux
	policy   security.Policy
	database atomic.Pointer[Database]
	// bufferedBytes is the sum of the charges of all requests.
	bufferedBytes atomic.Int64
}

// NewService returns a Service that answers "unavailable" until SetDatabase is called.
func NewService(policy security.Policy) *Service {
	s := &Service{ServeMux: http.NewServeMux(), policy: policy}
	registerMethod(s, "Read", security.RoleReadOnly, serveRead)
	registerMethod(s, "Scan", security.RoleReadOnly, serveScan)
	registerMethod(s, "Commit", security.RoleReadWrite, serveCommit)
	// GetOutcome can abort another client's transaction, so it counts as a write.
	registerMethod(s, "GetOutcome", security.RoleReadWrite, serveGetOutcome)
	registerMethod(s, "LookupOutcome", security.RoleReadOnly, serveLookupOutcome)
	registerMethod(s, "NewTransactionID", security.RoleReadOnly, serveNewTransactionID)
	registerMethod(s, "GetStatus", security.RoleReadOnly, serveGetStatus)

	options := connect.WithHandlerOptions(connect.WithReadMaxBytes(maxMetadataRequestBytes), withoutCompression)
	reflector := grpcreflect.NewStaticReflector(seqkvv1connect.KVServiceName, grpchealth.HealthV1ServiceName)
	s.Handle(grpcreflect.NewHandlerV1(reflector, options))
	s.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))
	s.Handle(grpchealth.NewHandler(s, options))
	admin.RegisterHealth(s.ServeMux, s.CheckReady)
	return s
}

// SetDatabase makes s serve database.
func (s *Service) SetDatabase(database Database) { s.database.Store(&database) }

func (s *Service) getDatabase() (Database, error) {
	if database := s.database.Load(); database != nil {
		return *database, nil
	}
	return nil, txn.ErrUnavailable.Withf("node has not connected to a store yet")
}

// CheckReady returns nil if s can serve transactions.
func (s *Service) CheckReady() error {
	database, err := s.getDatabase()
	if err != nil {
		return err
	}
	return database.CheckReady()
}

// Check implements grpchealth.Checker.
func (s *Service) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && request.Service != seqkvv1connect.KVServiceName {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("unknown service %.64q", request.Service))
	}
	if s.CheckReady() != nil {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

func serveRead(ctx context.Context, database Database, request *seqkvv1.ReadRequest) (*seqkvv1.ReadResponse, error) {
	response, err := database.Read(ctx, convert.DecodeReadRequest(request))
	if err != nil {
		return nil, err
	}
	message := convert.EncodeReadResponse(response)
	return message, chargeBytes(ctx, message.SizeVT())
}

func serveScan(ctx context.Context, database Database, request *seqkvv1.ScanRequest) (*seqkvv1.ScanResponse, error) {
	response, err := database.Scan(ctx, convert.DecodeScanRequest(request))
	if err != nil {
		return nil, err
	}
	message := convert.EncodeScanResponse(response)
	return message, chargeBytes(ctx, message.SizeVT())
}

func serveCommit(ctx context.Context, database Database, request *seqkvv1.CommitRequest) (*seqkvv1.CommitResponse, error) {
	transaction, err := convert.DecodeTransaction(request)
	if err != nil {
		return nil, err
	}
	outcome, err := database.Commit(ctx, transaction)
	return &seqkvv1.CommitResponse{Outcome: convert.EncodeOutcome(outcome)}, err
}

func serveGetOutcome(ctx context.Context, database Database, request *seqkvv1.GetOutcomeRequest) (*seqkvv1.GetOutcomeResponse, error) {
	outcome, err := queryOutcome(ctx, database.GetOutcome, request.TransactionId)
	return &seqkvv1.GetOutcomeResponse{Outcome: outcome}, err
}

func serveLookupOutcome(ctx context.Context, database Database, request *seqkvv1.LookupOutcomeRequest) (*seqkvv1.LookupOutcomeResponse, error) {
	outcome, err := queryOutcome(ctx, database.LookupOutcome, request.TransactionId)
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

func serveNewTransactionID(_ context.Context, database Database, _ *seqkvv1.NewTransactionIDRequest) (*seqkvv1.NewTransactionIDResponse, error) {
	return &seqkvv1.NewTransactionIDResponse{TransactionId: database.NewID().String()}, nil
}

func serveGetStatus(ctx context.Context, database Database, _ *seqkvv1.GetStatusRequest) (*seqkvv1.GetStatusResponse, error) {
	status, err := database.GetStatus(ctx)
	return &seqkvv1.GetStatusResponse{Status: status}, err
}
