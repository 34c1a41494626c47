package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/txn"
)

// aheadSource is a cluster whose clock is an hour ahead of those of the other clusters.
type aheadSource struct{ Source }

func (s aheadSource) Now() int64 { return s.Source.Now() + time.Hour.Microseconds() }

func TestRepeatedRestoreUnderEarlierClockReusesNoVersion(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	usedVersions := []uint64{cluster.put("key", "value").Version}
	var output bytes.Buffer
	_, err := Write(t.Context(), aheadSource{cluster.client}, &output, 0, io.Discard)
	require.NoError(t, err)
	restoreTwice := func(data []byte) {
		for range 2 {
			cluster, _ = restoreIntoNewCluster(t, data)
			version := cluster.put("key", "value").Version
			require.NotContains(t, usedVersions, version)
			usedVersions = append(usedVersions, version)
		}
	}
	restoreTwice(output.Bytes())
	// This backup has the right time, but its version is still ahead of that.
	restoreTwice(cluster.takeBackup())
}

func TestKnownIssueRestoreAbortsLostIDDatedAhead(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	data, id := source.takeBackup(), txn.NewID(source.client.Now()+(4*time.Minute).Microseconds())
	outcome, err := source.DB.Commit(t.Context(),
		&seqkv.Transaction{ID: id, Mutations: []seqkv.Mutation{{Kind: seqkv.MutationPut, Key: []byte("key")}}})
	require.NoError(t, err)
	require.Equal(t, seqkv.StatusCommitted, outcome.Status)
	target, _ := restoreIntoNewCluster(t, data)
	var symptom error
	if outcome, err = target.DB.GetOutcome(t.Context(), id); !errors.Is(err, seqkv.ErrIDExpired) {
		require.NoError(t, err)
		require.Equal(t, seqkv.StatusAborted, outcome.Status)
		symptom = fmt.Errorf("an ID that the old cluster committed has %s, expected ID_EXPIRED", outcome.Status)
	}
	knownissue.ExpectFailure(t, "restore-id-dated-ahead", symptom)
}
