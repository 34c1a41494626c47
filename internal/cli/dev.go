package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pgcluster"
)

const (
	defaultBasePort = 7400
	// devStoreMemoryBytes leaves most of a laptop's memory to other programs.
	devStoreMemoryBytes = 512 << 20
	parentPollInterval  = 200 * time.Millisecond
)

// exampleTrade is formatted with the program and the flags that select a node.
const exampleTrade = `%[1]s put player/alice/item/sword iron%[2]s
%[1]s add player/bob/gold 100%[2]s
%[1]s txn%[2]s <<EOF
idempotency-key trade/8812
require-value player/alice/item/sword iron
require-absent player/bob/item/sword
delete player/alice/item/sword
put player/bob/item/sword iron
add player/bob/gold -50 min=0
add player/alice/gold 50
EOF
%[1]s scan player/%[2]s
`

func init() { registerCommand(newDevCommand) }

func newDevCommand(app *application) *cobra.Command {
	options := devcluster.Options{ServesRESP: true}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster for development",
		Long: `Run store and node processes on loopback until SIGINT or SIGTERM.

Once the cluster is ready, DIR/cluster.json lists each process with its address, its PID and the
command that restarts it. The same --dir keeps its data and addresses.`,
		Example:     "  seqkv dev --dir ./data --nodes 5",
		GroupID:     groupProcess,
		Args:        cobra.NoArgs,
		Annotations: map[string]string{startsClusterAnnotation: ""},
	}
	flags := command.Flags()
	addLayoutFlags(flags, &options)
	flags.IntVar(&options.NodeCount, "nodes", 3, "number of nodes")
	flags.IntVar(&options.StoreCount, "stores", 0, "number of store processes (default 3)")
	flags.IntVar(&options.BasePort, "base-port", defaultBasePort,
		"first of the cluster's consecutive ports, and the API port of the first node; 0 selects free ports")
	flags.StringSliceVar(&options.SplitKeys, "split-keys", nil,
		"first keys of the second and later shards of a new cluster")
	options.StoreMemoryBytes = devStoreMemoryBytes
	flags.Var((*mebibytes)(&options.StoreMemoryBytes), "store-memory-mib", "memory budget of each store")
	hasStandby := flags.Bool("standby", false, "also run a standby cluster in DIR/standby, and give the nodes both clusters")
	hasArchive := flags.Bool("archive", false, "also run an archiver to DIR/archive, and give the nodes that archive")
	command.MarkFlagsMutuallyExclusive("archive", "standby")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !flags.Changed("base-port") && options.Directory != "" && devcluster.Exists(options.Directory) {
			options.BasePort = 0
		}
		options.TLSDirectory = app.tlsDirectory
		return app.runDevCluster(command.Context(), options, *hasStandby, *hasArchive, command.OutOrStdout())
	}
	return command
}

// addLayoutFlags adds the flags that dev and bench share.
func addLayoutFlags(flags *pflag.FlagSet, options *devcluster.Options) {
	flags.StringVar(&options.Directory, "dir", "",
		"directory for data and logs, kept after the exit (default: a temporary one)")
	flags.StringVar(&options.Backend, "backend", devcluster.BackendBundled,
		"bundled, or postgres with the PostgreSQL programs on PATH")
	flags.StringVar(&options.PostgresURL, "postgres-url", "", "use this PostgreSQL database instead of starting one")
	flags.IntVar(&options.Replicas, "replicas", 0, "copies of each log in a new cluster, 3 or 5 (default 3)")
	flags.IntVar(&options.QueuePartitions, "queue-partitions", 0,
		"queue partitions of a new cluster (default: as 'seqkv init')")
	flags.BoolVar(&options.HasDedicatedLog, "dedicated-log", false,
		"reserve the first --replicas stores of a new cluster for the commit log")
	flags.StringArrayVar(&options.StoreFlags, "store-flag", nil,
		"extra argument of each store, such as --store-flag=--lease-duration=1s")
}

