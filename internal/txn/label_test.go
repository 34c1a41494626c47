package txn

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLabelIsNoContentAndSurvivesReduction(t *testing.T) {
	mutations := []Mutation{{Kind: MutationPut, Key: []byte("key"), Value: []byte(strings.Repeat("v", 100))}}
	transaction, label := Transaction{ID: NewID(1e15), Mutations: mutations}, strings.Repeat("l", MaxLabelBytes)
	plain, labeled := EncodeEntry(&transaction, 1), EncodeEntry(&transaction, 1).InsertLabel(label)
	require.Nil(t, plain.GetLabel())
	require.Equal(t, plain.Hash(), labeled.Hash())

	reduced := Entry(AppendMutations(labeled.AppendWithoutMutations([]byte{0}, &Transaction{}, 1), mutations)[1:])
	for _, entry := range []Entry{labeled, reduced} {
		var decoded Transaction
		require.NoError(t, new(Decoder).Decode(entry, &decoded))
		require.Equal(t, transaction, decoded)
		require.Equal(t, label, string(entry.GetLabel()))
	}
	for _, transaction.Label = range []string{label + "l", "\xff"} {
		require.ErrorIs(t, transaction.Validate(), ErrInvalidArgument)
	}
}
