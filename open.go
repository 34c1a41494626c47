package seqkv

import (
	"cmp"
	"context"
	"net"
	"os"
	"slices"
	"time"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/consumer"
	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/node"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	relayVariable = "SEQKV_RELAY"
	noRelay       = "none"
)

// Archive is read access to what `seqkv archive` writes.
type Archive = store.Archive

// Config configures [Open]. Only StoreAddresses is required.
type Config struct {
	// StoreAddresses are host:port addresses of store processes. The node learns the others. Most of them
	// must belong to the cluster, but may be down.
	StoreAddresses []string
	// RelayAddress is the host:port of a `seqkv relay` on this machine, which saves each transaction two round trips.
	// While that cannot serve, the node uses the store processes. The default is the variable SEQKV_RELAY, and
	// "none" means no relay. There is none by default because it is a separate process. Set it when the stores are on
	// other machines. See journal/host-relay.md.
	RelayAddress string
	// StandbyStoreAddresses, if set, are those of the other cluster of a pair (see `seqkv standby`), in either role.
	// The node then uses whichever is the primary, and resends the calls in progress after a switch or a promotion.
	// It needs a pair, of which one cluster may be down.
	StandbyStoreAddresses []string
	// StandbyRelayAddress is RelayAddress for that cluster. The default is no relay.
	StandbyRelayAddress string
	// AcceptLag lets a standby cluster answer the reads, scans, snapshots and watches of this node. Each sees one
	// version of the primary, but may miss acknowledged commits. It excludes StandbyStoreAddresses.
	// It is off by default because such reads are stale. Set it to move reports and audits off the primary.
	// See journal/standby.md.
	AcceptLag bool
	// Archive, if set, lets the node read past changes. Package [github.com/seqkv/seqkv/archive] opens one.
	Archive Archive
	// Name identifies this node in status reports and logs. The default is hostname-pid.
	Name string

	// VerdictListenAddress and VerdictAdvertiseAddress have no effect.
	//
	// Deprecated: A node does not listen.
	VerdictListenAddress, VerdictAdvertiseAddress string

	// Priority orders the candidates for the sequencer lease; higher is preferred. The default is 1,
	// at which a store process is preferred.
	Priority uint32
	// ExcludeFromLease keeps this node from ever becoming the sequencer.
	ExcludeFromLease bool

	// TLSDirectory has ca.crt, tls.crt and tls.key (see `seqkv certs`) and turns mutual TLS on.
	// The files are reloaded when they change.
	TLSDirectory string
	// Insecure has no effect, because a node does not listen.
	Insecure bool

	// AdmissionTimeout is how long a transaction waits in an overloaded cluster
	// before it fails with [ErrOverloaded]. The default and maximum is 2 s. With a shorter one, callers
	// should back off before they retry.
	AdmissionTimeout time.Duration

	// MaxProcs, if positive, is the GOMAXPROCS of this process while the node is neither the
	// sequencer nor its standby; in those roles the previous value applies. With hundreds of node
	// processes on one machine, 1 or 2 saves the CPU that idle scheduler threads spend spinning.
	// Close restores the previous value, or the runtime's automatic updates if that was the default.
	// It is off by default because GOMAXPROCS belongs to the application. Set it in a process that
	// does little besides seqkv calls. See journal/go-api.md.
	MaxProcs int
	// OnSequencing, if set, is called with true when the node tries to become the sequencer or its
	// standby, and with false when it is neither any more. It must not block.
	OnSequencing func(active bool)
}

// Open makes this process a node of the cluster. It returns once a store process has answered.
// ctx limits only the opening.
func Open(ctx context.Context, config Config) (*DB, error) {
	nodeConfig, err := config.newNodeConfig()
	if err != nil {
		return nil, err
	}
	embedded := &embeddedBackend{procsLimit: addProcsLimit(config.MaxProcs)}
	nodeConfig.OnSequencing = func(active bool) {
		embedded.procsLimit.setSuspended(active)
		if config.OnSequencing != nil {
			config.OnSequencing(active)
		}
	}
	if embedded.localNode, err = config.openNode(ctx, nodeConfig); err != nil {
		embedded.procsLimit.release()
		return nil, err
	}
	return &DB{backend: embedded, node: embedded.localNode, consumers: consumer.NewCoordinator(embedded.localNode)}, nil
}

