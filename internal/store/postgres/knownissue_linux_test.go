package postgres

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

func TestKnownIssueDeletesDoNotFreeFullVolume(t *testing.T) {
	t.Parallel()
	// A standby on this machine would write to the same tablespace.
	servers := startWithoutStandbys(t)
	primary, config := servers.GetPrimary(), newPrimaryConfig(servers)
	volume := filepath.Join(filepath.Dir(primary.DataDirectory), "volume")
	require.NoError(t, os.Mkdir(volume, 0o700))
	var owner syscall.Stat_t
	require.NoError(t, syscall.Stat(primary.DataDirectory, &owner))
	if err := syscall.Mount("tmpfs", volume, "tmpfs", 0, fmt.Sprintf("size=256k,mode=700,uid=%d", owner.Uid)); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(volume, syscall.MNT_DETACH)) })
	config.timing = fastTiming
	gateway := openGateway(t, config, "gateway")
	d := storetest.NewDriver(t, []store.Backend{gateway})
	execute(t, primary, "CREATE TABLESPACE small LOCATION '%s'", volume)
	execute(t, primary, "ALTER TABLE %s.rows SET TABLESPACE small", config.Schema)

	var puts []*storetest.Decision
	for index := range 500 {
		puts = append(puts, d.NewWinner(storetest.Put(fmt.Sprint("key/", index), strings.Repeat("v", 1000))))
	}
	d.Apply(puts...)
	waitForNotReady(t, gateway, diskFullCode)
	d.Apply(d.NewWinner(storetest.DeleteRange("key/", "key0")))
	symptom := fmt.Errorf("the delete in batch %d waits behind puts that need space", d.State.Sequence)
	for deadline := time.Now().Add(3 * time.Second); symptom != nil && time.Now().Before(deadline); time.Sleep(retryDelay) {
		if gateway.membership.Load().checkpoint.state.Sequence == d.State.Sequence {
			symptom = nil
		}
	}
	knownissue.ExpectFailure(t, "postgres-full-volume", symptom)
}
