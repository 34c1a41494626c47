package grpc_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/gen/seqkv/v1/seqkvv1connect"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/seqkvtest"
)

const concurrentCallers = 64

// transport is one way to call a node. *seqkv.DB is one.
type transport interface {
	Read(context.Context, seqkv.ReadRequest) (*seqkv.ReadResponse, error)
	Scan(context.Context, seqkv.ScanRequest) (*seqkv.ScanResponse, error)
	Commit(context.Context, *seqkv.Transaction) (*seqkv.Outcome, error)
	GetOutcome(context.Context, seqkv.ID) (*seqkv.Outcome, error)
}

// generatedClient is a transport on the generated stubs with their default codecs.
type generatedClient struct {
	stub seqkvv1connect.KVServiceClient
}

func (c generatedClient) Read(ctx context.Context, request seqkv.ReadRequest) (*seqkv.ReadResponse, error) {
	response, err := c.stub.Read(ctx, connect.NewRequest(convert.EncodeReadRequest(request)))
	if err != nil {
		return nil, err
	}
	return convert.DecodeReadResponse(response.Msg)
}

func (c generatedClient) Scan(ctx context.Context, request seqkv.ScanRequest) (*seqkv.ScanResponse, error) {
	response, err := c.stub.Scan(ctx, connect.NewRequest(convert.EncodeScanRequest(request)))
	if err != nil {
		return nil, err
	}
	return convert.DecodeScanResponse(response.Msg)
}

func (c generatedClient) Commit(ctx context.Context, transaction *seqkv.Transaction) (*seqkv.Outcome, error) {
	response, err := c.stub.Commit(ctx, connect.NewRequest(convert.EncodeTransaction(transaction)))
	if err != nil {
		return nil, err
	}
	return convert.DecodeOutcome(response.Msg.Outcome)
}

func (c generatedClient) GetOutcome(ctx context.Context, id seqkv.ID) (*seqkv.Outcome, error) {
	response, err := c.stub.GetOutcome(ctx, connect.NewRequest(&seqkvv1.GetOutcomeRequest{TransactionId: id.String()}))
	if err != nil {
		return nil, err
	}
	return convert.DecodeOutcome(response.Msg.Outcome)
}

// dataSet is the rows of one input size.
type dataSet struct {
	name string
	keys [][]byte
	puts []seqkv.Mutation
}

func newDataSet(name string, rowCount, valueBytes int) dataSet {
	set := dataSet{name: name}
	for index := range rowCount {
		key := fmt.Appendf(nil, "%s/%05d", name, index)
		set.keys = append(set.keys, key)
		set.puts = append(set.puts, seqkv.Mutation{Kind: seqkv.MutationPut, Key: key, Value: make([]byte, valueBytes)})
	}
	return set
}

func checkCommitted(outcome *seqkv.Outcome, err error) error {
	if err == nil && outcome.Status != seqkv.StatusCommitted {
		return fmt.Errorf("outcome is %v", outcome.Status)
	}
	return err
}

func (s dataSet) checkItems(items []seqkv.Item) error {
	if len(items) != len(s.keys) || len(items[len(items)-1].Value) != len(s.puts[0].Value) {
		return errors.New("response does not have the stored rows")
	}
	return nil
}

// BenchmarkOperations times each operation through each transport, with one caller. Client, node
// and stores share the process.
func BenchmarkOperations(b *testing.B) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	cluster, ctx := seqkvtest.StartCluster(b), b.Context()
	var http2 http.Protocols
	http2.SetUnencryptedHTTP2(true)
	newClient := func(httpTransport *http.Transport, option connect.ClientOption) transport {
		return generatedClient{
			seqkvv1connect.NewKVServiceClient(
				&http.Client{Transport: httpTransport},
				"http://"+cluster.Endpoint,
				option,
			),
		}
	}
	transports := []struct {
		name string
		transport
	}{
		{"Open", cluster.DB},
		{"Dial", cluster.Dial(b)},
		{"gRPC", newClient(&http.Transport{Protocols: &http2}, connect.WithGRPC())},
		{"JSON", newClient(&http.Transport{MaxIdleConnsPerHost: concurrentCallers}, connect.WithProtoJSON())},
	}
	runOperation := func(name string, operation func(transport) error) {
		for _, transport := range transports {
			b.Run(name+"/"+transport.name, func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, operation(transport))
				}
			})
		}
	}

	var committedID seqkv.ID
	for _, set := range []dataSet{
		newDataSet("12x100B", 12, 100), newDataSet("10000x400B", 10_000, 400),
		newDataSet("15x256KiB", 15, seqkv.MaxValueBytes),
	} {
		commit := func(t transport) error {
			committedID = cluster.DB.NewID()
			return checkCommitted(t.Commit(ctx, &seqkv.Transaction{ID: committedID, Mutations: set.puts}))
		}
		require.NoError(b, commit(cluster.DB))
		runOperation("Read/"+set.name, func(t transport) error {
			response, err := t.Read(ctx, seqkv.ReadRequest{Keys: set.keys})
			if err != nil {
				return err
			}
			return set.checkItems(response.Entries)
		})
		runOperation("Scan/"+set.name, func(t transport) error {
			page, err := t.Scan(ctx, seqkv.ScanRequest{Prefix: []byte(set.name)})
			if err != nil {
				return err
			}
			return set.checkItems(page.Entries)
		})
		runOperation("Commit/"+set.name, commit)
	}
	runOperation("GetOutcome", func(t transport) error { return checkCommitted(t.GetOutcome(ctx, committedID)) })
	for _, transport := range transports {
		b.Run("ConcurrentTrades/"+transport.name, func(b *testing.B) { runConcurrentTrades(b, transport) })
	}
}

// runConcurrentTrades has each caller read 12 keys of its own and rewrite 6.
func runConcurrentTrades(b *testing.B, t transport) {
	var startedCount atomic.Int64
	var callers errgroup.Group
	for caller := range concurrentCallers {
		set := newDataSet(fmt.Sprint("player/", caller), 12, 100)
		callers.Go(func() error {
			for startedCount.Add(1) <= int64(b.N) {
				response, err := t.Read(b.Context(), seqkv.ReadRequest{Keys: set.keys})
				if err == nil {
					err = checkCommitted(t.Commit(b.Context(), &seqkv.Transaction{
						ID:             response.TransactionID,
						ReadVersion:    response.ReadVersion,
						HasReadVersion: true,
						ReadKeys:       set.keys,
						Mutations:      set.puts[:6],
					}))
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(b, callers.Wait())
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "tx/s")
}
