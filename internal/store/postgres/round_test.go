//go:build unix

package postgres

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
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

// Over this link, the values would need more than twice fetchTimeout.
func TestLargeValuesAreSummarizedAndLimitedOnTheServer(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	primary, config := servers.GetPrimary(), newConfig(servers)
	var delay atomic.Int64
	config.URL = strings.Replace(primary.GetURL(), primary.Address, startDelayingProxy(t, primary.Address, &delay), 1)
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	var keys []string
	for index := range maxSharedQueryKeys + 1 {
		keys = append(keys, fmt.Sprint(index))
	}
	execute(t, primary,
		"INSERT INTO %s.rows SELECT i::text::bytea, repeat('v', %d)::bytea, 1 FROM generate_series(0, %d) AS i",
		config.Schema, txn.MaxValueBytes, len(keys)-1)
	request := storetest.NewKeyRequest(append(keys[1:], "absent")...)
	require.Len(t, d.DecodeValues(request, d.Read(d.Backends[0], request))[0].Value, txn.MaxValueBytes)

	delay.Store(int64(10 * time.Millisecond))
	request = storetest.NewKeyRequest(keys...)
	_, err := d.TryRead(d.Backends[0], request)
	require.ErrorContains(t, err, store.ErrReadTooLarge.Error())

	request.Summarize = true
	result := d.Read(d.Backends[0], request)
	require.EqualValues(t, len(keys)*txn.MaxValueBytes, result.SummarizedBytes)
	expected := string(txn.AppendValueSummary(nil, []byte(strings.Repeat("v", txn.MaxValueBytes))))
	for _, row := range d.DecodeValues(request, result) {
		require.Equal(t, expected, row.Value)
	}
}
