package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/store/client"
)

const storeStatusTimeout = 5 * time.Second

func init() { registerCommand(newStatusCommand) }

func newStatusCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the cluster",
		Long: `Show the commit rate and latency, the free disk space, the lag of the archive and of the standby cluster, the
leaders, the store processes, the running versions and the keys that conflict most.
With --check it exits with 1 unless there is a sequencer, every store is ready and there are no warnings. A standby
cluster needs no sequencer.`,
		GroupID: groupOperate,
		Args:    cobra.NoArgs,
	}
	clientFlags := app.addClientFlags(command)
	storeAddresses := command.Flags().StringSlice("ask-stores", nil,
		"ask these store processes instead of a node; omits node versions and hot keys")
	isCheck := command.Flags().Bool("check", false, "exit with 1 unless the cluster is healthy")
	listsAll := command.Flags().Bool("all", false, "list every store, also of a large cluster")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		var status *seqkv.ClusterStatus
		if len(*storeAddresses) > 0 {
			status, err = app.getStoreStatus(command.Context(), *storeAddresses)
		} else {
			err = clientFlags.runSession(command, func(ctx context.Context, s *session) (err error) {
				status, err = s.db.GetStatus(ctx)
				return err
			})
			if errors.Is(err, seqkv.ErrUnavailable) {
				err = fmt.Errorf("%w\nWithout a working node, use --ask-stores", err)
			}
		}
		if err == nil {
			err = printResult(command.OutOrStdout(), clientFlags.isJSON, newStatusJSON(status), formatStatus(status, *listsAll))
		}
		if err == nil && *isCheck && getHealth(status) != healthOK {
			return &exitError{code: exitFailure}
		}
		return err
	}
	return command
}

func (app *application) getStoreStatus(ctx context.Context, addresses []string) (*seqkv.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, storeStatusTimeout)
	defer cancel()
	endpoint, err := app.newEndpoint("seqkv status")
	if err != nil {
		return nil, err
	}
	// The client is not started, because that needs a store that can serve.
	store := client.New(client.Config{Endpoint: endpoint, Addresses: addresses})
	defer store.Close()
	if err := store.IdentifyCluster(ctx); err != nil {
		return nil, err
	}
	status, err := store.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	return convert.EncodeStatus(status, nil), nil
}

const healthOK = "healthy"

func getHealth(status *seqkv.ClusterStatus) string {
	if (status.Sequencer == "" && status.Pair.GetRole() != "standby") || status.StoreLeader == "" {
		return "unavailable"
	}
	if countReadyStores(status.Stores) < len(status.Stores) || len(status.Warnings) > 0 {
		return "degraded"
	}
	return healthOK
}

func newStatusJSON(status *seqkv.ClusterStatus) jsonObject {
	return addFigures(jsonObject{
		"health": getHealth(status), "cluster_id": status.ClusterId, "backend": status.Backend,
		"cluster_version": status.ClusterVersion,
		"sequencer":       status.Sequencer, "standby": status.Standby, "store_leader": status.StoreLeader,
		"epoch": status.Epoch, "version": status.Version, "queue_depth": status.QueueDepth,
		"node_count": status.NodeCount,
		"warnings":   append([]string{}, status.Warnings...),
		"stores": mapToJSON(status.Stores, func(store *seqkvv1.ClusterStatus_Store) jsonObject {
			return jsonObject{
				"name": store.Name, "address": store.Address, "role": store.Role, "health": store.Health,
				"sequence": store.Sequence, "build": store.Build, "protocol_version": store.ProtocolVersion,
				"free_disk_bytes": store.FreeDiskBytes,
			}
		}),
		"node_versions": mapToJSON(status.NodeVersions, func(version *seqkvv1.ClusterStatus_NodeVersion) jsonObject {
			return jsonObject{
				"build": version.Build, "protocol_version": version.ProtocolVersion, "node_count": version.NodeCount,
			}
		}),
		"hot_keys": mapToJSON(status.HotKeys, func(hotKey *seqkvv1.ClusterStatus_HotKey) jsonObject {
			return jsonObject{
				"conflict_count": hotKey.ConflictCount, "refusal_count": hotKey.RefusalCount,
			}.setBytes("key", hotKey.Key)
		}),
	}, status)
}

func formatStatus(status *seqkv.ClusterStatus, listsAll bool) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	printRow := func(cells ...any) {
		formatted := make([]string, len(cells))
		for index, cell := range cells {
			formatted[index] = formatBytes([]byte(cmp.Or(fmt.Sprint(cell), "-")))
		}
		fmt.Fprintln(table, strings.Join(formatted, "\t"))
	}
	var clusterVersion, version any = status.ClusterVersion, status.Version
	if status.ClusterVersion == 0 && status.Version == 0 {
		clusterVersion, version = "unknown", "unknown"
	}
	printRow("Health", getHealth(status))
	printRow("Commits", formatThroughput(status.Throughput))
	printRow("Free disk", formatFreeDisk(status.Stores))
	printRow("Archive", formatArchive(status))
	printRow("Standby cluster", formatPair(status.Pair))
	printRow("Stores", fmt.Sprintf("%d of %d ready", countReadyStores(status.Stores), len(status.Stores)))
	printRow("Cluster", fmt.Sprintf("%s (backend %s, cluster version %v)", cmp.Or(status.ClusterId, "none"),
		status.Backend, clusterVersion))
	printRow("Sequencer", fmt.Sprintf("%s (epoch %d, standby %s)", cmp.Or(status.Sequencer, "none"), status.Epoch,
		cmp.Or(status.Standby, "none")))
	printRow("Store leader", cmp.Or(status.StoreLeader, "none"))
	printRow("Version", version)
	printRow("Queue depth", status.QueueDepth)
	for _, warning := range status.Warnings {
		printRow("Warning", warning)
	}
	printRow()
	printRow("STORE", "ADDRESS", "ROLE", "BATCH", "FREE", "BUILD", "PROTOCOL", "HEALTH")
	listed := status.Stores
	if !listsAll {
		listed = selectStores(listed)
	}
	for _, store := range listed {
		printRow(store.Name, store.Address, store.Role, store.Sequence, formatFreeSpace(store), store.Build,
			store.ProtocolVersion, store.Health)
	}
	if count := len(status.Stores) - len(listed); count > 0 {
		printRow(fmt.Sprintf("and %d more, of which %d are not ready; --all lists them", count,
			count-countReadyStores(status.Stores)+countReadyStores(listed)))
	}
	if len(status.NodeVersions) > 0 {
		printRow()
		printRow("NODES", "BUILD", "PROTOCOL")
	}
	for _, version := range status.NodeVersions {
		printRow(version.NodeCount, version.Build, version.ProtocolVersion)
	}
	if len(status.HotKeys) > 0 {
		printRow()
		printRow("CONFLICTS", "REFUSALS", "KEY")
	}
	for _, hotKey := range status.HotKeys {
		printRow(hotKey.ConflictCount, hotKey.RefusalCount, string(hotKey.Key))
	}
	_ = table.Flush()
	return strings.TrimSuffix(text.String(), "\n")
}
