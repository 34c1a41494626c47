package resp_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
)

func TestUserNameOrTokenGivesBackgroundPriority(t *testing.T) {
	policy, _ := frontendtest.NewPolicy(t, "read-write "+writerToken,
		"read-write "+scopedToken+" "+security.BackgroundField+" prefix=a")
	database := &frontendtest.Database{}
	client := connect(t, startServer(t, policy, database).address)
	for _, step := range []struct {
		command      string
		isBackground bool
	}{
		{"AUTH " + writerToken, false},
		{"AUTH background " + writerToken, true},
		{"AUTH default " + writerToken, false},
		{"HELLO 2 AUTH background " + writerToken, true},
		{"AUTH default " + scopedToken, true},
	} {
		client.call(step.command)
		require.Equal(t, "+OK", client.call("SET a 1"))
		transactions := database.GetTransactions()
		require.Equal(t, step.isBackground, transactions[len(transactions)-1].Background, step.command)
	}
}
