package postgres

import (
	_ "embed"
	"slices"
)

// serverRunsQuery returns the JSON list of serverRun values, oldest first. Earlier releases do not refer to it.
const serverRunsQuery = `SELECT coalesce(obj_description('lock_head'::regproc, 'pg_proc'), '[]')::jsonb`

// registerRunStatement must precede the first append of a gateway on each server.
//
//go:embed register_run.sql
var registerRunStatement string

// serverRun is one run of a primary. The list of runs outlives the log records, so it shows whether the log
// continues a record that has been deleted.
type serverRun struct {
	StartTime int64 `json:"start_time"`
	// Position is that of the last record that the run took over from the previous one.
	Position int64 `json:"position"`
}

// confirmedRecord is a record and the start time of the server that confirmed it. With position 0, it only
// has lower bounds of the counters.
type confirmedRecord struct {
	*logRecord
	serverStartTime int64
}

// isContinuedBy reports whether a log that has reached the position of r, and that runs wrote, has had r.
func (r *confirmedRecord) isContinuedBy(runs []serverRun) bool {
	index := slices.IndexFunc(runs, func(run serverRun) bool { return run.StartTime == r.serverStartTime })
	return index >= 0 &&
		!slices.ContainsFunc(runs[index+1:], func(run serverRun) bool { return run.Position < r.position })
}
