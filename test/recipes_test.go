//go:build unix

package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
)

// TestAuditAndRollbackRecipes runs the shell blocks of docs/recipes.md.
func TestAuditAndRollbackRecipes(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../docs/recipes.md")
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	require.Len(t, blocks, 2)
	source, target := startCluster(t, harness.Options{}), startCluster(t, harness.Options{})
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
	commit(t, source.Clients[0], newAdd("player/bob/gold", 10))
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
}
