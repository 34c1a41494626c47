package postgres

import "github.com/jackc/pgx/v5"

// The table gateway_addresses outlasts the rows of members, so that a starting node can attribute the address of a
// stopped gateway to this cluster. Health, finalize and erase do not depend on its rows.

// addressTableStatement creates the table, to which earlier releases do not refer. Gateways may log in as different
// members of its owner.
const addressTableStatement = `DO $$ BEGIN
	IF to_regclass('gateway_addresses') IS NULL THEN
		CREATE TABLE gateway_addresses (address text PRIMARY KEY, start_time bigint NOT NULL);
		EXECUTE format('ALTER TABLE gateway_addresses OWNER TO %s',
			(SELECT relowner::regrole FROM pg_class WHERE oid = 'control'::regclass));
	END IF;
	IF NOT EXISTS (SELECT FROM pg_attribute
		WHERE attrelid = to_regclass('gateway_addresses') AND attname = 'confirmed_record') THEN
		ALTER TABLE gateway_addresses ADD confirmed_record bytea;
	END IF;
END $$;`

const (
	selectAddressesQuery = `SELECT ARRAY(SELECT address FROM gateway_addresses ORDER BY address)`
	// maxRecordedAddresses bounds the table if gateways get a new address at each start.
	maxRecordedAddresses = 64
)

// queueAddressRecord records this gateway's address and deletes the oldest rows beyond maxRecordedAddresses.
func (g *Gateway) queueAddressRecord(batch *pgx.Batch) {
	batch.Queue(`INSERT INTO gateway_addresses VALUES ($1, $2) ON CONFLICT (address) DO UPDATE SET start_time = $2`,
		g.config.Address, g.Now())
	batch.Queue(`DELETE FROM gateway_addresses WHERE address IN (SELECT address FROM gateway_addresses
		WHERE address NOT IN (SELECT address FROM gateway_addresses ORDER BY start_time DESC LIMIT $1)
		FOR UPDATE SKIP LOCKED)`, maxRecordedAddresses)
}
