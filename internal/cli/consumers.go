package cli

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
)

func init() { registerCommand(newConsumersCommand) }

func newConsumersCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "consumers",
		Short: "Show the lag of each named consumer",
		Long: `Show each named consumer with the version through which it has committed all changes, its lag in versions
and in time, and its number of live members. The lag is zero while all members wait for changes.`,
		Example: "  seqkv consumers --json\n  seqkv consumers create mailer outbox/ --previous-values",
		GroupID: groupOperate,
		Args:    cobra.NoArgs,
	}
	client := app.addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return client.runSession(command, func(ctx context.Context, s *session) error { return s.printConsumers(ctx, "") })
	}
	command.AddCommand(newCreateConsumerCommand(app), newDeleteConsumerCommand(app))
	return command
}

func newCreateConsumerCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME [PREFIX]",
		Short: "Create a consumer of the changes of a prefix",
		Long: `Create a consumer of the changes of a prefix, or of all keys. One that exists with the same prefix and
--previous-values keeps its position. To move a position, delete the consumer and create it with --after-version.`,
		Args: cobra.RangeArgs(1, 2),
	}
	client, flags := app.addClientFlags(command), command.Flags()
	afterVersion := flags.Uint64("after-version", 0, "start after this version (default: from now on)")
	previousValues := flags.Bool("previous-values", false, "give each change the previous value of its key")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config := seqkv.ConsumerConfig{
			Name: arguments[0], Prefix: []byte(strings.Join(arguments[1:], "")), PreviousValues: *previousValues,
			AfterVersion: *afterVersion, HasAfterVersion: flags.Changed("after-version"),
		}
		if err := config.Validate(); err != nil {
			return err
		}
		return client.runSession(command, func(ctx context.Context, s *session) error {
			if existing, err := s.db.ListConsumers(ctx, config.Name); err != nil {
				return err
			} else if len(existing) > 0 && config.HasAfterVersion && existing[0].Version != config.AfterVersion {
				return newUsageError("consumer %q exists at version %d; delete it to move it", config.Name, existing[0].Version)
			} else if err := s.db.CreateConsumer(ctx, config); err != nil {
				return err
			}
			return s.printConsumers(ctx, config.Name)
		})
	}
	return command
}

func newDeleteConsumerCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a consumer and its position",
		Long:  "Delete a consumer, and print its last position. Its members fail at their next call.",
		Args:  cobra.ExactArgs(1),
	}
	client := app.addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return client.runSession(command, func(ctx context.Context, s *session) error {
			existing, err := s.db.ListConsumers(ctx, arguments[0])
			if err != nil {
				return err
			} else if len(existing) == 0 {
				return newUsageError("consumer %q does not exist, or its prefix is not within those of the token", arguments[0])
			} else if err := s.db.DeleteConsumer(ctx, arguments[0]); err != nil {
				return err
			}
			return s.printConsumerStatuses(existing)
		})
	}
	return command
}

func (s *session) printConsumers(ctx context.Context, name string) error {
	statuses, err := s.db.ListConsumers(ctx, name)
	if err != nil {
		return err
	}
	return s.printConsumerStatuses(statuses)
}

func (s *session) printConsumerStatuses(statuses []seqkv.ConsumerStatus) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "NAME\tVERSION\tLAG VERSIONS\tLAG\tMEMBERS\tPREVIOUS VALUES\tPREFIX\n")
	objects := mapToJSON(statuses, func(status seqkv.ConsumerStatus) jsonObject {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%d\t%t\t%s\n", formatBytes([]byte(status.Name)), status.Version, status.LagVersions,
			status.Lag.Round(time.Millisecond), len(status.Members), status.PreviousValues, formatBytes(status.Prefix))
		return jsonObject{
			"name": status.Name, "version": status.Version, "lag_versions": status.LagVersions, "lag_seconds": status.Lag.Seconds(),
			"members": append([]string{}, status.Members...), "previous_values": status.PreviousValues,
		}.setBytes("prefix", status.Prefix)
	})
	_ = table.Flush()
	return printResult(s.stdout, s.isJSON, jsonObject{"consumers": objects}, strings.TrimSuffix(text.String(), "\n"))
}
