package cli

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/seqkv/seqkv/internal/store/bundled"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

func (c *clusterCommand) newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status", Short: "Show the stores, shards, queue partitions and pending copies", Args: cobra.NoArgs,
	}
	isJSON := command.Flags().Bool("json", false, "print the topology and each store's report as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		operator, err := c.openOperator(command)
		if err != nil {
			return err
		}
		description, err := operator.Describe(command.Context())
		if err != nil {
			return err
		}
		text := formatCluster(description)
		if *isJSON {
			text = protojson.MarshalOptions{UseProtoNames: true, Multiline: true}.Format(description) + "\n"
		}
		_, err = fmt.Fprint(command.OutOrStdout(), text)
		return err
	}
	return command
}

func formatCluster(description *clusterpb.Description) string {
	topology := description.Topology
	if topology == nil {
		return fmt.Sprintf("%s: %s\n", formatBytes([]byte(description.Reports[0].Name)), description.Reports[0].Health)
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	placement := "automatic"
	if topology.IsManual {
		placement = "manual"
	}
	fmt.Fprintf(table, "cluster %s, topology version %d, %d replicas, %s placement\n\n",
		topology.ClusterId, topology.Version, topology.ReplicaCount, placement)
	fmt.Fprint(table, "STORE\tADDRESS\tZONE\tCOPIES\tDATA MiB\tKEYS/S\tLOG MiB\tHEALTH\n")
	reports, leaders := make(map[string]*clusterpb.Report), make(map[uint32]string)
	for _, report := range description.Reports {
		reports[report.Name] = report
	}
	for _, process := range topology.Processes {
		report, health := reports[process.Name], "unreachable"
		if report != nil {
			health = report.Health
		}
		if process.IsRemoving {
			health += ", being removed"
		}
		var logBytes uint64
		for _, replica := range report.GetReplicas() {
			logBytes += replica.LogBytes
			if replica.Role == "leader" {
				leaders[replica.Partition] = process.Name
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\t%d\t%s\n",
			formatBytes([]byte(process.Name)), process.Address, formatBytes([]byte(cmp.Or(process.Zone, "-"))),
			len(report.GetExtents()), report.GetStoredBytes()>>20, report.GetLoad(), logBytes>>20, health)
	}
	fmt.Fprint(table, "\nPARTITION\tLEADER\tSTORES\n")
	for index, partition := range topology.Partitions {
		stores := formatPlacement(partition.Placement)
		if partition.IsClosed {
			stores += " (closed)"
		}
		if partition.EndPosition == nil {
			fmt.Fprintf(table, "%d\t%s\t%s\n", index, formatBytes([]byte(leaders[uint32(index)])), stores)
		}
	}
	fmt.Fprint(table, "\nINDEX\tSHARD FROM\tSTORES\n")
	for index, shard := range topology.Shards {
		fmt.Fprintf(table, "%d\t%q\t%s\n", index, shard.Extent.Start, formatPlacement(shard.Placement))
	}
	pending := append(bundled.ComputeBalancing(description).Pending, bundled.ComputeProgress(description).Pending...)
	if len(pending) > 0 {
		fmt.Fprintf(table, "\nPENDING\n%s\n", strings.Join(pending, "\n"))
	}
	if warnings := bundled.GetZoneWarnings(description); len(warnings) > 0 {
		fmt.Fprintf(table, "\nWARNINGS\n%s\n", strings.Join(warnings, "\n"))
	}
	if remedy := bundled.DescribeRemedy(description); remedy != "" {
		fmt.Fprintf(table, "\nACTION\n%s\n", remedy)
	}
	_ = table.Flush()
	return text.String()
}

func formatPlacement(placement *clusterpb.Placement) string {
	text := strings.Join(placement.Members, ", ")
	if len(placement.Leaving) > 0 {
		text += " (leaving: " + strings.Join(placement.Leaving, ", ") + ")"
	}
	return formatBytes([]byte(text))
}
