package postgres

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	fetchSessionCount = 4
	maxQueuedFetches  = 8192
	// maxFetchCost is the number of keys, IDs and scan rows after which a round trip takes no
	// further jobs.
	maxFetchCost = 2048
	fetchTimeout = 4 * time.Second
	// scanCost caps the cost of a scan, most of which end far below their limit.
	scanCost = 64
	// maxSharedQueryKeys is the number of keys whose values cannot exceed txn.MaxReadBytes.
	maxSharedQueryKeys = txn.MaxReadBytes / txn.MaxValueBytes
	// maxLocalSummaryBytes is the size of the longest packed value that the gateway fetches to summarize it.
	maxLocalSummaryBytes = 1 << 10
)

// The key queries return the key, the value or its replacement, the packed version, and the size of the value.
const (
	keyQuery = `SELECT key, value, version, octet_length(value) FROM rows WHERE key = ANY($1)`
	// limitedKeyQuery returns NULL in place of each value if the values together exceed $2 bytes.
	limitedKeyQuery = `SELECT key, CASE WHEN sum(octet_length(value)) OVER () <= $2 THEN value END, version,
		octet_length(value) FROM rows WHERE key = ANY($1)`
	// summaryQuery replaces a value of more than $2 bytes by the result of store.AppendPackedSummary. A negative
	// version means that the value starts with a deadline.
	summaryQuery = `SELECT key, CASE WHEN octet_length(value) <= $2 THEN value
		WHEN version >= 0 THEN substr(sha256(value), 1, 21)
		ELSE substr(value, 1, 8) || substr(sha256(substr(value, 9)), 1, 21) END, version,
		octet_length(value) FROM rows WHERE key = ANY($1)`
	// deadlineQuery replaces each value by the result of store.OmitValue.
	deadlineQuery = `SELECT key, CASE WHEN version < 0 THEN substr(value, 1, 8) ELSE ''::bytea END, version,
		CASE WHEN version < 0 THEN 8 ELSE 0 END FROM rows WHERE key = ANY($1)`
)

// The scan queries return at most $3 rows, and stop after the row that exceeds $4 bytes.
const (
	forwardScanQuery = `SELECT key, value, version FROM (
		SELECT *, sum(octet_length(value)) OVER (ORDER BY key ROWS UNBOUNDED PRECEDING) - octet_length(value) AS preceding_bytes
		FROM rows WHERE key >= $1 AND key < $2 ORDER BY key LIMIT $3) AS page WHERE preceding_bytes <= $4 ORDER BY key`
	reverseScanQuery = `SELECT key, value, version FROM (
		SELECT *, sum(octet_length(value)) OVER (ORDER BY key DESC ROWS UNBOUNDED PRECEDING) - octet_length(value) AS preceding_bytes
		FROM rows WHERE key >= $1 AND key < $2 ORDER BY key DESC LIMIT $3) AS page WHERE preceding_bytes <= $4 ORDER BY key DESC`
)

// outcomeQuery returns NULL in place of each row if the rows together exceed $2 bytes.
const outcomeQuery = `SELECT CASE WHEN sum(octet_length(records)) OVER () <= $2 THEN records END
	FROM outcomes WHERE id_time = ANY($1)`

// tableRange says that the tables have every batch up to flushed and none after target.
type tableRange struct{ flushed, target uint64 }

// keyLookup is a key to fetch and the destination of its content, which stays zero if it is absent.
type keyLookup struct {
	key         []byte
	destination *cell
}

type outcomeLookup struct {
	id          txn.ID
	destination *[]byte
}

// page is a part of a scan of the rows table.
type page struct {
	start, end      string
	limit, maxBytes int
	reverse         bool

	rows []*pb.Row
	// isCut reports that the range may have more rows.
	isCut bool
}

// lookup is what one read needs from the tables.
type lookup struct {
	keys                   []keyLookup
	summarize, omitsValues bool
	outcomes               []outcomeLookup
	page                   *page
	expiries               *expiryPage
	log                    *logPage
	// summarizedBytes is that of the pb.ReadResult.
	summarizedBytes uint64
	// valueBytes is the size of the fetched values. Those beyond maxValueBytes are not stored.
	valueBytes, maxValueBytes int
	// hasTooManyOutcomeBytes says that outcomes were not fetched because of their size.
	hasTooManyOutcomeBytes bool
}

