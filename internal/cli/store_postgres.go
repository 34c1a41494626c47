package cli

import (
	"context"
	"os"
	"runtime/debug"
	"strings"

	"github.com/spf13/pflag"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/postgres"
	"github.com/seqkv/seqkv/internal/wire"
)

// gatewayGCPercent is below storeGCPercent because a gateway's heap turns over every few seconds,
// so a larger one only adds page faults on the read path.
const gatewayGCPercent = 100

var errNoPostgresURL = newUsageError("the postgres backend requires --postgres-url")

func init() { storeBackends["postgres"] = addPostgresFlags }

// addDatabaseFlags adds the flags that 'seqkv init' and 'seqkv store' share.
func addDatabaseFlags(flags *pflag.FlagSet, config *postgres.Config) {
	flags.StringVar(&config.URL, "postgres-url", "",
		"URL of the primary and its standbys (required for the postgres backend); "+
			"pass a password in SEQKV_POSTGRES_URL or a passfile, which other users cannot see")
	flags.StringVar(&config.Schema, "postgres-schema", postgres.DefaultSchema,
		"schema of the cluster's tables")
	flags.StringSliceVar(&config.IgnoredSettings, "postgres-ignore-setting", nil,
		"start although this setting is unsafe: "+strings.Join(postgres.IgnorableSettings, " or "))
}

func addPostgresFlags(app *application, flags *pflag.FlagSet) openBackendFunc {
	var config postgres.Config
	addDatabaseFlags(flags, &config)
	flags.StringVar(&config.AcceptLostCommits, "postgres-accept-lost-commits", "",
		"ID of a cluster whose database has lost commits: give them up and continue as a new cluster")
	return func(ctx context.Context, settings storeSettings) (store.Backend, error) {
		if config.URL == "" {
			return nil, errNoPostgresURL
		}
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(gatewayGCPercent)
		}
		config.Name, config.Address, config.WallClock = settings.endpoint.Name, settings.address, app.WallClock
		config.FeedRetention = settings.feedRetention
		config.MemoryBytes, config.LeaseDuration, config.OutcomeRetention = settings.memoryBytes,
			settings.leaseDuration, settings.outcomeRetention
		// Without a cluster ID, this endpoint gets the handshake of a gateway of any cluster.
		// Its address distinguishes it from a client.
		anonymous := &wire.Endpoint{Name: config.Name, Address: config.Address, ClientTLS: settings.endpoint.ClientTLS}
		config.FetchClusterID = func(ctx context.Context, address string) string {
			conn, err := anonymous.Dial(ctx, address, store.Service)
			if err != nil {
				return ""
			}
			conn.Close()
			return conn.Peer.ClusterId
		}
		gateway, err := postgres.Open(ctx, config)
		if err != nil {
			return nil, err
		}
		settings.endpoint.SetClusterID(gateway.GetClusterID())
		settings.endpoint.CheckHello = gateway.CheckHello
		return gateway, nil
	}
}
