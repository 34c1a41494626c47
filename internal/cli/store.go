package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/seqkv/seqkv/internal/buildinfo"
	"github.com/seqkv/seqkv/internal/node"
	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled"
	"github.com/seqkv/seqkv/internal/storeprocess"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	defaultStoreAddress = "127.0.0.1:7500"

	// defaultStoreNice lets a store run before the nodes on its machine, which all wait for it.
	defaultStoreNice = -10

	minLeaseDuration    = 100 * time.Millisecond
	minOutcomeRetention = 10 * time.Second

	// fallbackMemoryBytes is the default of --memory where the size of the machine is unknown.
	fallbackMemoryBytes = 1 << 30
	// programTextBytes is the resident size of the binary.
	programTextBytes = 32 << 20
	// storeGCPercent lets a heap that is far below --memory be collected less often.
	storeGCPercent = 300
)

// storeSettings is what every backend gets from 'seqkv store'.
type storeSettings struct {
	endpoint *wire.Endpoint
	// address is where other processes reach endpoint.
	address                                        string
	leaseDuration, outcomeRetention, feedRetention time.Duration
	sequencerPriority                              uint32
	// applyMemoryBudget takes sequencerBudget out of memoryBytes, which leaves the backend's budget.
	memoryBytes     int64
	sequencerBudget node.EmbeddedBudget
}

// applyMemoryBudget gives memoryBytes its default and configures the garbage collector for it.
func (s *storeSettings) applyMemoryBudget() error {
	s.memoryBytes = cmp.Or(s.memoryBytes, platform.GetMemoryBytes()/4, fallbackMemoryBytes)
	if s.memoryBytes < bundled.MinMemoryBytes {
		return newUsageError("--memory is %s, minimum is %s", (*byteSize)(&s.memoryBytes),
			new(byteSize(bundled.MinMemoryBytes)))
	}
	if s.sequencerPriority > 0 {
		s.sequencerBudget = node.GetEmbeddedBudget(s.memoryBytes)
		s.memoryBytes -= s.sequencerBudget.HeapBytes + s.sequencerBudget.OffHeapBytes
	}
	s.limitHeap(0)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(storeGCPercent)
	}
	return nil
}

// limitHeap gives the Go runtime the budget, less the sequencer's conflict window, offHeapBytes and room for the
// program text.
func (s *storeSettings) limitHeap(offHeapBytes int64) {
	debug.SetMemoryLimit(s.memoryBytes + s.sequencerBudget.HeapBytes - offHeapBytes - max(s.memoryBytes/16, programTextBytes))
}

// openBackendFunc opens a backend. If that has a method Context() context.Context, the process
// exits with the cause once that context ends.
type openBackendFunc func(ctx context.Context, settings storeSettings) (store.Backend, error)

// storeBackends has, per value of --backend, the function that adds the backend's flags. Add to it
// from an init function.
var storeBackends = map[string]func(*application, *pflag.FlagSet) openBackendFunc{}

func init() { registerCommand(newStoreCommand) }

func newStoreCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "store",
		Short: "Run a store process",
		Long: `Run a store process. A new cluster needs 'seqkv init' once, with either backend.
SIGTERM waits for recovering peers, hands over leadership and moves the nodes to other stores.`,
		Example: "  seqkv store --name store-1 --listen 127.0.0.1:7500 --data-dir data/store-1 \\\n" +
			"      --peers 127.0.0.1:7500,127.0.0.1:7501,127.0.0.1:7502",
		GroupID: groupProcess,
		Args:    cobra.NoArgs,
	}
	var settings storeSettings
	flags := command.Flags()
	name := flags.String("name", "", "unique, permanent name of this process (required)")
	listenAddress := flags.String("listen", defaultStoreAddress, "address for nodes and other stores")
	flags.StringVar(&settings.address, "advertise", "", "--listen as other processes dial it, if it differs")
	backendName := flags.String("backend", "bundled", "bundled or postgres")
	flags.DurationVar(&settings.leaseDuration, "lease-duration", store.DefaultLeaseDuration,
		"time after which a silent sequencer is replaced")
	flags.DurationVar(&settings.feedRetention, "feed-retention", store.DefaultFeedRetention,
		"time for which a watch or the archiver can resume, if the log of that time fits its size limit")
	flags.DurationVar(&settings.outcomeRetention, "outcome-retention", store.DefaultOutcomeRetention,
		"time for which outcomes can be queried")
	flags.Var((*byteSize)(&settings.memoryBytes), "memory",
		"memory budget of the process, such as 16GiB (default a quarter of the machine's or the cgroup's)")
	flags.Uint32Var(&settings.sequencerPriority, "sequencer-priority", 1,
		"priority of this store for the sequencer lease, which it wins over a node of equal --priority; 0 excludes it")
	nice := flags.Int("nice", defaultStoreNice,
		"nice value that the store takes once it has caught up, if it may and was started without one; "+
			"counts only within its cgroup")
	openers := make(map[string]openBackendFunc)
	for backend, addFlags := range storeBackends {
		openers[backend] = addFlags(app, flags)
	}
	openPrimaryArchive := addPrimaryArchiveFlag(command)
	adminFlags := addAdminFlags(command)
	_ = command.MarkFlagRequired("name")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		switch {
		case *name == "":
			return newUsageError("--name is empty")
		case openers[*backendName] == nil:
			return newUsageError("--backend is %q, expected one of %q", *backendName, slices.Sorted(maps.Keys(openers)))
		case settings.leaseDuration < minLeaseDuration:
			return newUsageError("--lease-duration is %s, minimum is %s", settings.leaseDuration, minLeaseDuration)
		case settings.feedRetention < 0:
			return newUsageError("--feed-retention is %s, expected 0 or more", settings.feedRetention)
		case settings.outcomeRetention < minOutcomeRetention:
			return newUsageError("--outcome-retention is %s, minimum is %s", settings.outcomeRetention,
				minOutcomeRetention)
		}
		if err := settings.applyMemoryBudget(); err != nil {
			return err
		}
		primaryArchive, err := openPrimaryArchive()
		if err != nil {
			return err
		}
		if settings.endpoint, err = app.newEndpointWith(*name, security.LoadStoreIdentity); err != nil {
			return err
		}
		listener, err := app.listenInternal("--listen", *listenAddress)
		if err != nil {
			return err
		}
		defer listener.Close()
		if settings.address, err = selectAdvertisedAddress(settings.address, *listenAddress,
			listener.Addr()); err != nil {
			return err
		}
		settings.endpoint.Address = settings.address
		if app.ownsProcess {
			// The threads are governed during the shutdown too.
			go platform.GovernProcs(context.WithoutCancel(command.Context()), platform.MinProcs)
		}
		backend, err := openers[*backendName](command.Context(), settings)
		if err != nil {
			return err
		}
		if app.ownsProcess {
			go setNiceAfterCatchUp(command.Context(), backend, *nice)
		}
		slog.Info("store is listening", "name", *name, "address", settings.address, "backend", *backendName, "version",
			buildinfo.GetVersion())
		stopAdmin, err := app.startAdmin(adminFlags, backend.CheckReady)
		if err != nil {
			return errors.Join(err, backend.Close())
		}
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		return runWithShutdownTimeout(ctx, func() error {
			err := storeprocess.Serve(ctx, storeprocess.Config{
				Endpoint: settings.endpoint, Listener: listener, Address: settings.address, Backend: backend,
				SequencerPriority: settings.sequencerPriority, SequencerMemoryBytes: settings.sequencerBudget.MemoryBytes,
				PrimaryArchive: primaryArchive,
			})
			cancel()
			stopAdmin()
			return errors.Join(err, backend.Close())
		})
	}
	return command
}

// storeShutdownTimeout exceeds the sum of the timeouts of a shutdown, and is below the 120 s that the docs allow it.
const storeShutdownTimeout = 110 * time.Second

// runWithShutdownTimeout abandons run storeShutdownTimeout after ctx has ended. Closing storage waits for its reads,
// which a faulty disk may never answer.
func runWithShutdownTimeout(ctx context.Context, run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(storeShutdownTimeout):
		return fmt.Errorf("the store did not shut down within %s; its disk or database may not respond", storeShutdownTimeout)
	}
}

// setNiceAfterCatchUp keeps the replay of a store, which uses many cores, below the stores that serve on its machine.
func setNiceAfterCatchUp(ctx context.Context, backend store.Backend, nice int) {
	const pollInterval = 20 * time.Millisecond
	for replaying, ok := backend.(interface{ IsAvoided() bool }); ok && replaying.IsAvoided(); {
		if !wakeup.Sleep(ctx, pollInterval) {
			return
		}
	}
	platform.SetDefaultNice(nice)
}

func selectAdvertisedAddress(advertised, listenAddress string, bound net.Addr) (string, error) {
	flagName := "--advertise"
	if advertised == "" {
		host, _, _ := net.SplitHostPort(listenAddress)
		_, port, _ := net.SplitHostPort(bound.String())
		flagName, advertised = "--listen", net.JoinHostPort(host, port)
	}
	if host, _, err := net.SplitHostPort(advertised); err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return "", newUsageError("%s is %q, which other processes cannot dial; set --advertise to HOST:PORT",
			flagName, advertised)
	}
	return advertised, nil
}
