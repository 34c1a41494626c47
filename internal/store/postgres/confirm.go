package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	standbySetting = "synchronous_standby_names"
	// maxFlushPollDelay is the last of the doubling delays for which a commit that has returned
	// waits for the standbys, for example because the one that answered has just disconnected.
	maxFlushPollDelay = 128 * time.Millisecond
)

// IgnorableSettings are the settings whose check Config.IgnoredSettings can turn off.
var IgnorableSettings = []string{"full_page_writes", standbySetting}

var errUnknownReceiver = errors.New("the role cannot read whether a replication client is a standby")

// standbyCountPattern matches the forms of synchronous_standby_names that have a count.
var standbyCountPattern = regexp.MustCompile(`^\s*(?i:(?:any|first)\s+)?(\d+)\s*\(`)

// durabilityQuery returns the settings, once per physical WAL sender and at least once. A sender
// with a database serves a logical subscriber, which cannot be promoted. The functions are those of
// pg_stat_replication, which lacks the database.
//
// A flush position counts only within the WAL that the sender has streamed. A standby with more WAL of an
// earlier timeline cannot follow this one, but stays connected and reports its position in that timeline.
//
// Every role sees which senders run a base backup or use its temporary slot. The two connections of a base
// backup have the same application_name. Every role also sees the default name of a standby, and its
// hot_standby_feedback.
const durabilityQuery = `SELECT current_setting('fsync'), current_setting('full_page_writes'),
		current_setting('synchronous_standby_names'), sender.*
	FROM (SELECT) AS settings LEFT JOIN (
		SELECT w.state IS NULL, coalesce(w.sync_state, ''), coalesce(w.sync_priority, 0),
			CASE WHEN w.state IN ('streaming', 'stopping') AND w.flush_lsn <= w.sent_lsn
			     THEN (w.flush_lsn - '0/0')::bigint ELSE 0 END,
			CASE WHEN w.state IS NOT NULL THEN w.replay_lsn IS NOT NULL
			     ELSE a.application_name NOT IN ('pg_basebackup', 'pg_receivewal') AND NOT EXISTS (
				SELECT FROM pg_stat_get_activity(NULL) AS backup
				WHERE backup.application_name = a.application_name AND backup.pid = ANY(ARRAY(
					SELECT pid FROM pg_stat_progress_basebackup UNION ALL
					SELECT active_pid FROM pg_get_replication_slots()
					WHERE temporary AND starts_with(slot_name, 'pg_basebackup_')))) END,
			w.state IS NOT NULL OR a.application_name = 'walreceiver' OR a.backend_xmin IS NOT NULL OR EXISTS (
				SELECT FROM pg_get_replication_slots() AS slot WHERE active_pid = w.pid AND slot.xmin IS NOT NULL)
		FROM pg_stat_get_wal_senders() AS w, pg_stat_get_activity(w.pid) AS a WHERE a.datid IS NULL
	) AS sender ON true`

// walReceiver is a client of physical replication.
type walReceiver struct {
	// isHidden says that the role lacks pg_read_all_stats, without which only isStandby and isCertain are set.
	isHidden  bool
	syncState string
	priority  int
	flushLSN  int64
	// isStandby is false for a program that stores WAL without replaying it, such as pg_receivewal.
	isStandby bool
	// isCertain says that isStandby is more than a guess.
	isCertain bool
}

// durability is the state of the server on which a confirmed commit depends.
type durability struct {
	fsync, fullPageWrites, standbyNames string
	receivers                           []walReceiver
}

func (d *durability) queueQuery(batch *pgx.Batch) {
	batch.Queue(durabilityQuery).Query(func(rows pgx.Rows) error {
		d.receivers = d.receivers[:0]
		for rows.Next() {
			var r walReceiver
			destinations := []any{&d.fsync, &d.fullPageWrites, &d.standbyNames, nil, nil, nil, nil, nil, nil}
			hasReceiver := rows.RawValues()[3] != nil
			if hasReceiver {
				copy(destinations[3:], []any{&r.isHidden, &r.syncState, &r.priority, &r.flushLSN, &r.isStandby, &r.isCertain})
			}
			if err := rows.Scan(destinations...); err != nil {
				return err
			}
			if hasReceiver {
				d.receivers = append(d.receivers, r)
			}
		}
		return rows.Err()
	})
}

// checkFlushed returns nil if the standbys that synchronous_standby_names selects have flushed the
// WAL up to lsn.
func (d *durability) checkFlushed(lsn int64) error {
	requiredCount := 1
	if match := standbyCountPattern.FindStringSubmatch(d.standbyNames); match != nil {
		requiredCount, _ = strconv.Atoi(match[1])
	}
	listed := slices.DeleteFunc(slices.Clone(d.receivers), func(r walReceiver) bool {
		return r.priority == 0 || !r.isStandby
	})
	// A potential standby counts only in the position of a client that is no standby, or of a missing standby.
	ranks := map[string]int{"potential": 1}
	slices.SortFunc(listed, func(a, b walReceiver) int {
		return cmp.Or(ranks[a.syncState]-ranks[b.syncState], a.priority-b.priority, cmp.Compare(b.flushLSN, a.flushLSN))
	})
	flushedCount := 0
	for _, r := range listed[:min(len(listed), requiredCount)] {
		if r.flushLSN >= lsn {
			flushedCount++
		}
	}
	if flushedCount < requiredCount {
		return fmt.Errorf("commit is not confirmed: %d physical standbys have flushed it, but %s = '%s' requires %d",
			flushedCount, standbySetting, d.standbyNames, requiredCount)
	}
	return nil
}

