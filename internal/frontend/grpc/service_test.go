package grpc

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/gen/seqkv/v1/seqkvv1connect"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/client"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/frontend/kvservice"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

const testID = "01900000-0000-7000-8000-000000000001"

type testServer struct {
	*Server
	gateway *frontend.Gateway
	address string
}

func startServer(t *testing.T, policy security.Policy, database frontend.Database) testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	gateway := frontend.NewGateway(policy)
	// On a loaded machine, a delayed refusal could arrive after the client has moved to another endpoint.
	gateway.RefusalDelay = 0
	if database != nil {
		gateway.SetDatabase(database)
	}
	server := StartServer(listener, gateway)
	t.Cleanup(server.Close)
	return testServer{Server: server, gateway: gateway, address: listener.Addr().String()}
}

func dialServers(t *testing.T, servers ...testServer) *client.Client {
	var config client.Config
	for _, server := range servers {
		config.Endpoints = append(config.Endpoints, server.address)
	}
	remote, err := client.Dial(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, remote.Close()) })
	return remote
}

type httpResult struct {
	status int
	header http.Header
	body   string
}

// postJSON calls method. headers are pairs of a name and a value.
func (s testServer) postJSON(t *testing.T, method, body string, headers ...string) httpResult {
	request, err := http.NewRequestWithContext(
		t.Context(),
		http.MethodPost,
		"http://"+s.address+"/seqkv.v1.KVService/"+method,
		strings.NewReader(body),
	)
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	for ; len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return httpResult{status: response.StatusCode, header: response.Header, body: string(content)}
}

func newCommitJSON(fields string) string {
	return fmt.Sprintf(`{"transaction_id": %q, %s}`, testID, fields)
}

func newHTTP2Client(t *testing.T) *http.Client {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	httpClient := &http.Client{Transport: &http.Transport{Protocols: &protocols}}
	t.Cleanup(httpClient.CloseIdleConnections)
	return httpClient
}

func TestJSONKeepsZeroValues(t *testing.T) {
	database := &frontendtest.Database{}
	server := startServer(t, security.Policy{}, database)
	result := server.postJSON(
		t,
		"Read",
		"\ufeff{\"keys\": [\"YQ==\"]}\r\n",
		"Content-Type",
		"application/json; charset=UTF-8",
	)
	var response map[string]any
	require.NoError(t, json.Unmarshal([]byte(result.body), &response))
	require.Equal(t, "0", response["readVersion"])
	require.Equal(
		t,
		[]any{map[string]any{"key": "YQ==", "value": "", "version": "0", "exists": false}},
		response["entries"],
	)

	result = server.postJSON(t, "Commit", newCommitJSON(`"readVersion": "0", "readKeys": ["YQ=="],
		"conditions": [{"key": "YQ==", "version": 0}, {"key": "YQ==", "exists": false}, {"key": "YQ==", "value": ""}],
		"mutations": [{"add": {"key": "YQ==", "delta": "-1", "min": 0}}]`))
	require.Contains(t, result.body, "STATUS_COMMITTED")
	transaction := database.GetTransactions()[0]
	require.True(t, transaction.HasReadVersion)
	require.Equal(
		t,
		[]txn.Mutation{{Kind: txn.MutationAdd, Key: []byte("a"), Delta: -1, HasMin: true}},
		transaction.Mutations,
	)
	for index, kind := range []txn.ConditionKind{txn.ConditionVersion, txn.ConditionAbsent, txn.ConditionValue} {
		require.Equal(t, kind, transaction.Conditions[index].Kind)
	}
}