func (l *lookup) getCost() int {
	cost := len(l.keys) + len(l.outcomes)
	if l.page != nil {
		cost += min(l.page.limit, scanCost)
	}
	if l.expiries != nil {
		cost += scanCost
	}
	if l.log != nil {
		cost += maxFetchCost
	}
	return cost
}

type fetchJob struct {
	// ctx is that of the caller.
	ctx     context.Context
	lookups []*lookup
	done    chan struct{}
	arrival time.Time
	// tables and err are valid once done is closed.
	tables tableRange
	err    error
}

// fetch runs lookups in a round trip that it shares with other calls. After an error the lookups
// may still be written to.
func (g *Gateway) fetch(ctx context.Context, lookups ...*lookup) (tableRange, error) {
	job := &fetchJob{ctx: ctx, lookups: lookups, done: make(chan struct{}), arrival: time.Now()}
	select {
	case g.fetchQueue <- job:
	default:
		return tableRange{}, txn.ErrUnavailable.Withf("%d reads are waiting for PostgreSQL", maxQueuedFetches)
	}
	if err := g.waitFor(ctx, job.done); err != nil {
		return tableRange{}, err
	}
	return job.tables, job.err
}

// takeFetchJobs waits for the jobs of one round trip. It drops those whose callers have left, because
// after an overload they would delay the new ones until their callers leave too.
func (g *Gateway) takeFetchJobs() (jobs []*fetchJob, lookups []*lookup) {
	var job *fetchJob
	select {
	case <-g.ctx.Done():
		return nil, nil
	case job = <-g.fetchQueue:
	}
	defer func(arrival time.Time) {
		now := time.Now()
		g.fetchMeter.ObserveDeparture(now, now.Sub(arrival), len(g.fetchQueue) > 0)
	}(job.arrival)
	for cost := 0; ; {
		if job.ctx.Err() == nil {
			jobs, lookups = append(jobs, job), append(lookups, job.lookups...)
			for _, current := range job.lookups {
				cost += current.getCost()
			}
		}
		if cost >= maxFetchCost {
			return jobs, lookups
		}
		select {
		case job = <-g.fetchQueue:
		default:
			return jobs, lookups
		}
	}
}

func (g *Gateway) runFetcher() {
	s := g.database.newSession()
	defer s.close()
	for g.ctx.Err() == nil {
		jobs, lookups := g.takeFetchJobs()
		if len(jobs) == 0 {
			continue
		}
		startTime := time.Now()
		ctx, cancel := g.database.limitContext(g.ctx, fetchTimeout)
		var tables tableRange
		err := s.followPrimary(ctx)
		if err == nil {
			tables, err = s.runLookups(ctx, lookups...)
		}
		cancel()
		fetchSeconds.Observe(time.Since(startTime).Seconds())
		for _, job := range jobs {
			job.tables, job.err = tables, wrapUnavailable(err)
			close(job.done)
		}
	}
}

// runLookups needs no confirmation, because the tables only get confirmed batches. It reads the
// checkpoint last: the target is raised before rows change, so it bounds what the queries saw.
func (s *session) runLookups(ctx context.Context, lookups ...*lookup) (tables tableRange, err error) {
	batch := &pgx.Batch{}
	queueKeyQueries(batch, lookups)
	for _, current := range lookups {
		if len(current.outcomes) > 0 {
			current.queueOutcomeQuery(batch)
		}
		if current.page != nil {
			current.page.queueQuery(batch)
		}
		if current.expiries != nil {
			current.expiries.queueQuery(batch)
		}
		if current.log != nil {
			current.log.queueQuery(batch)
		}
	}
	batch.Queue(`SELECT sequence, target_sequence FROM checkpoint`).QueryRow(scanInto(&tables.flushed, &tables.target))
	err = s.send(ctx, batch)
	return tables, err
}

