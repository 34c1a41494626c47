package cli

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestHistoryFailsForAPeriodAfterTheEndOfTheArchive(t *testing.T) {
	cluster, directory := seqkvtest.StartCluster(t), t.TempDir()
	archiveKeys(t, cluster, directory, "alice/sword")
	later := time.Now().Add(time.Hour)
	laterText, environment := later.Format(time.RFC3339), Environment{WallClock: func() time.Time { return later.Add(time.Hour) }}
	for flags, expected := range map[string]struct {
		code             int
		hasSword, hasEnd bool
	}{
		"--since " + laterText:                                   {exitFailure, false, true},
		"--until " + laterText:                                   {exitFailure, true, true},
		"--until " + laterText + " --limit 1":                    {0, true, true},
		"--max-version 2 --limit 1 --newest-first":               {exitFailure, true, true},
		"--min-version 2":                                        {exitFailure, false, true},
		"--max-version 1":                                        {0, true, false},
		"--min-version 1":                                        {0, true, true},
		"--transaction " + txn.NewID(later.UnixMicro()).String(): {exitNotFound, false, true},
	} {
		var stdout, stderr strings.Builder
		code := RunCommand(t.Context(), environment,
			append([]string{"history", "alice/", "--log-level=error", "--from", directory}, strings.Fields(flags)...), nil, &stdout, &stderr)
		require.Equal(t, expected.code, code, "%s: %s", flags, &stderr)
		require.Equal(t, expected.hasSword, strings.Contains(stdout.String(), "alice/sword"), flags)
		require.Equal(t, expected.hasEnd, strings.Contains(stderr.String(), "the archived log ends at version 1"), "%s: %s", flags, &stderr)
	}
}

func TestHistoryWaitsForARunningArchiver(t *testing.T) {
	const lag = 2 * time.Second
	for name, test := range map[string]struct {
		untilOffset, expectedWait time.Duration
		isStopped                 bool
	}{
		"past":    {untilOffset: -time.Minute},
		"recent":  {untilOffset: -time.Second, expectedWait: time.Second},
		"future":  {untilOffset: time.Hour, expectedWait: lag},
		"stopped": {expectedWait: 3*time.Second + archiveEndPollInterval, isStopped: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				h := &historyCommand{wallClock: time.Now, stderr: io.Discard}
				h.request.Until = start.Add(test.untilOffset).UnixMicro()
				err := h.printResult(t.Context(), historySource{
					visitPages: func(_ context.Context, _ txn.HistoryRequest, visit func(*txn.HistoryResponse) error) error {
						if test.isStopped {
							return visit(&txn.HistoryResponse{EndTime: start.Add(-lag).UnixMicro()})
						}
						return visit(&txn.HistoryResponse{EndTime: time.Now().Add(-lag).UnixMicro()})
					},
				})
				require.Equal(t, test.isStopped, err != nil, "error is %v", err)
				require.Equal(t, test.expectedWait, time.Since(start))
			})
		})
	}
}
