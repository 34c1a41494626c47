package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/standby"
)

// standbyPortOffset is the base port of the second cluster minus that of the first.
const standbyPortOffset = 200

// startDevStandby starts the stores of a second cluster, and changes options so that the first one becomes its primary.
func startDevStandby(ctx context.Context, options *devcluster.Options, output io.Writer) (stop func(), err error) {
	if options.Backend != devcluster.BackendBundled {
		return nil, newUsageError("--standby requires --backend %s", devcluster.BackendBundled)
	}
	standbyOptions := *options
	standbyOptions.Directory = filepath.Join(options.Directory, "standby")
	if standbyOptions.NodeCount = 0; options.BasePort != 0 {
		standbyOptions.BasePort += standbyPortOffset
	}
	cluster, err := devcluster.Start(ctx, standbyOptions)
	if err != nil {
		return nil, err
	}
	addresses := strings.Join(cluster.StoreAddresses, ",")
	options.NodeFlags = append(options.NodeFlags, "--standby-stores", addresses)
	options.BeforeNodes = func(ctx context.Context, primary *devcluster.Cluster) error {
		var status standby.Status
		encoded, err := cluster.RunCommand(ctx, "standby", "status", "--json", "--stores", addresses)
		if err == nil {
			err = json.Unmarshal(encoded, &status)
		}
		// The clusters of an earlier run keep their roles.
		if err == nil && status.Term == 0 && status.PeerClusterID == "" {
			_, err = cluster.RunCommand(ctx, "standby", "start", "--stores", addresses, "--from",
				strings.Join(primary.StoreAddresses, ","))
		}
		if err == nil {
			_, err = fmt.Fprintf(output, "The second cluster of the pair has the stores %s.\n", addresses)
		}
		return err
	}
	return cluster.Stop, nil
}
