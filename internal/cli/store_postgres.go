package cli

import (
	"context"
	"os"
	"runtime/debug"
	"strings"

	"github.com/spf13/pflag"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/postgres"
	"github.com/seqkv/seqkv/internal/wire"
)

// gatewayGCPercent is below storeGCPercent because a gateway's heap turns over every few seconds,
// so a larger one only adds page faults on the read path.
const gatewayGCPercent = 100

func init() { storeBackends["postgres"] = addPostgresFlags }

func addPostgresFlags(app *application, flags *pflag.FlagSet) openBackendFunc {
	var config postgres.Config
	flags.StringVar(&config.URL, "postgres-url", "",
		"URL of the primary and its standbys (required for the postgres backend); "+
			"pass a password in SEQKV_POSTGRES_URL or a passfile, which other users cannot see")
	flags.StringVar(&config.Schema, "postgres-schema", postgres.DefaultSchema,
		"schema of the cluster's tables, created on the first start")
	flags.StringSliceVar(&config.IgnoredSettings, "postgres-ignore-setting", nil,
		"start although this setting is unsafe: "+strings.Join(postgres.IgnorableSettings, " or "))
	flags.StringVar(&config.AcceptLostCommits, "postgres-accept-lost-commits", "",
		"ID of a cluster whose database has lost commits: give them up and continue as a new cluster")
	return func(ctx context.Context, settings storeSettings) (store.Backend, error) {
		if config.URL == "" {
			return nil, newUsageError("the postgres backend requires --postgres-url")
		}
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(gatewayGCPercent)
		}
		config.Name, config.Address, config.WallClock = settings.endpoint.Name, settings.address, app.WallClock
		config.FeedRetention = settings.feedRetention
		config.MemoryBytes, config.LeaseDuration, config.OutcomeRetention = settings.memoryBytes,
			settings.leaseDuration, settings.outcomeRetention
		config.FindClusterMember = func(ctx context.Context) *pb.Hello {
			return settings.endpoint.FindClient(ctx, settings.listener, store.Service, func(peer *pb.Hello) bool {
				// The steps of a restore do not stop the old cluster's archiver, which is named after its command.
				return peer.ClusterId != "" && peer.ClusterId != config.AcceptLostCommits && peer.Name != "seqkv archive"
			})
		}
		// Without a cluster ID, this endpoint does not keep a new gateway from creating its schema.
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
