package cli

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/store/bundled"
)

func (c *clusterCommand) newCompareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "compare",
		Short: "Print the keys that differ between the stores' own copies",
		Long: `Read each store's own copy of each shard at a common version, while the cluster keeps serving. Print each key that
differs, with its version on each store. Exit with 0 if all copies are equal, with 1 if some differ, and with 7 if a
copy cannot be read.`,
		Args: cobra.NoArgs,
	}
	getRate := addMaxRateFlag(command, "64")
	command.RunE = func(command *cobra.Command, _ []string) error {
		bytesPerSecond, err := getRate()
		if err != nil {
			return err
		} else if bytesPerSecond == archive.AutomaticRate {
			bytesPerSecond = bundled.DefaultCopyRate
		}
		operator, err := c.openOperator(command)
		if err != nil {
			return err
		}
		output := bufio.NewWriter(command.OutOrStdout())
		differenceCount, outdatedNames := 0, make(map[string]bool)
		keyCount, err := operator.CompareCopies(command.Context(), bytesPerSecond, func(difference bundled.Difference) error {
			differenceCount++
			for _, name := range difference.ListOutdatedNames() {
				outdatedNames[name] = true
			}
			_, err := fmt.Fprintln(output, formatDifference(difference))
			return err
		})
		if err == nil && differenceCount == 0 {
			_, err = fmt.Fprintf(output, "all copies of %d keys are equal\n", keyCount)
		} else if err == nil {
			err = fmt.Errorf("the copies of %d of %d keys differ; stores with an older version of a key: %q",
				differenceCount, keyCount, slices.Sorted(maps.Keys(outdatedNames)))
		}
		return errors.Join(err, output.Flush())
	}
	return command
}

func formatDifference(difference bundled.Difference) string {
	var cells []string
	for index, row := range difference.Rows {
		version := "absent"
		if row != nil {
			version = fmt.Sprint(row.Version)
		}
		cells = append(cells, formatBytes([]byte(difference.Names[index]))+"="+version)
	}
	slices.Sort(cells)
	return formatBytes(difference.Key) + "\t" + strings.Join(cells, "\t")
}
