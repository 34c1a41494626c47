//go:build unix

package test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/archive"
)

// The label of the second commit reaches the archive through the standby's log.
func TestHistoryContinuesAcrossASwitch(t *testing.T) {
	t.Parallel()
	p, location := startPair(t, singleStore, singleStore), filepath.Join(createDirectory(t), "archive")
	startArchiver(t, p.primary, location, "1h")
	waitForArchivedVersion(t, p.primary, location, 0)
	p.startStandby()
	reader, err := archive.Open(location, archive.BucketOptions{})
	require.NoError(t, err)
	var db *seqkv.DB
	for _, label := range []string{"before", "after"} {
		if db != nil {
			p.waitUntilCaughtUp()
			p.switchRoles()
		}
		db = p.openNode(label, p.primary, seqkv.Config{Archive: reader})
		_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
			tx.Put([]byte("key"), []byte(label))
			return nil
		}, seqkv.WithLabel(label))
		require.NoError(t, err)
	}
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		page, err := db.ReadHistory(t.Context(), seqkv.HistoryRequest{Key: []byte("key")})
		require.NoError(collector, err)
		require.Len(collector, page.Entries, 2)
		require.Equal(collector, []string{"after", "before"}, []string{page.Entries[0].Label, page.Entries[1].Label})
		require.Equal(collector, "before", string(page.Entries[0].Changes[0].Previous.Value))
	}, time.Minute, 100*time.Millisecond)
}
