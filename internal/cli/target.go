package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/store/client"
)

// irreversibleCommandNames are the commands for which openClient names the cluster.
var irreversibleCommandNames = []string{"restore", "abandon-load", "advance", "finalize"}

// checkEndpointCluster returns a usage error if --stores and --endpoint are both set, and lead to different clusters.
// The stores do not depend on the node, so it returns nil if the node does not answer.
func (f *storeClientFlags) checkEndpointCluster(command *cobra.Command) error {
	// With acceptsLag, the stores may be the standby of the node's cluster.
	if len(f.addresses) == 0 || !command.Flags().Changed("endpoint") || f.acceptsLag {
		return nil
	}
	var nodeClusterID string
	_ = f.runSession(command, func(ctx context.Context, s *session) error {
		status, err := s.db.GetStatus(ctx)
		nodeClusterID = status.GetClusterId()
		return err
	})
	if nodeClusterID == "" {
		return nil
	}
	endpoint, err := f.app.newEndpoint(command.CommandPath())
	if err != nil {
		return err
	}
	stores := client.New(client.Config{Endpoint: endpoint, Addresses: f.addresses})
	defer stores.Close()
	if err := stores.IdentifyCluster(command.Context()); err != nil {
		return err
	} else if clusterID := endpoint.GetClusterID(); clusterID != "" && clusterID != nodeClusterID {
		return newUsageError("%s leads to cluster %q, but %s to cluster %q; give either --stores or --endpoint",
			describeFlagSource(command, "stores"), clusterID, describeFlagSource(command, "endpoint"), nodeClusterID)
	}
	return nil
}

// describeFlagSource returns the name of the flag or of the variable from which the flag called name has its value.
func describeFlagSource(command *cobra.Command, name string) string {
	if isOnCommandLine(command.Flags(), name) {
		return "--" + name
	}
	return getVariableName(name)
}

// printTargetCluster names the cluster that command is about to change. It prints nothing with isJSON.
func printTargetCluster(command *cobra.Command, clusterID string, isJSON bool) {
	if clusterID != "" && !isJSON {
		fmt.Fprintf(command.ErrOrStderr(), "%s: using cluster %s\n", command.CommandPath(), formatBytes([]byte(clusterID)))
	}
}
