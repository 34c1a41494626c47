package txntext

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/seqkv/seqkv/internal/txn"
)

const sample = `# A trade.
transaction-id 01900000-0000-7000-8000-000000000001
idempotency-key trade/1
read-version 0
read-key a
read-range a ""
require-exists a
require-absent b
require-value a "two words\xff"
require-version a 12
put épée #fff
put json ` + "`{\"a\": 1}`" + `
delete a
delete-range a b
add gold -50 min=0 max=+9 clamp
`

func TestParseGivesSameResultForEverySavedForm(t *testing.T) {
	id, err := txn.ParseID("01900000-0000-7000-8000-000000000001")
	require.NoError(t, err)
	a, b := []byte("a"), []byte("b")
	expected := &txn.Transaction{
		ID: id, IdempotencyKey: []byte("trade/1"), HasReadVersion: true, ReadKeys: [][]byte{a},
		ReadRanges: []txn.Range{{Start: a, End: []byte{}}},
		Conditions: []txn.Condition{
			{Kind: txn.ConditionExists, Key: a}, {Kind: txn.ConditionAbsent, Key: b},
			{Kind: txn.ConditionValue, Key: a, Value: []byte("two words\xff")},
			{Kind: txn.ConditionVersion, Key: a, Version: 12},
		},
		Mutations: []txn.Mutation{
			{Kind: txn.MutationPut, Key: []byte("épée"), Value: []byte("#fff")},
			{Kind: txn.MutationPut, Key: []byte("json"), Value: []byte(`{"a": 1}`)},
			{Kind: txn.MutationDelete, Key: a}, {Kind: txn.MutationDeleteRange, Key: a, End: b},
			{Kind: txn.MutationAdd, Key: []byte("gold"), Delta: -50, HasMin: true, Max: 9, HasMax: true, Clamp: true},
		},
	}
	utf16Sample, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"clean":            sample,
		"BOM and CRLF":     "\ufeff" + strings.ReplaceAll(sample, "\n", "\r\n"),
		"CR":               strings.ReplaceAll(sample, "\n", "\r"),
		"blank and indent": strings.ReplaceAll(sample, "\n", " \n\n\t"),
		"no final newline": strings.TrimSpace(sample),
		"upper case":       strings.ReplaceAll(sample, "put ", "PUT\t"),
		"UTF-16":           utf16Sample,
	} {
		transaction, err := Parse([]byte(text))
		require.NoError(t, err, name)
		require.Equal(t, expected, transaction, name)
	}
}

func TestParseErrorsNameLineAndCause(t *testing.T) {
	for line, expected := range map[string]string{
		"set a b":                `unknown statement "set"`,
		"put a two words":        "option is \"words\", expected ttl=DURATION, such as ttl=30s; quote an argument",
		"put a":                  "found 1 arguments",
		`put a "b`:               "no closing quote",
		`put a "b"c`:             "expected a space",
		"put a 'b'":              "use straight double quotes",
		"put a “b”":              "use straight double quotes",
		"put a \xe9":             "not UTF-8",
		"add a 1,000":            `DELTA is "1,000"`,
		"add a 1 min=":           `min is ""`,
		"add a 1 min=1 min=2":    "at most once",
		"require-version a -1":   `VERSION is "-1"`,
		"idempotency-key b":      "only once",
		"put a ttl=30s":          `VALUE is missing before the option ttl=30s; if that is the VALUE, write "ttl=30s"`,
		"put a TTL=":             "VALUE is missing",
		"idempotency-key ttl=1h": "KEY is missing",
		"add a min=0":            "DELTA is missing",
		"add a clamp":            "DELTA is missing",
	} {
		_, err := Parse([]byte("idempotency-key a\r\n\r\n" + line))
		require.ErrorIs(t, err, txn.ErrInvalidArgument)
		require.ErrorContains(t, err, "line 3: ")
		require.ErrorContains(t, err, expected)
	}
	_, err := Parse([]byte("put a b\nidempotency-key \"\""))
	require.ErrorContains(t, err, "line 2: idempotency_key: key is empty")
	_, err = Parse([]byte("# put a b\n"))
	require.ErrorContains(t, err, "no mutation or condition")
}

func TestOptionIsDataIfQuotedOrOutOfPosition(t *testing.T) {
	transaction, err := Parse([]byte("put a \"ttl=30s\"\nput ttl=1s `ttl=30s`\nput a ttl\nput a min=0\nrequire-value a ttl=30s"))
	require.NoError(t, err)
	for index, expected := range []string{"ttl=30s", "ttl=30s", "ttl", "min=0"} {
		require.Equal(t, expected, string(transaction.Mutations[index].Value))
		require.Zero(t, transaction.Mutations[index].TTL)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sample))
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := Parse(content); err != nil {
			require.ErrorIs(t, err, txn.ErrInvalidArgument)
		}
	})
}
