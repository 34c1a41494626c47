package bundled

import (
	"testing"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

func TestContract(t *testing.T) {
	storetest.Run(t, func(t *testing.T) []store.Backend { return startCluster(t, defaultLayout).getBackends() })
}

func TestContractSharded(t *testing.T) {
	storetest.Run(t, func(t *testing.T) []store.Backend { return startCluster(t, shardedLayout).getBackends() })
}
