//go:build unix

package test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/examples/recipes"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
)

// undoFunction runs the recipe UndoExploit of one language.
type undoFunction func(t *testing.T, live, restored *harness.Cluster, history string, exploitVersion uint64) error

func dialFirstNode(t *testing.T, cluster *harness.Cluster) *seqkv.DB {
	db, err := seqkv.Dial(t.Context(), cluster.Nodes[0].Address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func undoInGo(t *testing.T, live, restored *harness.Cluster, history string, exploitVersion uint64) error {
	return recipes.UndoExploit(t.Context(), dialFirstNode(t, live), dialFirstNode(t, restored),
		strings.NewReader(history), exploitVersion)
}

func undoInPython(t *testing.T, live, restored *harness.Cluster, history string, exploitVersion uint64) error {
	command := exec.CommandContext(t.Context(), "python3", "-B", "-c", fmt.Sprintf(
		"import recipes, seqkv, sys; recipes.undo_exploit(seqkv.Client(%q), seqkv.Client(%q), sys.stdin, %d)",
		live.Nodes[0].RESPAddress, restored.Nodes[0].RESPAddress, exploitVersion))
	command.Env = append(os.Environ(), "PYTHONPATH=../clients/python/src:../examples/recipes")
	command.Stdin = strings.NewReader(history)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// TestAuditAndRollbackRecipes runs the shell blocks of docs/recipes.md, and the undo that follows them.
func TestAuditAndRollbackRecipes(t *testing.T) {
	runWithEachUndo(t, testAuditAndRollback)
}

func runWithEachUndo(t *testing.T, test func(*testing.T, undoFunction)) {
	t.Parallel()
	t.Run("go", func(t *testing.T) { test(t, undoInGo) })
	t.Run("python", func(t *testing.T) {
		skipWithoutPython(t)
		test(t, undoInPython)
	})
}

func skipWithoutPython(t *testing.T) {
	err := exec.Command("python3", "-c", "import sys; sys.exit(sys.version_info < (3, 10))").Run()
	if err != nil && os.Getenv("SEQKV_REQUIRE_CLIENTS") == "" {
		t.Skip("no Python 3.10: ", err)
	}
}

// tradeAfterExploit passes gold from alice through bob to dave. It returns the keys that are expected after the undo.
func tradeAfterExploit(t *testing.T, db *seqkv.DB) (expected map[string]string) {
	run := func(function func(tx *seqkv.Txn)) {
		_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error { function(tx); return nil })
		require.NoError(t, err)
	}
	pay := func(payer, payee string, amount int64) {
		run(func(tx *seqkv.Txn) {
			tx.Add([]byte("player/"+payer+"/gold"), -amount)
			tx.Add([]byte("player/"+payee+"/gold"), amount)
		})
	}
	pay("bob", "carol", 3)
	run(func(tx *seqkv.Txn) {
		tx.Put([]byte("player/bob/item/sword"), []byte("\xff"), seqkv.WithExpireTime(9_000_000_000_123_450))
	})
	expected = listPlayerKeys(t, db)
	require.NoError(t, recipes.TradeItem(t.Context(), db, "1", "bob", "alice", "sword", 1000))
	pay("bob", "dave", 900)
	pay("carol", "erin", 1)
	expected["player/alice/gold"], expected["player/carol/gold"], expected["player/erin/gold"] = "10 0", "2 0", "1 0"
	return expected
}

// listPlayerKeys returns the value and the deadline of each key.
func listPlayerKeys(t *testing.T, db *seqkv.DB) map[string]string {
	page, err := db.Scan(t.Context(), seqkv.ScanRequest{Prefix: []byte("player/")})
	require.NoError(t, err)
	rows := map[string]string{}
	for _, item := range page.Entries {
		rows[string(item.Key)] = fmt.Sprintf("%s %d", item.Value, item.ExpireTime)
	}
	return rows
}

func testAuditAndRollback(t *testing.T, undo undoFunction) {
	t.Parallel()
	page, err := os.ReadFile("../docs/recipes.md")
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	require.Len(t, blocks, 3)
	options := harness.Options{Options: devcluster.Options{ServesRESP: true}}
	source, target := startCluster(t, options), startCluster(t, options)
	directory := filepath.Join(source.GetDirectory(), "archive")
	runScript := func(script string, variables ...string) string {
		script = strings.NewReplacer("/srv/archive", directory, "seqkv ", getBinary(t)+" ").Replace(script)
		output, err := devcluster.NewCommand([]string{"sh", "-ec", script}, variables).Output()
		require.NoError(t, err, script)
		return string(output)
	}
	const key = "player/alice/gold"
	startArchiver(t, source, directory, "1h")
	waitForArchivedVersion(t, source, directory, 0)
	commit(t, source.Clients[0], newAdd(key, 10))
	otherExploit := commit(t, source.Clients[0], newAdd("player/bob/gold", 10))
	expected := commit(t, source.Clients[0], newAdd(key, 1_000_000))
	waitForArchivedVersion(t, source, directory, expected.Version)

	lines := strings.Split(strings.TrimSpace(runScript(blocks[0][1])), "\n")
	require.Len(t, lines, 2)
	var exploit struct{ Version uint64 }
	require.NoError(t, json.Unmarshal([]byte(lines[1]), &exploit))
	require.Equal(t, expected.Version, exploit.Version)

	runScript(blocks[1][1],
		fmt.Sprint("exploit_version=", exploit.Version), "new_stores="+strings.Join(target.StoreAddresses, ","))
	for _, item := range read(t, target.Clients[0], key, "player/bob/gold").Items {
		require.Equal(t, "10", item.Value, item.Key)
	}

	live, staleHistory := dialFirstNode(t, source), runScript(blocks[2][1])
	expectedKeys := tradeAfterExploit(t, live)
	require.Regexp(t, "(?i)condition.failed", undo(t, source, target, staleHistory, exploit.Version))
	last, err := live.Read(t.Context(), seqkv.ReadRequest{})
	require.NoError(t, err)
	waitForArchivedVersion(t, source, directory, last.ReadVersion)
	history := runScript(blocks[2][1])
	require.ErrorContains(t, undo(t, source, target, history, last.ReadVersion+1), "history has no transaction")
	for range 2 {
		require.NoError(t, undo(t, source, target, history, exploit.Version))
		require.Equal(t, expectedKeys, listPlayerKeys(t, live))
	}
	require.NoError(t, recipes.TradeItem(t.Context(), live, "1", "bob", "alice", "sword", 1))
	require.Equal(t, expectedKeys, listPlayerKeys(t, live), "the ID of an undone trade stays used")

	waitForArchivedVersion(t, source, directory, commit(t, source.Clients[0], newPut("marker", "1")).Version)
	history = runScript(blocks[2][1])
	require.NoError(t, undo(t, source, target, history, exploit.Version))
	require.ErrorContains(t, undo(t, source, target, history, otherExploit.Version), "is the undo of another exploit")
	require.Equal(t, expectedKeys, listPlayerKeys(t, live))
}

func TestUndoRevertsExactlyTheDependentTransactions(t *testing.T) {
	runWithEachUndo(t, testUndoOfDependentTransactions)
}

func testUndoOfDependentTransactions(t *testing.T, undo undoFunction) {
	t.Parallel()
	options := harness.Options{Options: devcluster.Options{ServesRESP: true}}
	source, target := startCluster(t, options), startCluster(t, options)
	ctx, live, directory := t.Context(), dialFirstNode(t, source), filepath.Join(source.GetDirectory(), "archive")
	startArchiver(t, source, directory, "1h")
	waitForArchivedVersion(t, source, directory, 0)
	runFunction := func(function func(tx *seqkv.Txn) error) *seqkv.Outcome {
		outcome, err := live.RunTransaction(ctx, function)
		require.NoError(t, err)
		return outcome
	}
	readHistory := func() string {
		waitForArchivedVersion(t, source, directory, commit(t, source.Clients[0], newPut("marker", "1")).Version)
		output, err := source.RunCommand(ctx, "history", "", "--from", directory, "--json")
		require.NoError(t, err)
		return string(output)
	}
	sword := []byte("player/alice/item/sword")
	runFunction(func(tx *seqkv.Txn) error {
		tx.Put(sword, []byte("iron"))
		return recipes.SetScore(ctx, tx, "mallory", 400)
	})
	deadline := seqkv.WithExpireTime(live.NewID().Time() + (2 * time.Second).Microseconds())
	runFunction(func(tx *seqkv.Txn) error { tx.Put([]byte("player/bob/pass"), nil, deadline); return nil })
	exploit := runFunction(func(tx *seqkv.Txn) error {
		tx.Delete(sword)
		tx.Put([]byte("player/mallory/\xff"), nil)
		tx.Put([]byte("player/mallory/pass"), nil, deadline)
		recipes.SendMail(tx, "mallory", []byte("gold"))
		return recipes.SetScore(ctx, tx, "mallory", 999)
	})
	require.Eventually(t, func() bool { return !read(t, source.Clients[0], "player/bob/pass").Items[0].Exists },
		harness.RecoveryTimeout, 10*time.Millisecond)
	runFunction(func(tx *seqkv.Txn) error {
		tx.Put([]byte("player/bob/pass"), []byte("second"))
		tx.DeleteRange([]byte("match/"), []byte("match/\xff"))
		tx.Put([]byte("match/\xfe"), nil)
		return recipes.SetScore(ctx, tx, "bob", 500)
	})
	_, err := source.RunCommand(ctx, "restore", "--from", directory, "--until-version", fmt.Sprint(exploit.Version-1),
		"--stores", strings.Join(target.StoreAddresses, ","))
	require.NoError(t, err)
	require.True(t, read(t, target.Clients[0], string(sword)).Items[0].Exists)

	staleHistory := readHistory()
	runFunction(func(tx *seqkv.Txn) error { tx.Put(sword, nil); return nil })
	runFunction(func(tx *seqkv.Txn) error { tx.Delete(sword); return nil })
	assert.Regexp(t, "(?i)condition.failed", undo(t, source, target, staleHistory, exploit.Version))

	require.NoError(t, undo(t, source, target, readHistory(), exploit.Version))
	assert.Equal(t, map[string]string{
		string(sword): "iron 0", "player/bob/pass": "second 0", "player/bob/rank": "fffffe0b 0",
		"player/mallory/rank": "fffffe6f 0",
	}, listPlayerKeys(t, live))
	for prefix, expected := range map[string]string{"mail/": "[]", "rank/": "[bob 500 mallory 400]"} {
		page, err := live.Scan(ctx, seqkv.ScanRequest{Prefix: []byte(prefix)})
		require.NoError(t, err)
		var values []string
		for _, item := range page.Entries {
			values = append(values, string(item.Value))
		}
		assert.Equal(t, expected, fmt.Sprint(values))
	}
	rank, err := recipes.GetRank(ctx, live, "mallory")
	require.NoError(t, err)
	require.EqualValues(t, 2, rank)
}
