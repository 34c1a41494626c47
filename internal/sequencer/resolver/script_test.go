package resolver_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/script"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// scriptDriver runs one batch at a time against the rows of the earlier ones. It resends entries on request.
type scriptDriver struct {
	t        testing.TB
	resolver *resolver.Resolver
	now      time.Duration
	version  uint64
	rows     map[string]store.Write
	entries  map[txn.ID]txn.Entry
	outcomes map[txn.ID]*txn.Outcome
	resends  []txn.Entry
	// readCount is the number of keys that were read, and stepCount the work of all scripts.
	readCount, stepCount int
	// suppliedBytes is the size of the values in all results of reads.
	suppliedBytes int
}

func newScriptDriver(t testing.TB) *scriptDriver {
	return &scriptDriver{
		t: t, resolver: newResolver(t, resolver.GetLimits(256<<20)), now: time.Second, rows: map[string]store.Write{},
		entries: map[txn.ID]txn.Entry{}, outcomes: map[txn.ID]*txn.Outcome{},
	}
}

func (d *scriptDriver) getTime() resolver.Time {
	return resolver.Time{Monotonic: d.now, Cluster: sequencertest.StartTime + d.now.Microseconds()}
}

func (d *scriptDriver) encodeScript(source string, keys ...string) txn.Entry {
	s := &txn.Script{Source: source}
	for _, key := range keys {
		s.Keys = append(s.Keys, []byte(key))
	}
	return encode(txn.Transaction{ID: txn.NewID(d.getTime().Cluster), Script: s})
}

func (d *scriptDriver) encodePut(key, value string) txn.Entry {
	put := txn.Mutation{Kind: txn.MutationPut, Key: []byte(key), Value: []byte(value)}
	return encode(txn.Transaction{ID: txn.NewID(d.getTime().Cluster), Mutations: []txn.Mutation{put}})
}

func (d *scriptDriver) read(request *pb.ReadRequest) *pb.ReadResult {
	result := &pb.ReadResult{
		Version: d.version, Sequence: *request.MinSequence, Outcomes: make([][]byte, len(request.OutcomeIds)),
	}
	for _, key := range request.Keys {
		current := d.rows[string(key)]
		if d.readCount++; request.Summarize {
			current.Value = txn.AppendValueSummary(nil, current.Value)
		}
		result.Values = store.AppendValue(result.Values, current.Version, current.Value)
	}
	if len(result.Values) > store.GetByteLimit(request, txn.MaxReadBytes) {
		return store.NewFailedResult(store.ErrReadTooLarge)
	}
	d.suppliedBytes += len(result.Values)
	return result
}

// runBatch decides entries and then the pending resends, 1 ms after the previous batch.
func (d *scriptDriver) runBatch(entries ...txn.Entry) *pb.Batch {
	d.now += time.Millisecond
	entries, d.resends = append(entries, d.resends...), nil
	b := d.resolver.NewBatch()
	for _, entry := range entries {
		d.entries[entry.ID()] = entry
		addEntry(b, sequencertest.Summarize(entry), d.getTime().Cluster)
	}
	d.resolver.ObserveTime(d.getTime())
	for requests := d.resolver.Prepare(b); requests != nil; requests = d.resolver.PlanPrefetch(b) {
		var results []*pb.ReadResult
		for _, request := range requests {
			results = append(results, d.read(request))
		}
		require.NoError(d.t, d.resolver.Supply(b, results))
	}
	require.False(d.t, d.resolver.IsStale(b))
	write := d.resolver.Resolve(d.getTime(), 1)
	var changes store.Changes
	require.NoError(d.t, changes.Expand(write, entries))
	for _, written := range changes.Writes {
		d.rows[string(written.Key)] = written
	}
	for _, verdict := range b.Verdicts {
		outcome, err := txn.Record(append([]byte(nil), verdict.Record...)).Decode()
		require.NoError(d.t, err)
		if outcome.Status == txn.StatusDeferred {
			d.resends = append(d.resends, d.entries[outcome.ID])
		} else {
			d.outcomes[outcome.ID] = outcome
		}
	}
	d.version, d.stepCount = write.LastVersion, d.stepCount+b.ScriptCounts.StepCount
	d.resolver.Acknowledge()
	return write
}

