package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
)

func TestKnownIssueArchiveLacksCommitsDuringOutageOfDestination(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), &failingStore{Store: openDirectory(t)}
	archiver := NewArchiver(source.client, objects, testConfig)
	runArchiver(t, archiver)
	waitForReady(t, archiver)
	objects.isFailing.Store(true)
	defer objects.isFailing.Store(false)
	source.put("key", "value")
	time.Sleep(MaxLag)
	var symptom error
	if len(replayState(t, objects, RestorePoint{}, 1)) == 0 {
		require.Error(t, archiver.CheckReady())
		symptom = fmt.Errorf("a restore lacks a commit that is older than %s", MaxLag)
	}
	knownissue.ExpectFailure(t, "archive-outage", symptom)
}
