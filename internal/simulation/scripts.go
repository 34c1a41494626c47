package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/seqkv/seqkv"
)

const (
	// scriptPrefix is above the keys of the workload.
	scriptPrefix = "~script/"
	ledgerKey    = scriptPrefix + "ledger"
	noticeKey    = scriptPrefix + "notice"
	entryPrefix  = scriptPrefix + "entry/"

	scriptWorkerCount = 4
	maxScriptPause    = 200 * time.Millisecond
	// checkedOutcomeCount is the number of the latest outcomes that are looked up again.
	checkedOutcomeCount = 50
)

// ledgerSource numbers its commits in a long value, and reports a long value that plain puts write.
const ledgerSource = `
local count = (seqkv.get(KEYS[1]) or 0) + 1
seqkv.put(KEYS[1], ("%30d"):format(count))
local entry = count .. " " .. (seqkv.get(KEYS[2]) or "")
seqkv.append(KEYS[3], entry)
if ARGV[1] == "reject" then seqkv.reject(entry) end
for _ = 1, ({costly = 20000, endless = math.huge})[ARGV[1]] or 0 do end
return entry`

// startScripts commits scripts, and puts to a key that they read. The result stops that, checks the outcomes and the
// rows against serial execution, and deletes the rows.
func (c *Cluster) startScripts() (finish func()) {
	var outcomes []*seqkv.Outcome
	var workers sync.WaitGroup
	isStopped := false
	for range scriptWorkerCount {
		workers.Go(func() {
			for ; !isStopped; sleepUpTo(maxScriptPause) {
				outcome := c.commitUntilDecided(c.drawScriptTransaction())
				outcomes = append(outcomes, outcome)
			}
		})
	}
	return func() {
		isStopped = true
		workers.Wait()
		c.checkScriptRows(c.replayScripts(outcomes))
		for _, expected := range outcomes[max(len(outcomes)-checkedOutcomeCount, 0):] {
			c.checkStoredOutcome(expected)
		}
		c.deletePrefix(scriptPrefix)
	}
}

func (c *Cluster) drawScriptTransaction() *seqkv.Transaction {
	transaction := &seqkv.Transaction{ID: seqkv.ID(uuid.MustParse(c.recorder.NewID(0)))}
	if rand.N(5) == 0 {
		put := seqkv.Mutation{Kind: seqkv.MutationPut, Key: []byte(noticeKey), Value: []byte(transaction.ID.String())}
		transaction.Mutations = []seqkv.Mutation{put}
		return transaction
	}
	transaction.Script = &seqkv.Script{
		Source: ledgerSource, Keys: [][]byte{[]byte(ledgerKey), []byte(noticeKey), []byte(entryPrefix)},
		Arguments: [][]byte{[]byte(pickOne("", "", "", "", "", "reject", "costly", "endless"))},
	}
	if rand.N(10) == 0 {
		// This source is new, and long enough to be compiled in the background.
		transaction.Script.Source += " --" + strings.Repeat(transaction.ID.String(), 60)
	}
	return transaction
}

// commitUntilDecided resends or queries transaction through random nodes until one returns its outcome.
func (c *Cluster) commitUntilDecided(transaction *seqkv.Transaction) (outcome *seqkv.Outcome) {
	isQuery := false
	c.waitWithin(maxRunDuration, "a script has an outcome", func(ctx context.Context) error {
		err := pickOne(c.nodes...).execute(func(db *seqkv.DB) (err error) {
			if isQuery {
				outcome, err = db.GetOutcome(ctx, transaction.ID)
			} else {
				outcome, err = db.Commit(ctx, transaction)
			}
			return err
		})
		isQuery = errors.Is(err, seqkv.ErrOverloaded) || rand.N(4) == 0
		return err
	})
	return outcome
}

// replayScripts checks the results of the commits among outcomes, and returns the rows that they leave.
func (c *Cluster) replayScripts(outcomes []*seqkv.Outcome) map[string]string {
	rows, count := map[string]string{}, 0
	compareVersions := func(a, b *seqkv.Outcome) int { return cmp.Compare(a.Version, b.Version) }
	for _, outcome := range slices.SortedFunc(slices.Values(outcomes), compareVersions) {
		switch {
		case outcome.Status != seqkv.StatusCommitted:
		case outcome.Script == nil:
			rows[noticeKey] = outcome.ID.String()
		default:
			count++
			entry := fmt.Sprint(count, " ", rows[noticeKey])
			if string(outcome.Script.Result) != entry {
				c.failf("script: version %d has result %q, expected %q", outcome.Version, outcome.Script.Result, entry)
			}
			rows[ledgerKey], rows[fmt.Sprintf("%s%020d", entryPrefix, outcome.Version)] = fmt.Sprintf("%30d", count), entry
		}
	}
	if count == 0 {
		c.failf("script: none of %d transactions has committed a script", len(outcomes))
	}
	c.trace.Logf("%d of %d transactions have committed a script", count, len(outcomes))
	return rows
}

func (c *Cluster) checkScriptRows(expected map[string]string) {
	rows := map[string]string{}
	for keyRange, hasMore := seqkv.PrefixRange([]byte(scriptPrefix)), true; hasMore; {
		c.waitUntil("a node scans the rows of scripts", func(ctx context.Context) error {
			return pickOne(c.nodes...).execute(func(db *seqkv.DB) error {
				page, err := db.Scan(ctx, seqkv.ScanRequest{Start: keyRange.Start, End: keyRange.End})
				if err == nil {
					for _, item := range page.Entries {
						rows[string(item.Key)] = string(item.Value)
					}
					keyRange.Start, hasMore = page.ContinueKey, page.More
				}
				return err
			})
		})
	}
	if !maps.Equal(rows, expected) {
		c.failf("script: the %d rows with ledger %q differ from the expected %d with ledger %q",
			len(rows), rows[ledgerKey], len(expected), expected[ledgerKey])
	}
}

func (c *Cluster) checkStoredOutcome(expected *seqkv.Outcome) {
	var stored *seqkv.Outcome
	c.waitUntil("a node returns the outcome of a script", func(ctx context.Context) error {
		return pickOne(c.nodes...).execute(func(db *seqkv.DB) (err error) {
			stored, err = db.GetOutcome(ctx, expected.ID)
			return err
		})
	})
	if !reflect.DeepEqual(stored, expected) {
		c.failf("script: stored outcome is %+v, expected %+v", stored, expected)
	}
}
