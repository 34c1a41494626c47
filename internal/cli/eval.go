package cli

import (
	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/textfile"
	"github.com/seqkv/seqkv/internal/txn"
)

func init() { registerCommand(newEvalCommand) }

// maxScriptFileBytes holds the largest script in UTF-16 with CRLF.
const maxScriptFileBytes = 4*txn.MaxScriptSourceBytes + 2

func newEvalCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "eval FILE",
		Short: "Run a Lua script as a transaction",
		Long: "Run the Lua script in FILE, or in standard input if that is -, as one transaction, and print its result.\n" +
			"If the script rejects the transaction or fails, the exit code is that of a failed condition.",
		Example: "  seqkv eval withdraw.lua --key guild/7/gold --argument 50\n" +
			"  echo 'return seqkv.add(KEYS[1], 1)' | seqkv eval - --key visits",
		GroupID: groupData,
		Args:    cobra.ExactArgs(1),
	}
	client, setIdempotency := app.addClientFlags(command), addIdempotencyFlags(command)
	keys := command.Flags().StringArray("key", nil, "next element of KEYS; the script can use no other key")
	scriptArguments := command.Flags().StringArray("argument", nil, "next element of ARGV")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		content, err := readInput(command, arguments[0], maxScriptFileBytes)
		if err != nil {
			return err
		}
		source, err := textfile.Decode(content)
		if err != nil {
			return newUsageError("%w", err)
		}
		script := &seqkv.Script{Source: source}
		for _, key := range *keys {
			script.Keys = append(script.Keys, []byte(key))
		}
		for _, argument := range *scriptArguments {
			script.Arguments = append(script.Arguments, []byte(argument))
		}
		transaction := &seqkv.Transaction{Script: script}
		if err := setIdempotency(transaction); err != nil {
			return err
		}
		return client.commitTransaction(command, transaction)
	}
	return command
}
