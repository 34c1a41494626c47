package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

func TestEachStoppedArchiveIsReportedDuringRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := &erasureState{archivers: map[*session]*pb.ArchiverProgress{}, stoppedArchives: map[string]stoppedArchive{}}
		for index, archiveID := range []string{"remote", "local", "", "tape"} {
			closed := &session{}
			state.archivers[closed] = &pb.ArchiverProgress{ArchiveId: archiveID, Sequence: uint64(index + 1)}
			state.removeSession(closed)
		}
		state.archivers[&session{}] = &pb.ArchiverProgress{ArchiveId: "local", Sequence: 9}
		for _, expected := range []map[string]uint64{{"remote": 1, "local": 9, "tape": 4}, {"local": 9}} {
			result := &pb.PurgeResult{}
			state.addArchivers(result)
			require.Equal(t, expected, result.ArchiveSequences)
			time.Sleep(store.DefaultFeedRetention)
		}
	})
}
