package resp_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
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

func TestOnlyACommandThatIsLargeByItselfIsAJob(t *testing.T) {
	var sets []string
	largeSet := "MSET"
	for index := range txn.MinBulkMutations {
		sets, largeSet = append(sets, fmt.Sprintf("SET k%d v", index)), largeSet+fmt.Sprintf(" k%d v", index)
	}
	for name, test := range map[string]struct {
		commands []string
		isJob    bool
	}{
		"separate commands": {sets, false},
		"one command":       {[]string{"SET a 1", largeSet}, true},
		"one block":         {slices.Concat([]string{"SET a 1", "MULTI"}, sets, []string{"EXEC"}), true},
	} {
		database := &frontendtest.Database{}
		connect(t, startServer(t, security.Policy{}, database).address).callPipeline(test.commands...)
		transactions := database.GetTransactions()
		last := transactions[len(transactions)-1]
		require.GreaterOrEqual(t, len(last.Mutations), txn.MinBulkMutations, name)
		require.Equal(t, test.isJob, last.GetJobCost(last.GetSize()) > 0, name)
	}
}
