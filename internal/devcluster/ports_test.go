package devcluster

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// getPorts returns the ports of a cluster that is not started.
func getPorts(options Options) (map[string]int, error) {
	cluster, err := New(options)
	if err != nil {
		return nil, err
	}
	cluster.Close()
	return cluster.layout.Ports, nil
}

// getPortsFromFreeBase sets options.BasePort to the start of a range in which no port is in use.
func getPortsFromFreeBase(t *testing.T, options *Options) map[string]int {
	for range maxPortAttempts {
		port, err := ReservePort(0)
		require.NoError(t, err)
		port.Release()
		options.BasePort, options.ExcludedPorts = port.Number, []int{port.Number + 5}
		if ports, err := getPorts(*options); !errors.Is(err, ErrPortInUse) {
			require.NoError(t, err)
			return ports
		}
	}
	require.FailNow(t, "no free range of ports")
	return nil
}

func TestBasePortGovernsEveryPort(t *testing.T) {
	options := Options{Binary: "seqkv", Directory: t.TempDir(), Backend: BackendBundled, NodeCount: 2, ServesRESP: true}
	ports := getPortsFromFreeBase(t, &options)
	var offsets []int
	for _, number := range slices.Sorted(maps.Values(ports)) {
		offsets = append(offsets, number-options.BasePort)
	}
	require.Equal(t, []int{0, 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12}, offsets)
	require.Equal(t, options.BasePort, ports["node-1/listen"])
	require.Equal(t, options.BasePort+1, ports["node-2/listen"])

	options.BasePort = 0
	saved, err := loadLayout(&options)
	require.NoError(t, err)
	require.Equal(t, ports, saved.Ports)
	require.Equal(t, saved.BasePort+13, saved.assignPort("node-3/listen"))

	moved := getPortsFromFreeBase(t, &options)
	for key, number := range moved {
		if slices.Contains([]string{"store-1/listen", "store-2/listen", "store-3/listen"}, key) {
			require.Equal(t, ports[key], number, key)
		} else {
			require.InDelta(t, options.BasePort+6, number, 6, key)
		}
	}
}
