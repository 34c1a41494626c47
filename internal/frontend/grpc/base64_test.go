package grpc

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
)

func TestPlainTextInBytesFieldIsRefused(t *testing.T) {
	database := &frontendtest.Database{}
	server := startServer(t, security.Policy{}, database)
	for _, test := range []struct{ method, field, body string }{
		{"Read", "keys", `{"keys": ["YQ==", %s]}`},
		{"Scan", "prefix", `{"prefix" : %s}`},
		{"Scan", "end", `{"start": "YQ", "\u0065nd": %s}`},
		{"Commit", "idempotency_key", newCommitJSON(`"idempotencyKey": %s`)},
		{
			"Commit", "idempotency_key",
			newCommitJSON(`"conditions": [{"key": "YQ", "exists": true}], "idempotency_key": %s`),
		},
		{"Commit", "start", newCommitJSON(`"read_ranges": [{}, {"start": %s}]`)},
		{
			"Commit", "value",
			newCommitJSON(`"mutations": [{"delete": {"key": "YQ"}}, {"put": {"key": "YQ", "value": %s}}]`),
		},
	} {
		for _, text := range []string{`"trade/8813"`, `"trade\/8812"`, `"YR=="`, `"YWJj\nYQ"`} {
			result := server.postJSON(t, test.method, fmt.Sprintf(test.body, text))
			require.Equal(t, http.StatusBadRequest, result.status, test.body)
			require.Contains(t, result.body, test.field+" is ")
			require.Contains(t, result.body, "not as plain text")
		}
	}
	require.Empty(t, database.GetTransactions())
}

func decodeJSONKey(t require.TestingT, text string) ([]byte, error) {
	quoted, err := json.Marshal(text)
	require.NoError(t, err)
	request := &envelope{}
	body := newCommitJSON(
		`"read_version": "13", "idempotency_key": ` + strings.ReplaceAll(string(quoted), "+", `\u002B`),
	)
	require.NoError(t, jsonCodec{"json", frontend.MethodCommit}.Unmarshal([]byte(body), request))
	message, _ := request.message.(*seqkvv1.CommitRequest)
	return message.GetIdempotencyKey(), request.err
}

func TestEveryBase64AlphabetAndPaddingIsAccepted(t *testing.T) {
	encodings := []*base64.Encoding{
		base64.StdEncoding,
		base64.RawStdEncoding,
		base64.URLEncoding,
		base64.RawURLEncoding,
	}
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOfN(rapid.Byte(), 1, 20).Draw(t, "key")
		for _, encoding := range encodings {
			actual, err := decodeJSONKey(t, encoding.EncodeToString(expected))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestAcceptedBase64EncodesBackToItself(t *testing.T) {
	normalizer := strings.NewReplacer("-", "+", "_", "/", "=", "")
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`[AQgw1-4/+_\n-]{0,11}={0,2}`).Draw(t, "text")
		if key, err := decodeJSONKey(t, text); err == nil {
			require.Equal(t, normalizer.Replace(text), base64.RawStdEncoding.EncodeToString(key))
		}
	})
}

func TestTrailingWhitespaceTakesLinearTime(t *testing.T) {
	data := `{"keys": ["YQ=="` + strings.Repeat(`,"YQ=="`, 9999) + "]}" + strings.Repeat(" ", 4<<20)
	startTime := time.Now()
	require.NoError(t, checkBase64Fields([]byte(data), new(seqkvv1.ReadRequest).ProtoReflect().Descriptor()))
	require.Less(t, time.Since(startTime), 5*time.Second)
}