// queueKeyQueries leaves large values on the server if a lookup needs only their summaries or none of them, or has too many.
func queueKeyQueries(batch *pgx.Batch, lookups []*lookup) {
	var shared, summarized, omitted []*lookup
	for _, current := range lookups {
		switch {
		case current.summarize:
			summarized = append(summarized, current)
		case current.omitsValues:
			omitted = append(omitted, current)
		case len(current.keys) > maxSharedQueryKeys:
			queueKeyQuery(batch, []*lookup{current}, limitedKeyQuery, current.maxValueBytes)
		default:
			shared = append(shared, current)
		}
	}
	queueKeyQuery(batch, shared, keyQuery)
	queueKeyQuery(batch, summarized, summaryQuery, maxLocalSummaryBytes)
	queueKeyQuery(batch, omitted, deadlineQuery)
}

// queueKeyQuery passes the keys of lookups and then arguments to query.
func queueKeyQuery(batch *pgx.Batch, lookups []*lookup, query string, arguments ...any) {
	type waiter struct {
		owner       *lookup
		destination *cell
		// previous is one more than the index of another waiter for the same key, or 0.
		previous int
	}
	count := 0
	for _, current := range lookups {
		count += len(current.keys)
	}
	if count == 0 {
		return
	}
	keys, waiters, lastWaiters :=
		make(pgtype.FlatArray[[]byte], 0, count), make([]waiter, 0, count), make(map[string]int, count)
	for _, current := range lookups {
		for _, item := range current.keys {
			previous := lastWaiters[viewString(item.key)]
			if previous == 0 {
				keys = append(keys, item.key)
			}
			waiters = append(waiters, waiter{current, item.destination, previous})
			lastWaiters[viewString(item.key)] = len(waiters)
		}
	}
	batch.Queue(query, append([]any{keys}, arguments...)...).Query(func(rows pgx.Rows) error {
		var values arena
		for rows.Next() {
			columns := rows.RawValues()
			for next := lastWaiters[viewString(columns[0])]; next != 0; next = waiters[next-1].previous {
				current, value := &waiters[next-1], columns[1]
				version, byteCount := binary.BigEndian.Uint64(columns[2]), int(binary.BigEndian.Uint32(columns[3]))
				if current.owner.summarize {
					current.owner.summarizedBytes += uint64(byteCount)
					if byteCount <= maxLocalSummaryBytes {
						value = store.AppendPackedSummary(nil, version, value)
					}
					byteCount = len(value)
				}
				current.owner.valueBytes += byteCount
				if current.owner.valueBytes <= current.owner.maxValueBytes {
					*current.destination = cell{values.clone(value), version}
				}
			}
		}
		return rows.Err()
	})
}

func (l *lookup) queueOutcomeQuery(batch *pgx.Batch) {
	var times []int64
	destinations := map[txn.ID][]*[]byte{}
	for _, item := range l.outcomes {
		times, destinations[item.id] = append(times, item.id.Time()), append(destinations[item.id], item.destination)
	}
	// The caller splits a request that is too large, which it cannot do with a single ID.
	maxBytes := int64(txn.MaxReadBytes)
	if len(l.outcomes) == 1 {
		maxBytes = math.MaxInt64
	}
	batch.Queue(outcomeQuery, times, maxBytes).Query(func(rows pgx.Rows) error {
		for rows.Next() {
			if rows.RawValues()[0] == nil {
				l.hasTooManyOutcomeBytes = true
				continue
			}
			records, err := splitRecords(rows.RawValues()[0])
			if err != nil {
				return err
			}
			for _, record := range records {
				if matches := destinations[txn.Record(record).ID()]; matches != nil {
					record = bytes.Clone(record)
					for _, destination := range matches {
						*destination = record
					}
				}
			}
		}
		return rows.Err()
	})
}

func (p *page) queueQuery(batch *pgx.Batch) {
	query := forwardScanQuery
	if p.reverse {
		query = reverseScanQuery
	}
	batch.Queue(query, append([]byte{}, p.start...), []byte(p.end), p.limit,
		p.maxBytes).Query(func(rows pgx.Rows) error {
		var data arena
		valueBytes := 0
		for rows.Next() {
			columns := rows.RawValues()
			content := cell{data.clone(columns[1]), binary.BigEndian.Uint64(columns[2])}
			p.rows = append(p.rows, newRow(data.clone(columns[0]), content))
			valueBytes += len(columns[1])
		}
		p.isCut = len(p.rows) == p.limit || valueBytes > p.maxBytes
		return rows.Err()
	})
}
