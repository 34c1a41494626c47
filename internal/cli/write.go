package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/txntext"
)

func init() {
	registerCommand(newPutCommand)
	registerCommand(newDeleteCommand)
	registerCommand(newAddCommand)
	registerCommand(newTxnCommand)
	registerCommand(newOutcomeCommand)
}

// newMutationCommand completes command, which commits the one mutation that its arguments describe.
func (app *application) newMutationCommand(
	command *cobra.Command,
	parseMutation func(arguments []string) (seqkv.Mutation, error),
) *cobra.Command {
	command.GroupID = groupData
	client := app.addClientFlags(command)
	setIdempotency := addIdempotencyFlags(command)
	label := command.Flags().String("label", "", "text that watches and the history show with this transaction")
	version := command.Flags().Uint64("if-version", 0, "commit only if KEY has this version; 0 means absent")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		mutation, err := parseMutation(arguments)
		if err != nil {
			return err
		}
		mutation.Key = []byte(arguments[0])
		transaction := &seqkv.Transaction{Mutations: []seqkv.Mutation{mutation}, Label: *label}
		if err := setIdempotency(transaction); err != nil {
			return err
		}
		if command.Flags().Changed("if-version") {
			transaction.Conditions = []seqkv.Condition{
				{Kind: seqkv.ConditionVersion, Key: mutation.Key, Version: *version},
			}
		}
		return client.commitTransaction(command, transaction)
	}
	return command
}

// addIdempotencyFlags returns a function that copies the flags to a transaction.
func addIdempotencyFlags(command *cobra.Command) func(*seqkv.Transaction) error {
	key := command.Flags().String("idempotency-key", "", "key that names this operation; repeating it then has no effect")
	ttl := command.Flags().Duration("idempotency-ttl", 0, "time after which the idempotency key expires")
	return func(transaction *seqkv.Transaction) error {
		if command.Flags().Changed("idempotency-key") {
			transaction.IdempotencyKey = []byte(*key)
		}
		if transaction.IdempotencyTTL = *ttl; command.Flags().Changed("idempotency-ttl") {
			return txn.ValidateTTL("--idempotency-ttl", *ttl)
		}
		return nil
	}
}

func (f *clientFlags) commitTransaction(command *cobra.Command, transaction *seqkv.Transaction) error {
	return f.runSession(command, func(ctx context.Context, s *session) error {
		if transaction.ID.IsZero() {
			transaction.ID = s.db.NewID()
		}
		outcome, err := s.db.Commit(ctx, transaction)
		if errors.Is(err, seqkv.ErrOutcomeUnknown) && !errors.Is(err, seqkv.ErrIDExpired) {
			return fmt.Errorf("%w\nBefore you repeat it, run: seqkv outcome --finalize %s", err, transaction.ID)
		}
		if err != nil {
			return err
		}
		return s.reportOutcome(outcome, transaction.Mutations)
	})
}

func newPutCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "put KEY VALUE",
		Short:   "Set a key",
		Example: "  seqkv put player/alice/item/sword iron\n  seqkv put player/alice/avatar --value-file avatar.png",
		Args:    cobra.RangeArgs(1, 2),
	}
	valuePath := command.Flags().String("value-file", "",
		"file whose bytes replace the argument VALUE; - is standard input")
	ttl := command.Flags().Duration("ttl", 0, "time after which the key expires, such as 30s; without it, never")
	return app.newMutationCommand(command, func(arguments []string) (mutation seqkv.Mutation, err error) {
		mutation.Kind, mutation.TTL = seqkv.MutationPut, *ttl
		if err := txn.ValidateTTL("--ttl", *ttl); err != nil && command.Flags().Changed("ttl") {
			return mutation, err
		}
		switch {
		case (len(arguments) == 2) == (*valuePath != ""):
			err = newUsageError("expected either the argument VALUE or --value-file")
		case len(arguments) == 2:
			mutation.Value = []byte(arguments[1])
		default:
			mutation.Value, err = readInput(command, *valuePath, seqkv.MaxValueBytes)
		}
		return mutation, err
	})
}

func newDeleteCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "delete KEY", Short: "Delete a key", Args: cobra.ExactArgs(1)}
	return app.newMutationCommand(command, func([]string) (seqkv.Mutation, error) {
		return seqkv.Mutation{Kind: seqkv.MutationDelete}, nil
	})
}

func newAddCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "add KEY DELTA",
		Short:   "Add to a decimal integer",
		Long:    "Add DELTA to the decimal int64 at KEY. An absent key counts as 0.",
		Example: "  seqkv add player/bob/gold -50 --min 0",
		Args:    cobra.ExactArgs(2),
	}
	mutation := seqkv.Mutation{Kind: seqkv.MutationAdd}
	flags := command.Flags()
	flags.Int64Var(&mutation.Min, "min", 0, "fail if the sum is below this")
	flags.Int64Var(&mutation.Max, "max", 0, "fail if the sum is above this")
	flags.BoolVar(&mutation.Clamp, "clamp", false, "stop at --min or --max instead of failing")
	return app.newMutationCommand(command, func(arguments []string) (seqkv.Mutation, error) {
		mutation.HasMin, mutation.HasMax = flags.Changed("min"), flags.Changed("max")
		var err error
		if mutation.Delta, err = strconv.ParseInt(arguments[1], 10, 64); err != nil {
			return mutation, newUsageError("DELTA is %.64q, expected a decimal int64", arguments[1])
		}
		return mutation, nil
	})
}

func newTxnCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "txn [FILE]",
		Short: "Commit a transaction from a file or standard input",
		Long: "Commit a transaction from FILE or standard input. Each line is one of:\n\n" + txntext.GetSyntax() + `
Lines that start with # are comments. Put an argument that is empty, has spaces or looks like an
option in double quotes, with Go escapes such as \n and \xff, or in backquotes, without escapes.`,
		Example: `seqkv txn <<EOF
idempotency-key trade/8812
require-value player/alice/item/sword iron
delete player/alice/item/sword
put player/bob/item/sword iron
add player/bob/gold -50 min=0
add player/alice/gold 50
EOF`,
		GroupID: groupData,
		Args:    cobra.MaximumNArgs(1),
	}
	client := app.addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path := "-"
		if len(arguments) > 0 {
			path = arguments[0]
		}
		content, err := readInput(command, path, txntext.MaxFileBytes)
		if err != nil {
			return err
		}
		transaction, err := txntext.Parse(content)
		if err != nil {
			return err
		}
		return client.commitTransaction(command, transaction)
	}
	return command
}

func newOutcomeCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "outcome ID",
		Short: "Print the outcome of a transaction",
		Long: "Print the outcome of a transaction, with the exit code of its commit. Exits with 3 " +
			"while it is undecided.",
		GroupID: groupData,
		Args:    cobra.ExactArgs(1),
	}
	client := app.addClientFlags(command)
	finalize := command.Flags().Bool("finalize", false,
		"abort the transaction if it is undecided, so that the answer is final")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := seqkv.ParseID(arguments[0])
		if err != nil {
			return err
		}
		return client.runSession(command, func(ctx context.Context, s *session) error {
			query := s.db.LookupOutcome
			if *finalize {
				query = s.db.GetOutcome
			}
			outcome, err := query(ctx, id)
			if err != nil {
				return err
			}
			if outcome != nil {
				return s.reportOutcome(outcome, nil)
			}
			text := fmt.Sprintf("UNDECIDED transaction_id=%s\n  It can still commit. --finalize aborts it.", id)
			if err := printResult(s.stdout, s.isJSON, jsonObject{"status": "UNDECIDED", "transaction_id": id},
				text); err != nil {
				return err
			}
			return &exitError{code: exitNotFound}
		})
	}
	return command
}