func (app *application) runDevCluster(
	ctx context.Context, options devcluster.Options, hasStandby, hasArchive bool, output io.Writer,
) (err error) {
	if options.Binary, err = os.Executable(); err != nil {
		return err
	}
	isTemporary := options.Directory == ""
	if isTemporary {
		if options.Directory, err = os.MkdirTemp("", "seqkv-dev-"); err != nil {
			return err
		}
		defer os.RemoveAll(options.Directory)
	}
	if err := options.Normalize(); err != nil {
		return newUsageError("%w", err)
	}
	ctx, cancel := cancelWithGoRun(ctx, options.Binary)
	defer cancel()
	stopPostgres, err := startPostgres(ctx, &options, isTemporary, 0)
	if err != nil {
		return err
	}
	defer stopPostgres()
	if hasStandby {
		stopStandby, err := startDevStandby(ctx, &options, output)
		if err != nil {
			return err
		}
		defer stopStandby()
	}
	stopArchiver := func() {}
	if hasArchive {
		stopArchiver = app.addDevArchive(ctx, &options)
	}
	cluster, err := devcluster.New(options)
	if errors.Is(err, devcluster.ErrPortInUse) {
		return fmt.Errorf("%w; stop the program that uses it, or choose another --base-port or --dir", err)
	}
	if err != nil {
		return err
	}
	defer cluster.Stop()
	defer stopArchiver()
	if err := cluster.Start(ctx); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	printDevCluster(output, cluster, options)
	for _, process := range cluster.GetProcesses() {
		go func() {
			status := process.GetChild().GetExitStatus()
			if ctx.Err() == nil {
				restart := quoteCommand(process.Command)
				if strings.Contains(restart, "--postgres-url") {
					// The URL may have a password, and only this user can read the file.
					restart = "run its command from " + filepath.Join(options.Directory, "cluster.json")
				}
				fmt.Fprintf(output, "%s exited (%s). Its log is %s. To restart it:\n%s\n",
					process.Name, status, process.LogPath, restart)
			}
		}()
	}
	<-ctx.Done()
	fmt.Fprintln(output, "Stopping the cluster.")
	return nil
}

// startPostgres starts a primary and two standbys and sets options.PostgresURL, if options needs a
// database. stop also removes a temporary one. Zero sharedBuffersBytes selects a small default.
func startPostgres(
	ctx context.Context,
	options *devcluster.Options,
	isTemporary bool,
	sharedBuffersBytes int64,
) (stop func(), err error) {
	if options.Backend != devcluster.BackendPostgres || options.PostgresURL != "" {
		return func() {}, nil
	}
	if _, err := pgcluster.FindPrograms(); err != nil {
		return nil, err
	}
	directory := filepath.Join(options.Directory, "postgres")
	if isTemporary {
		if directory, err = os.MkdirTemp("", "seqkv-postgres-"); err != nil {
			return nil, err
		}
	}
	databaseOptions := pgcluster.Options{Directory: directory, SharedBuffersBytes: sharedBuffersBytes}
	if options.BasePort != 0 {
		databaseOptions.BasePort = options.BasePort + options.NodeCount
	}
	database, err := pgcluster.Start(ctx, databaseOptions)
	if err != nil {
		return nil, err
	}
	options.PostgresURL, options.ExcludedPorts = database.GetURL(), database.GetPorts()
	if isTemporary {
		return func() { _ = database.Remove() }, nil
	}
	return database.Close, nil
}

// cancelWithGoRun also ends ctx when the parent exits, if that is "go run", which does not pass
// SIGTERM on to the program.
func cancelWithGoRun(ctx context.Context, binary string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if strings.Contains(binary, "go-build") {
		parent := os.Getppid()
		go func() {
			for ctx.Err() == nil && os.Getppid() == parent {
				time.Sleep(parentPollInterval)
			}
			cancel()
		}()
	}
	return ctx, cancel
}

func printDevCluster(output io.Writer, cluster *devcluster.Cluster, options devcluster.Options) {
	fmt.Fprintf(output, "seqkv is ready. Ctrl-C stops it.\n\n  nodes (gRPC and HTTP/JSON)  %s\n"+
		"  nodes (RESP)                %s\n  stores (for seqkv.Open)     %s\n  processes and logs          %s\n",
		strings.Join(cluster.GetNodeAddresses(), ","), strings.Join(cluster.GetRESPAddresses(), ","),
		strings.Join(cluster.StoreAddresses, ","), filepath.Join(options.Directory, "cluster.json"))
	if len(cluster.Nodes) == 0 {
		return
	}
	var flags string
	// Without the flag, an exported endpoint would send the example to another cluster.
	if address := cluster.Nodes[0].Address; address != defaultEndpoint || os.Getenv(getVariableName("endpoint")) != "" {
		flags = " --endpoint " + address
	}
	if options.TLSDirectory != "" {
		flags += " " + quoteCommand([]string{"--tls-dir", options.TLSDirectory})
	}
	fmt.Fprint(output, "\nPaste this trade into another terminal:\n\n")
	fmt.Fprintf(output, exampleTrade, getProgramName(options.Binary), flags)
}

// getProgramName returns how a shell in any directory runs binary.
func getProgramName(binary string) string {
	if path, err := exec.LookPath("seqkv"); err == nil && path == binary {
		return "seqkv"
	}
	return quoteCommand([]string{binary})
}

var plainShellWord = regexp.MustCompile(`^[A-Za-z0-9_./:,=+@-]+$`)

// quoteCommand returns arguments as a POSIX shell command.
func quoteCommand(arguments []string) string {
	words := make([]string, len(arguments))
	for index, argument := range arguments {
		words[index] = argument
		if !plainShellWord.MatchString(argument) {
			words[index] = "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
		}
	}
	return strings.Join(words, " ")
}