func (d *scriptDriver) requireResult(entry txn.Entry, expected string) {
	d.t.Helper()
	outcome := d.outcomes[entry.ID()]
	require.NotNil(d.t, outcome)
	require.Equal(d.t, txn.StatusCommitted, outcome.Status)
	require.Equal(d.t, expected, string(outcome.Script.Result))
}

func TestScriptsOnOneKeyReadItOnce(t *testing.T) {
	d := newScriptDriver(t)
	d.runBatch(d.encodePut("log", strings.Repeat("a", 100)))
	for round := range 10 {
		var entries []txn.Entry
		for range 50 {
			entries = append(entries, d.encodeScript(`seqkv.put("log", seqkv.get("log") .. "b") return #seqkv.get("log")`, "log"))
		}
		d.runBatch(entries...)
		for index, entry := range entries {
			d.requireResult(entry, fmt.Sprint(101+50*round+index))
		}
	}
	require.Equal(t, 1, d.readCount)
}

// Each batch starts with a put whose value the sequencer does not have.
func TestScriptAndPutsOfLongValuesDoNotStarveEachOther(t *testing.T) {
	d := newScriptDriver(t)
	value := strings.Repeat("a", 100)
	reader := d.encodeScript(`return seqkv.get("key")`, "key")
	d.runBatch(d.encodePut("key", value+"1"), reader)
	require.Nil(t, d.outcomes[reader.ID()])
	d.now += time.Millisecond
	put := d.encodePut("key", value+"2")
	d.runBatch(put)
	d.requireResult(reader, value+"1")
	d.runBatch()
	require.Equal(t, txn.StatusCommitted, d.outcomes[put.ID()].Status)
}

func TestScriptsOnLargeValuesAreSpreadOverBatches(t *testing.T) {
	d := newScriptDriver(t)
	var readers []txn.Entry
	for index := range 200 {
		key := fmt.Sprint(index)
		d.rows[key] = store.Write{Value: fmt.Appendf(nil, "%*d", txn.MaxValueBytes, index), Version: 1}
		readers = append(readers, d.encodeScript(`return seqkv.get(KEYS[1]):sub(-3) + 0`, key))
	}
	d.runBatch(d.encodePut("first", "version"))
	d.runBatch(readers...)
	require.Len(t, d.resends, 200-64)
	for range 3 {
		d.runBatch()
	}
	for index, reader := range readers {
		d.requireResult(reader, fmt.Sprint(index))
	}
}

func TestOutputOfScriptsIsLimitedPerBatch(t *testing.T) {
	d := newScriptDriver(t)
	var writers []txn.Entry
	for index := range 1000 {
		writers = append(writers, d.encodeScript(`seqkv.put(KEYS[1], ("x"):rep(9000))`, fmt.Sprint(index)))
	}
	require.Less(t, len(d.runBatch(writers...).Results), 2<<20+64<<10)
	for range 4 {
		d.runBatch()
	}
	for _, writer := range writers {
		d.requireResult(writer, "")
	}
}

// Each millisecond offers twice the work that the serial stage could do.
func TestCostlyScriptsGetABoundedShareAndDelayNoOthers(t *testing.T) {
	const batchCount, sharedStepsPerBatch, freeSteps = 3000, 10_000, 2500
	d := newScriptDriver(t)
	d.runBatch(d.encodeScript(`return 1`))
	var costly []txn.Entry
	for range batchCount {
		cheap := d.encodeScript(`return 1`)
		costly = append(costly, d.encodeScript(`while true do end`), d.encodeScript(`while true do end`))
		stepCount := d.stepCount
		d.runBatch(costly[len(costly)-2], costly[len(costly)-1], cheap)
		d.requireResult(cheap, "1")
		require.Less(t, d.stepCount-stepCount, 2*script.MaxSteps)
	}
	require.Less(t, d.stepCount, batchCount*(sharedStepsPerBatch+3*freeSteps))
	for range 2000 {
		d.runBatch()
	}
	counts := map[txn.Status]int{}
	for _, entry := range costly {
		counts[d.outcomes[entry.ID()].Status]++
		require.NotNil(t, d.outcomes[entry.ID()].Script, "an abort must name the overload")
	}
	require.Greater(t, counts[txn.StatusConditionFailed], batchCount*sharedStepsPerBatch/script.MaxSteps*3/4)
	require.Equal(t, len(costly), counts[txn.StatusConditionFailed]+counts[txn.StatusAborted])
}

