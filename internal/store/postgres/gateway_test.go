package postgres

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

var schemaCount atomic.Int32

// newConfig returns the configuration of a gateway of a new seqkv cluster in servers.
func newConfig(servers *pgcluster.Cluster) Config {
	return Config{URL: servers.GetURL(), Schema: fmt.Sprint("test_", schemaCount.Add(1))}
}

func openGateway(t testing.TB, config Config, name string) *Gateway {
	config.Name, config.Address = name, name+":1"
	gateway, err := Open(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, gateway.Close()) })
	return gateway
}

func openGateways(t testing.TB, config Config, count int) (backends []store.Backend) {
	for index := range count {
		backends = append(backends, openGateway(t, config, fmt.Sprint("gateway-", index+1)))
	}
	return backends
}

func TestContract(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t, "max_connections=800")
	storetest.Run(t, func(t *testing.T) []store.Backend { return openGateways(t, newConfig(servers), 2) })
}