func TestInvalidRequestsNameTheCause(t *testing.T) {
	database := &frontendtest.Database{}
	server := startServer(t, security.Policy{}, database)
	for expected, body := range map[string]string{
		`unknown field \"condition\"`: newCommitJSON(`"condition": []`),
		`unknown field \"minimum\"`:   newCommitJSON(`"mutations": [{"add": {"key": "YQ==", "minimum": 0}}]`),
		"invalid value for bytes":     newCommitJSON(`"read_keys": ["a b!"]`),
		"require read_version":        newCommitJSON(`"read_keys": ["YQ=="]`),
		"conditions[0]":               newCommitJSON(`"conditions": [{"key": "YQ=="}]`),
		"mutations[0]":                newCommitJSON(`"mutations": [{}]`),
		"10001 operations": newCommitJSON(
			`"mutations": [{}` + strings.Repeat(",{}", txn.MaxOperations) + "]"),
		"the limit is 10000 operation": newCommitJSON(`"mutations": [{}` + strings.Repeat(",{}", 1<<20) + "]"),
		"transaction_id is required":   `{}`,
		"is not a UUIDv7":              `{"transaction_id": "01900000-0000-4000-8000-000000000001"}`,
		"cannot decode request":        `{`,
	} {
		result := server.postJSON(t, "Commit", body)
		require.Contains(t, result.body, expected)
		require.Contains(t, result.body, `"code":"invalid_argument"`)
		require.Equal(t, "INVALID_ARGUMENT", result.header.Get("Seqkv-Reason"), expected)
		require.Equal(t, http.StatusBadRequest, result.status)
	}
	require.Empty(t, database.GetTransactions())
}

func TestErrorCarriesReasonAndID(t *testing.T) {
	server := startServer(t, security.Policy{}, frontendtest.NewFailingDatabase(txn.ErrIDReused))
	result := server.postJSON(t, "Commit", newCommitJSON(`"mutations": []`))
	require.Equal(t, http.StatusConflict, result.status)
	require.Contains(t, result.body, `"ID_REUSED"`)
	require.Equal(t, testID, result.header.Get("Seqkv-Transaction-Id"))

	remote := dialServers(t, server)
	id := remote.NewID()
	_, err := remote.Commit(t.Context(), &txn.Transaction{ID: id})
	require.Equal(t, txn.ErrIDReused.WithID(id), err)
}

func TestOversizedRequestIsInvalid(t *testing.T) {
	server := startServer(t, security.Policy{}, &frontendtest.Database{})
	for _, options := range [][]connect.ClientOption{nil, {connect.WithGRPC()}} {
		stock := seqkvv1connect.NewKVServiceClient(newHTTP2Client(t), "http://"+server.address, options...)
		_, err := stock.Read(
			t.Context(),
			connect.NewRequest(&seqkvv1.ReadRequest{Keys: [][]byte{make([]byte, frontend.MaxRequestBytes)}}),
		)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), err)
		require.ErrorContains(t, err, "exceeds the limit")
	}
}

func TestWebPagesAreRefused(t *testing.T) {
	database := &frontendtest.Database{}
	server := startServer(t, security.Policy{}, database)
	body := newCommitJSON(`"mutations": []`)
	for _, header := range [][]string{
		{"Content-Type", "text/plain"}, {"Content-Type", "application/x-www-form-urlencoded"},
		{"Content-Type", "multipart/form-data"},
		{"Content-Type", ""}, {"Origin", "https://page.example"}, {"Origin", "null"}, {"Sec-Fetch-Site", "cross-site"},
		{"Host", "page.example:7400"}, {"Host", "localhost.page.example"},
	} {
		result := server.postJSON(t, "Commit", body, header...)
		require.GreaterOrEqual(t, result.status, http.StatusBadRequest, header)
		require.Contains(t, result.body, header[0])
	}
	require.Empty(t, database.GetTransactions())
	require.Equal(t, http.StatusOK, server.postJSON(t, "Commit", body, "Host", "localhost:7400").status)
}