func (d *database) isIgnored(setting string) bool { return slices.Contains(d.ignoredSettings, setting) }

// checkDurability returns an error that names a setting with which the server can lose commits.
func (d *database) checkDurability(state *durability) error {
	switch {
	case state.fsync != "on":
		return fmt.Errorf("%w: fsync is off, so a power loss would lose acknowledged commits; set fsync = on",
			errIncompatible)
	case state.fullPageWrites != "on" && !d.isIgnored("full_page_writes"):
		return fmt.Errorf("%w: full_page_writes is off, so a power loss could corrupt acknowledged commits; "+
			"set it to on, or pass --postgres-ignore-setting full_page_writes if the storage writes pages atomically",
			errIncompatible)
	case d.isIgnored(standbySetting):
		return nil
	}
	hasStandby := slices.ContainsFunc(state.receivers, func(r walReceiver) bool { return r.isStandby })
	isHidden := slices.ContainsFunc(state.receivers, func(r walReceiver) bool { return r.isHidden })
	if state.standbyNames != "" ||
		slices.ContainsFunc(state.receivers, func(r walReceiver) bool { return r.isStandby && r.isCertain }) {
		d.requiresStandby.Store(true)
	}
	switch {
	case state.standbyNames == "" && d.requiresStandby.Load():
		return fmt.Errorf("%w: %s is empty although the server has or had a standby, so a failover would lose "+
			"acknowledged commits; set it, or pass --postgres-ignore-setting %[2]s if no standby will be promoted",
			errIncompatible, standbySetting)
	case state.standbyNames != "" && isHidden:
		return fmt.Errorf("%w: the role cannot read what the standbys have flushed; run GRANT pg_read_all_stats TO %s",
			errIncompatible, pgx.Identifier{d.hosts[0].User}.Sanitize())
	case hasStandby && isHidden:
		return fmt.Errorf("%w: %s is empty, and %w; run GRANT pg_read_all_stats TO %s",
			errIncompatible, standbySetting, errUnknownReceiver, pgx.Identifier{d.hosts[0].User}.Sanitize())
	}
	return nil
}

// sendConfirmed runs batch, which must end in an open transaction that has written nothing, and
// commits that. A nil result means that everything the batch committed or saw is flushed on the
// server and its synchronous standbys.
//
// PostgreSQL shows commits that no standby has: after a canceled wait, after a restart, and when
// they are asynchronous. But the WAL is replicated in order, so a standby that has flushed a later
// record has them too. That also proves that the server has not been deposed. The record is a
// logical message, which leaves no row to vacuum.
//
// The synchronous commit only does the waiting. It proves nothing, because it also returns when it
// is canceled, when a logical subscriber or pg_receivewal has answered, and while the checkpointer
// has not applied synchronous_standby_names. The flush positions, read in the same round trip, are the proof.
func (s *session) sendConfirmed(ctx context.Context, batch *pgx.Batch) error {
	var lsn int64
	batch.Queue(`SELECT (pg_logical_emit_message(true, 'seqkv', '') - '0/0')::bigint`).QueryRow(scanInto(&lsn))
	batch.Queue(`COMMIT`)
	var state durability
	for delay := time.Millisecond; ; delay *= 2 {
		state.queueQuery(batch)
		if err := s.send(ctx, batch); err != nil {
			return err
		}
		err := s.database.checkDurability(&state)
		// A base backup is unknown for a moment at its start and its end.
		if err != nil && !errors.Is(err, errUnknownReceiver) {
			return err
		}
		if err == nil && state.standbyNames != "" && !s.database.isIgnored(standbySetting) {
			err = state.checkFlushed(lsn)
		}
		if err == nil || delay > maxFlushPollDelay || !wakeup.Sleep(ctx, delay) {
			return err
		}
		batch = &pgx.Batch{}
	}
}

// commitConfirmed runs the statements that queue adds as one transaction on the open connection, and
// confirms it. The transaction takes effect on this server even if it is not confirmed.
func (s *session) commitConfirmed(ctx context.Context, queue func(*pgx.Batch)) error {
	batch := &pgx.Batch{}
	batch.Queue(`BEGIN`)
	batch.Queue(`SET LOCAL synchronous_commit = off`)
	queue(batch)
	// The commit record must precede the logical message, whose position is the one compared.
	batch.Queue(`COMMIT AND CHAIN`)
	return s.sendConfirmed(ctx, batch)
}

// runConfirmed is commitConfirmed on the primary.
func (s *session) runConfirmed(ctx context.Context, timeout time.Duration, queue func(*pgx.Batch)) error {
	ctx, cancel := s.database.limitContext(ctx, timeout)
	defer cancel()
	if err := s.followPrimary(ctx); err != nil {
		return err
	}
	return s.commitConfirmed(ctx, queue)
}
