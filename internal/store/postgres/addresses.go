package postgres

import (
	"context"
	_ "embed"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// The recorded addresses outlast the rows of members, so that a starting node can attribute the address of a
// stopped gateway to this cluster. Health, finalize and erase do not depend on them, and earlier releases ignore them.

//go:embed record_address.sql
var recordAddressStatement string

const (
	// selectAddressesQuery returns a JSON list, oldest first.
	selectAddressesQuery = `SELECT coalesce(obj_description('advance_head'::regproc, 'pg_proc'), '[]')::jsonb`
	// maxRecordedAddresses bounds the list if gateways get a new address at each start.
	maxRecordedAddresses = 64
)

// queueAddressRecord records or removes address, and deletes the oldest one beyond maxRecordedAddresses.
func queueAddressRecord(batch *pgx.Batch, address string, isRecorded bool) {
	batch.Queue(`SELECT set_config('seqkv.address', $1, true), set_config('seqkv.is_recorded', $2, true),
		set_config('seqkv.max_count', $3, true)`, address, fmt.Sprint(isRecorded), fmt.Sprint(maxRecordedAddresses))
	batch.Queue(recordAddressStatement)
}

// runAddressChecks removes the addresses that have passed to another cluster, whose nodes could otherwise select this
// one while their own gateways restart. The owner of the checkpoint dials one address without a ready gateway at a time.
func (g *Gateway) runAddressChecks() {
	for index := 0; g.config.FetchClusterID != nil && wakeup.Sleep(g.ctx, heartbeatInterval); index++ {
		known := g.membership.Load()
		addresses := slices.DeleteFunc(slices.Clone(known.recordedAddresses), func(address string) bool {
			return address == g.config.Address || slices.Contains(known.addresses, address)
		})
		if len(addresses) == 0 || known.checkpoint.owner != g.config.Name {
			continue
		}
		address := addresses[index%len(addresses)]
		ctx, cancel := context.WithTimeout(g.ctx, connectTimeout)
		clusterID := g.config.FetchClusterID(ctx, address)
		cancel()
		if clusterID == "" || clusterID == g.clusterID {
			continue
		}
		if err := g.removeAddress(address, known.members); err != nil {
			g.logFailure("cannot remove the address of another cluster", err)
		}
	}
}

func (g *Gateway) removeAddress(address string, members []*pb.Member) error {
	defer wakeup.Notify(g.heartbeatRequested)
	return g.useMaintenanceSession(g.ctx, func(s *session) error {
		return s.runConfirmed(g.ctx, roundTimeout, func(batch *pgx.Batch) {
			for _, member := range members {
				if member.Address == address {
					batch.Queue(`DELETE FROM members WHERE name = $1`, member.Name)
				}
			}
			queueAddressRecord(batch, address, false)
		})
	})
}
