//go:build unix

package postgres

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

func TestGatewayCatchesUpOnSlowLink(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	primary, config := servers.GetPrimary(), newConfig(servers)
	config.timing = defaultTiming
	config.timing.flushDelay = time.Hour
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	for index := range 20 {
		d.Apply(d.NewWinner(storetest.Put(fmt.Sprint(index), strings.Repeat("v", 256<<10))))
	}
	// The proxy forwards 32 KiB at a time, so the 5 MiB take more than roundTimeout.
	var delay atomic.Int64
	delay.Store(int64(17 * time.Millisecond))
	config.URL = strings.Replace(primary.GetURL(), primary.Address, startDelayingProxy(t, primary.Address, &delay), 1)
	waitForReady(t, openGateway(t, config, "slow"))
}
