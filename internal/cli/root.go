// Package cli implements the seqkv command. Each file registers its commands with
// registerCommand and leaves the work to another package.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/buildinfo"
)

// Environment is what a test binary may replace. A zero field selects the operating system's.
type Environment struct {
	// FS performs all file I/O of a store.
	FS vfs.FS
	// WallClock is the only source of wall-clock time of a store.
	WallClock func() time.Time
	// MinDumpBytes is that of bundled.Config.
	MinDumpBytes int64
	// ownsProcess says that the command may change the threads of the whole process.
	ownsProcess bool
}

// application is the Environment and the flags that every command accepts.
type application struct {
	Environment
	tlsDirectory string
	insecure     bool
	logLevel     string
	logFormat    string
}

// Command groups of the help text, for cobra.Command.GroupID.
const (
	groupData    = "data"
	groupProcess = "process"
	groupOperate = "operate"
)

var commandConstructors []func(*application) *cobra.Command

// registerCommand adds a top-level command. Call it from an init function. The context of the
// command ends on the first SIGINT or SIGTERM; a second signal terminates the process.
func registerCommand(constructor func(*application) *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

// Main runs the command in os.Args and exits.
func Main(environment Environment) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	environment.ownsProcess = true
	os.Exit(RunCommand(ctx, environment, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

// RunCommand runs one command line and returns its exit code.
func RunCommand(
	ctx context.Context, environment Environment, arguments []string, stdin io.Reader, stdout, stderr io.Writer,
) int {
	if environment.FS == nil {
		environment.FS = vfs.Default
	}
	if environment.WallClock == nil {
		environment.WallClock = time.Now
	}
	root := newRootCommand(&application{Environment: environment})
	root.SetArgs(escapeNegativeNumbers(root, arguments))
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	hasStarted := false
	markStart(root, &hasStarted)
	// ExecuteContextC reports an unknown command.
	command, _, _ := root.Find(arguments)
	err := checkMissingFlagValues(command, arguments)
	if err == nil {
		command, err = root.ExecuteContextC(ctx)
	}
	if err == nil {
		return 0
	}
	if exit, ok := errors.AsType[*exitError](err); !ok || exit.cause != nil {
		fmt.Fprintf(stderr, "%s: %v\n", command.CommandPath(), err)
	}
	if !hasStarted {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return getExitCode(err)
}

// markStart makes command and its subcommands set hasStarted when RunE begins, which separates
// the errors of flag and argument parsing from all others.
func markStart(command *cobra.Command, hasStarted *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*hasStarted = true
			return run(command, unescapeNegativeNumbers(arguments))
		}
	}
	for _, subcommand := range command.Commands() {
		markStart(subcommand, hasStarted)
	}
}

func newRootCommand(app *application) *cobra.Command {
	root := &cobra.Command{
		Use:   "seqkv",
		Short: "A transactional key-value store",
		Long: `seqkv is a transactional key-value store. Start with 'seqkv dev'.

Every flag can also be set as an environment variable: --tls-dir is SEQKV_TLS_DIR.
The exception is the flags with which 'dev' and 'bench' select a cluster. An argument overrides
every variable that selects another cluster: with --endpoint, SEQKV_STORES is ignored.`,
		Version:       buildinfo.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			if err := applyEnvironmentVariables(command); err != nil {
				return err
			}
			return app.configureLogging(command.ErrOrStderr())
		},
	}
	root.SetFlagErrorFunc(explainFlagError)
	flags := root.PersistentFlags()
	flags.StringVar(&app.tlsDirectory, "tls-dir", "",
		"directory with ca.crt, tls.crt and tls.key (see 'seqkv certs'); turns TLS on")
	flags.BoolVar(&app.insecure, "insecure", false, "allow traffic beyond loopback without TLS or tokens")
	flags.StringVar(&app.logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&app.logFormat, "log-format", "text", "text or json")
	root.AddGroup(
		&cobra.Group{ID: groupProcess, Title: "Run processes:"},
		&cobra.Group{ID: groupData, Title: "Read and write data:"},
		&cobra.Group{ID: groupOperate, Title: "Operate a cluster:"},
	)
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor(app))
	}
	configureInput(root)
	return root
}

// configureInput applies the rules for arguments to command and its subcommands.
func configureInput(command *cobra.Command) {
	if command.HasParent() && !command.Runnable() {
		// cobra would print the help and succeed.
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error {
			_ = command.Help()
			return newUsageError("expected a subcommand")
		}
	}
	addQuotedFlag(command)
	checkFlagValues(command)
	for _, subcommand := range command.Commands() {
		configureInput(subcommand)
	}
}

func (app *application) configureLogging(output io.Writer) error {
	var level slog.Level
	if level.UnmarshalText([]byte(app.logLevel)) != nil {
		return fmt.Errorf("--log-level is %q, expected debug, info, warn or error", app.logLevel)
	}
	options := &slog.HandlerOptions{Level: level}
	switch app.logFormat {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(output, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(output, options)))
	default:
		return fmt.Errorf("--log-format is %q, expected text or json", app.logFormat)
	}
	return nil
}