func TestTokenRolesLimitMethods(t *testing.T) {
	readToken, readLine := security.GenerateToken(security.RoleReadOnly)
	writeToken, writeLine := security.GenerateToken(security.RoleReadWrite)
	policy, _ := frontendtest.NewPolicy(t, readLine, writeLine)
	server := startServer(t, policy, &frontendtest.Database{})
	idBody := fmt.Sprintf(`{"transaction_id": %q}`, testID)
	for _, test := range []struct {
		method, body, token string
		expectedStatus      int
	}{
		{"Read", "{}", "", http.StatusUnauthorized},
		{"Read", "{}", readToken + "x", http.StatusUnauthorized},
		{"Read", "{}", readToken, http.StatusOK},
		{"Commit", idBody, readToken, http.StatusForbidden},
		{"GetOutcome", idBody, readToken, http.StatusForbidden},
		{"Commit", idBody, writeToken, http.StatusOK},
		{"GetOutcome", idBody, writeToken, http.StatusOK},
	} {
		result := server.postJSON(t, test.method, test.body, "Authorization", "Bearer "+test.token)
		require.Equal(t, test.expectedStatus, result.status, test.method)
		require.NotContains(t, result.body, readToken)
	}
}

func TestHealthAndReflection(t *testing.T) {
	server := startServer(t, security.Policy{}, nil)
	httpClient, url := newHTTP2Client(t), "http://"+server.address
	checkHealth := func(expected grpchealth.Status) {
		response, err := grpchealth.NewClient(
			httpClient,
			url,
			connect.WithGRPC(),
		).Check(
			t.Context(),
			&grpchealth.CheckRequest{},
		)
		require.NoError(t, err)
		require.Equal(t, expected, response.Status)
	}
	checkHealth(grpchealth.StatusNotServing)
	require.Equal(
		t,
		testID,
		server.postJSON(t, "Commit", newCommitJSON(`"mutations": []`)).header.Get("Seqkv-Transaction-Id"),
	)
	server.gateway.SetDatabase(&frontendtest.Database{})
	checkHealth(grpchealth.StatusServing)

	stream := grpcreflect.NewClient(httpClient, url, connect.WithGRPC()).NewStream(t.Context())
	defer stream.Close()
	services, err := stream.ListServices()
	require.NoError(t, err)
	require.Contains(t, services, protoreflect.FullName(seqkvv1connect.KVServiceName))
	for _, service := range services {
		files, err := stream.FileContainingSymbol(service)
		require.NoError(t, err)
		require.NotEmpty(t, files)
	}
}

func FuzzDecodeCommit(f *testing.F) {
	f.Add(
		[]byte(
			newCommitJSON(`"conditions": [{"key": "YQ==", "exists": true}], "mutations": [{"put": {"key": "YQ=="}}]`),
		),
	)
	binary, err := (&seqkvv1.CommitRequest{
		TransactionId: testID, ReadRanges: []*seqkvv1.Range{{}}, Mutations: []*seqkvv1.Mutation{{}},
	}).MarshalVT()
	require.NoError(f, err)
	f.Add(binary)
	gateway := frontend.NewGateway(security.Policy{})
	gateway.SetDatabase(&frontendtest.Database{})
	f.Fuzz(func(t *testing.T, data []byte) {
		codecs := []connect.Codec{protoCodec{method: frontend.MethodCommit}, jsonCodec{"json", frontend.MethodCommit}}
		for _, codec := range codecs {
			request := &envelope{}
			require.NoError(t, codec.Unmarshal(bytes.Clone(data), request))
			call, err := kvservice.BeginCall(gateway, frontend.MethodCommit, gateway.NewSession("", ""))
			require.NoError(t, err)
			err = request.err
			if err == nil {
				_, err = call.Serve(t.Context(), request.message)
			}
			call.Charge.Release()
			require.True(t, err == nil || errors.Is(err, txn.ErrInvalidArgument), err)
		}
	})
}

func TestEmptySnapshotIDIsRefused(t *testing.T) {
	server := startServer(t, security.Policy{}, &frontendtest.Database{})
	for _, method := range []string{"Read", "Scan"} {
		require.Equal(t, "INVALID_ARGUMENT", server.postJSON(t, method, `{"snapshotId": ""}`).header.Get("Seqkv-Reason"))
	}
}
