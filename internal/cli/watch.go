package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
)

func init() { registerCommand(newWatchCommand) }

func newWatchCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "watch [PREFIX]",
		Short: "Print the transactions that change a prefix or a range, as they commit",
		Long: "Print the transactions that change a prefix or a range, each once and in version order, until " +
			"interrupted. It resumes by itself after failures, and fails if the next changes are no longer retained.",
		Example: "  seqkv watch player/alice/\n  seqkv watch mail/ --after-version 1200 --limit 10 --json",
		GroupID: groupData,
		Args:    cobra.MaximumNArgs(1),
	}
	client := app.addClientFlags(command)
	flags := command.Flags()
	start := flags.String("start", "", "first key")
	end := flags.String("end", "", "key after the last one")
	afterVersion := flags.Uint64("after-version", 0, "print the changes after this version (default: from now on)")
	limit := flags.Uint("limit", 0, "exit after this many transactions; 0 never exits")
	previousValues := flags.Bool("previous-values", false,
		"print the previous value of each key, which the cluster records from the first such request on")
	hasProgress := flags.Bool("progress", false,
		"print progress marks, whose version is a value for --after-version (default: with --json and no --limit)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := seqkv.WatchRequest{
			Prefix: []byte(strings.Join(arguments, "")), Start: []byte(*start), End: []byte(*end),
			AfterVersion: *afterVersion, HasAfterVersion: flags.Changed("after-version"), PreviousValues: *previousValues,
		}
		if _, err := request.GetRange(); err != nil {
			return err
		}
		if !flags.Changed("progress") {
			*hasProgress = client.isJSON && *limit == 0
		}
		return client.runSession(command, func(ctx context.Context, s *session) error {
			return s.printWatch(ctx, request, *limit, *hasProgress)
		})
	}
	return command
}

// printWatch prints up to limit transactions, or all for 0. An interrupt is its normal end. With hasProgress it also
// prints each progress mark whose version the consumer does not know yet.
func (s *session) printWatch(ctx context.Context, request seqkv.WatchRequest, limit uint, hasProgress bool) error {
	watcher, err := s.db.Watch(ctx, request)
	if err != nil {
		return err
	}
	defer watcher.Close()
	output := bufio.NewWriter(s.stdout)
	knownVersion, isVersionKnown := request.AfterVersion, request.HasAfterVersion
	for count := uint(0); err == nil && (limit == 0 || count < limit); {
		var event *seqkv.Event
		if event, err = watcher.Next(ctx); err != nil {
			break
		}
		if len(event.Changes) > 0 {
			count, err = count+1, printEvent(output, s.isJSON, event)
		} else if hasProgress && (!isVersionKnown || event.Version > knownVersion) {
			err = printResult(output, s.isJSON, jsonObject{"version": event.Version, "changes": []jsonObject{}},
				fmt.Sprintf("version=%d", event.Version))
		}
		knownVersion, isVersionKnown = event.Version, true
		if err == nil && watcher.Buffered() == 0 {
			err = output.Flush()
		}
	}
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, output.Flush())
}

// printEvent prints a transaction as one line of JSON, or as a heading and one line per change.
func printEvent(output io.Writer, isJSON bool, event *seqkv.Event) error {
	var text string
	if isJSON {
		text = formatJSON(newEventJSON(event))
	} else {
		text = formatEvent(event)
	}
	_, err := fmt.Fprintln(output, text)
	return err
}

// formatEventID returns "" for the deletes of expired keys.
func formatEventID(event *seqkv.Event) string {
	if event.ID.IsZero() {
		return ""
	}
	return event.ID.String()
}

func newEventJSON(event *seqkv.Event) jsonObject {
	object := jsonObject{
		"version": event.Version, "transaction_id": formatEventID(event), "commit_time": time.UnixMicro(event.CommitTime).UTC(),
		"changes": mapToJSON(event.Changes, newChangeJSON),
	}
	if event.Label != "" {
		object["label"] = event.Label
	}
	return object
}

func formatEvent(event *seqkv.Event) string {
	var text strings.Builder
	fmt.Fprintf(&text, "version=%d transaction_id=%s commit_time=%s",
		event.Version, formatEventID(event), time.UnixMicro(event.CommitTime).UTC().Format(time.RFC3339Nano))
	if event.Label != "" {
		fmt.Fprintf(&text, " label=%q", event.Label)
	}
	for _, change := range event.Changes {
		text.WriteString("\n  " + formatChange(change))
		if previous := change.Previous; previous != nil && previous.Exists {
			text.WriteString("\n    previous\t" + formatBytes(previous.Value))
		} else if previous != nil {
			text.WriteString("\n    previously absent")
		}
	}
	return text.String()
}

func newChangeJSON(change seqkv.Change) jsonObject {
	object := jsonObject{"deleted": true}
	switch change.Kind {
	case seqkv.MutationDeleteRange:
		return object.setBytes("start", change.Key).setBytes("end", change.End)
	case seqkv.MutationPut:
		object = newValueJSON(change.Value, change.ExpireTime)
	}
	if previous := change.Previous; previous != nil && previous.Exists {
		encoded := newValueJSON(previous.Value, previous.ExpireTime)
		encoded["exists"], encoded["version"], object["previous"] = true, previous.Version, encoded
	} else if previous != nil {
		object["previous"] = jsonObject{"exists": false}
	}
	return object.setBytes("key", change.Key)
}

func newValueJSON(value []byte, expireTime int64) jsonObject {
	object := jsonObject{}.setBytes("value", value)
	if expireTime != 0 {
		object["expire_time"] = time.UnixMicro(expireTime).UTC()
	}
	return object
}

func formatChange(change seqkv.Change) string {
	switch change.Kind {
	case seqkv.MutationDeleteRange:
		return "delete-range\t" + formatBytes(change.Key) + "\t" + formatBytes(change.End)
	case seqkv.MutationDelete:
		return "delete\t" + formatBytes(change.Key)
	default:
		return "put\t" + formatBytes(change.Key) + "\t" + formatBytes(change.Value)
	}
}