// A burst above the share waits, and the queue then drains although further scripts arrive.
func TestCostlyScriptsWithinTheShareAllCommit(t *testing.T) {
	const source = `for _ = 1, 5500 do end return 1`
	d := newScriptDriver(t)
	var entries []txn.Entry
	for range 100 {
		entries = append(entries, d.encodeScript(source))
	}
	d.runBatch(entries...)
	for range 500 {
		entries = append(entries, d.encodeScript(source), d.encodeScript(source))
		d.runBatch(entries[len(entries)-2:]...)
	}
	for _, entry := range entries {
		d.requireResult(entry, "1")
	}
}

// runUntilDecided runs batches for up to timeout, until each of entries has an outcome.
func (d *scriptDriver) runUntilDecided(entries []txn.Entry, timeout time.Duration) {
	d.t.Helper()
	for deadline := d.now + timeout; len(entries) > 0; {
		if d.outcomes[entries[0].ID()] != nil {
			entries = entries[1:]
			continue
		}
		require.Less(d.t, d.now, deadline, "up to %d entries have no outcome after %v", len(entries), timeout)
		d.runBatch()
	}
}

// Together the scripts need a fifth of the shared steps of one second.
func TestBurstOfScriptsWithinTheShareIsNotRefused(t *testing.T) {
	d := newScriptDriver(t)
	var entries []txn.Entry
	for range 1000 {
		entries = append(entries, d.encodeScript(`for _ = 1, 4400 do end return 1`))
	}
	d.runBatch(entries...)
	d.runUntilDecided(entries, 500*time.Millisecond)
	for _, entry := range entries {
		d.requireResult(entry, "1")
	}
}

// A new sequencer has compiled no source. It gets the backlog of the failover at once, and then a steady rate.
func TestCallsOfUncompiledSourcesWaitOnlyForTheCompilation(t *testing.T) {
	const sourceCount = 8
	for _, size := range []int{4096, txn.MaxScriptSourceBytes - 10} {
		d := newScriptDriver(t)
		var entries []txn.Entry
		for _, count := range append([]int{1000}, slices.Repeat([]int{2}, 100)...) {
			for range count {
				entries = append(entries, d.encodeScript(fmt.Sprintf("return %*d", size, len(entries)%sourceCount)))
			}
			d.runBatch(entries[len(entries)-count:]...)
		}
		d.runUntilDecided(entries, 500*time.Millisecond)
		for index, entry := range entries {
			d.requireResult(entry, fmt.Sprint(index%sourceCount))
		}
	}
}

// The queue admits the endless scripts while it expects only the steps of the earlier ones.
func TestUnderestimatedWaitForTheShareEndsAsOverload(t *testing.T) {
	const endlessSource = `while KEYS[1] do end`
	d := newScriptDriver(t)
	d.runBatch(d.encodeScript(endlessSource))
	var entries []txn.Entry
	for range 100 {
		entries = append(entries, d.encodeScript(`for _ = 1, 3500 do end`))
	}
	for range 500 {
		entries = append(entries, d.encodeScript(endlessSource, "key"))
	}
	d.runBatch(entries...)
	d.runUntilDecided(entries, 2500*time.Millisecond)
	for _, entry := range entries {
		require.NotNil(t, d.outcomes[entry.ID()].Script, "an abort must name the overload")
	}
}

// The serial stage hashes and copies every value that it reads for a script, which takes about 1 ms per MiB.
func TestKnownIssueScriptsOnLargeValuesDelayOtherTransactions(t *testing.T) {
	const batchCount, maxBytesPerBatch = 3, 1 << 20
	d := newScriptDriver(t)
	d.runBatch(d.encodePut("first", "version"))
	for batch := range batchCount {
		var keys []string
		for index := range 32 {
			keys = append(keys, fmt.Sprint(batch, "/", index))
			d.rows[keys[index]] = store.Write{Value: fmt.Appendf(nil, "%*s", txn.MaxValueBytes, keys[index]), Version: 1}
		}
		put := d.encodePut("unrelated", "value")
		d.runBatch(d.encodeScript(`return #seqkv.get(KEYS[1])`, keys...), put)
		require.Equal(t, txn.StatusCommitted, d.outcomes[put.ID()].Status)
	}
	var symptom error
	if d.suppliedBytes > batchCount*maxBytesPerBatch {
		symptom = fmt.Errorf("the serial stage processed %d MiB of values in %d batches, one per millisecond, for %d steps",
			d.suppliedBytes>>20, batchCount, d.stepCount)
	}
	knownissue.ExpectFailure(t, "large-script-values", symptom)
}

