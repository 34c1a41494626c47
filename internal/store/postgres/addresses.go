package postgres

import (
	_ "embed"
	"fmt"

	"github.com/jackc/pgx/v5"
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

// queueAddressRecord records this gateway's address and deletes the oldest ones beyond maxRecordedAddresses.
func (g *Gateway) queueAddressRecord(batch *pgx.Batch) {
	batch.Queue(`SELECT set_config('seqkv.address', $1, true), set_config('seqkv.max_count', $2, true)`,
		g.config.Address, fmt.Sprint(maxRecordedAddresses))
	batch.Queue(recordAddressStatement)
}