// localNode is a node.Node or a node.Pair.
type localNode interface {
	txn.Operations
	GetStatus(context.Context) (*pb.StoreStatus, *pb.SequencerStatus, error)
	GetTop(context.Context, activity.Request) (*seqkvv1.Top, error)
	NewID() txn.ID
	Close() error
	RecordPreviousValues(ctx context.Context, owner string, keyRange txn.Range, duration time.Duration) error
	CheckOpen() error
	CheckReady() error
	ReserveAdmission(context.Context) (*flow.Reservation, error)
	CheckContention(context.Context, *txn.Transaction) error
}

func (c *Config) openNode(ctx context.Context, config node.Config) (localNode, error) {
	if len(c.StandbyStoreAddresses) == 0 {
		return node.Open(ctx, config)
	}
	relayAddress, err := parseRelayAddress("Config.StandbyRelayAddress", c.StandbyRelayAddress)
	if err != nil {
		return nil, err
	}
	return node.OpenPair(ctx, config, c.StandbyStoreAddresses, relayAddress)
}

// parseRelayAddress returns address, which is the value of the setting with name, or "" if it selects no relay.
func parseRelayAddress(name, address string) (string, error) {
	if address == "" || address == noRelay {
		return "", nil
	} else if _, _, err := net.SplitHostPort(address); err != nil {
		return "", ErrInvalidArgument.Withf("%s is %q, expected host:port or %q", name, address, noRelay)
	}
	return address, nil
}

func (c *Config) newNodeConfig() (config node.Config, err error) {
	config = node.Config{
		Name: c.Name, StoreAddresses: c.StoreAddresses, Priority: cmp.Or(c.Priority, 1),
		AdmissionTimeout: c.AdmissionTimeout, AcceptsLag: c.AcceptLag, Archive: c.Archive,
	}
	if c.AdmissionTimeout < 0 || c.AdmissionTimeout > txn.RefusalDelay {
		return config, ErrInvalidArgument.Withf(
			"Config.AdmissionTimeout is %s, expected 0 to %s", c.AdmissionTimeout, txn.RefusalDelay)
	}
	if len(c.StoreAddresses) == 0 {
		return config, ErrInvalidArgument.Withf("Config.StoreAddresses is empty")
	}
	if len(c.StandbyStoreAddresses) > 0 && c.AcceptLag {
		return config, ErrInvalidArgument.Withf("Config.AcceptLag cannot be combined with StandbyStoreAddresses")
	}
	if len(c.StandbyStoreAddresses) == 0 && c.StandbyRelayAddress != "" {
		return config, ErrInvalidArgument.Withf("Config.StandbyRelayAddress requires StandbyStoreAddresses")
	}
	if c.ExcludeFromLease {
		config.Priority = 0
	}
	for _, address := range slices.Concat(c.StoreAddresses, c.StandbyStoreAddresses) {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return config, ErrInvalidArgument.Withf("store address is %q, expected host:port", address)
		}
	}
	relayAddress := cmp.Or(c.RelayAddress, os.Getenv(relayVariable))
	if config.RelayAddress, err = parseRelayAddress("Config.RelayAddress or "+relayVariable, relayAddress); err != nil {
		return config, err
	}
	if c.TLSDirectory != "" {
		identity, err := security.LoadIdentity(c.TLSDirectory)
		if err != nil {
			return config, ErrInvalidArgument.Withf("cannot load TLS directory: %w", err)
		}
		config.ClientTLS, config.RelayTLS = identity.NewPeerClientConfig(), identity.NewRelayClientConfig()
	}
	return config, nil
}

type embeddedBackend struct {
	localNode
	procsLimit *procsLimit
}

func (b *embeddedBackend) GetStatus(ctx context.Context) (*ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	store, sequencer, err := b.localNode.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	return convert.EncodeStatus(store, sequencer), nil
}

func (b *embeddedBackend) Close() error {
	defer b.procsLimit.release()
	return b.localNode.Close()
}
