package archive

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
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

// slowSegmentStore delays each write of a segment until resumed ends, like a bucket that has locked its name.
type slowSegmentStore struct {
	objectstore.Store
	resumed context.Context
}

func (s slowSegmentStore) Put(ctx context.Context, name string, data []byte) error {
	if parsed, _ := parseSegmentName(name); parsed.end.Version > 0 {
		<-s.resumed.Done()
	}
	return s.Store.Put(ctx, name, data)
}

func TestKnownIssueSlowArchiverIsUnreadyAlthoughArchiveIsCurrent(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	slow := NewArchiver(source.client, slowSegmentStore{objects, t.Context()}, testConfig)
	runArchiver(t, slow)
	waitForReady(t, slow)
	startArchiver(t, source.client, objects, testConfig)
	waitForVersion(t, objects, source.put("key", "value").Version)
	time.Sleep(MaxLag)
	symptom := slow.CheckReady()
	if symptom != nil {
		require.ErrorContains(t, symptom, "behind")
	}
	knownissue.ExpectFailure(t, "slow-archiver-is-unready", symptom)
}