// Each millisecond has a source that no other call has, as from a client that formats its arguments into the text.
func TestNewSourcesDelayNoOtherScripts(t *testing.T) {
	const frequentSource = `return seqkv.get_version(KEYS[1])`
	for _, size := range []int{100, 4000} {
		d := newScriptDriver(t)
		d.runBatch(d.encodeScript(frequentSource, "key"), d.encodeScript(frequentSource, "key"))
		var entries []txn.Entry
		for index := range 6000 {
			frequent := d.encodeScript(frequentSource, "key")
			entries = append(entries, d.encodeScript(fmt.Sprintf("return %*d", size, index)))
			d.runBatch(entries[index], frequent)
			d.requireResult(frequent, "0")
		}
		for range 2000 {
			d.runBatch()
		}
		commitCount := 0
		for index, entry := range entries {
			require.NotNil(t, d.outcomes[entry.ID()], "entry %d with %d bytes has no outcome", index, size)
			if outcome := d.outcomes[entry.ID()]; outcome.Status != txn.StatusAborted {
				d.requireResult(entry, fmt.Sprint(index))
				commitCount++
			}
		}
		require.Greater(t, commitCount*max(size, 256), 512<<10, "the sources must overflow the cache")
	}
}

func TestLongSourceIsCompiledOutsideTheSerialStage(t *testing.T) {
	d := newScriptDriver(t)
	source := "local a = 0 " + strings.Repeat("a=a+1 ", 2700) + "return a"
	first, second := d.encodeScript(source), d.encodeScript(source)
	d.runBatch(first, second)
	// The bucket must regain the cost of the compilation before the serial stage takes its result.
	for range 25 {
		put := d.encodePut("key", "value")
		d.runBatch(put)
		require.Equal(t, txn.StatusCommitted, d.outcomes[put.ID()].Status)
	}
	require.Nil(t, d.outcomes[first.ID()])
	stepCount := d.stepCount
	for range 20 {
		d.runBatch()
	}
	d.requireResult(first, "2700")
	d.requireResult(second, "2700")
	require.Less(t, d.stepCount-stepCount, script.MaxSteps, "the source must be compiled once")
}

// BenchmarkScripts measures the serial stage per script on one key.
func BenchmarkScripts(b *testing.B) {
	const batchEntries = 200
	for name, source := range map[string]string{
		"number": `local balance = tonumber(seqkv.get(KEYS[1]) or 0) + ARGV[1]
			if balance < 0 then seqkv.reject(balance) end
			seqkv.put(KEYS[1], balance) return balance`,
		"json": `local bank = cjson.decode(seqkv.get(KEYS[1]) or '{"gold":0,"entries":0}')
			bank.gold, bank.entries = bank.gold + ARGV[1], bank.entries + 1
			seqkv.put(KEYS[1], cjson.encode(bank)) return bank.gold`,
	} {
		b.Run(name, func(b *testing.B) {
			r, now := newResolver(b, resolver.DefaultLimits), startTime
			s := &txn.Script{Source: source, Keys: [][]byte{[]byte("guild/7/bank")}, Arguments: [][]byte{[]byte("25")}}
			entries, times := make([][]byte, batchEntries), make([]int64, batchEntries)
			for count := 0; count < b.N; count += batchEntries {
				b.StopTimer()
				now.Monotonic, now.Cluster = now.Monotonic+2*time.Millisecond, now.Cluster+2000
				for index := range entries {
					entries[index], times[index] = encode(txn.Transaction{ID: txn.NewID(now.Cluster), Script: s}), now.Cluster
				}
				segment, batch := resolver.DecodeSegment(entries, times), r.NewBatch()
				b.StartTimer()
				for segment.Len() > 0 {
					batch.Add(segment)
				}
				require.NoError(b, r.Supply(batch, answerAbsent(r.Prepare(batch), 0)))
				r.Resolve(now, 1)
				require.Equal(b, batchEntries, batch.Counts[txn.StatusCommitted])
				r.Acknowledge()
			}
		})
	}
}
