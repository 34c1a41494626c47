package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/lane"
)

// Values of Flood.Kind.
const (
	FloodCommits = "commits"
	FloodScans   = "scans"
	// floodMail is the job of workload.BulkJob.
	floodMail = "mail"
)

const (
	maxFloodClientCount = 1000
	// floodNodeCount is the number of nodes that the clients of a flood share.
	floodNodeCount = 12
	// floodKeyBytes is the length of each key of a flood.
	floodKeyBytes = len("bench/flood/0000/0000")
	// clientOffsetBytes keeps the entries that share a compressed record from sharing bytes.
	clientOffsetBytes = lane.MaxSmallBytes
	// minFloodRowBytes leaves room for a key and a value.
	minFloodRowBytes = 64
)

// Flood describes clients that each repeat one large request without a pause, beside the workload.
type Flood struct {
	// Kind is empty for no flood.
	Kind string
	// RequestBytes is the size of the keys and values of each transaction or scan.
	ClientCount, RequestBytes, KeyCount int
}

// FloodResult describes the requests of a flood that ended in the measured time.
type FloodResult struct {
	// GoodputMegabytes is the size of the successful requests per second.
	GoodputMegabytes float64           `json:"goodput_mb_per_second"`
	StateCounts      map[string]int    `json:"results"`
	Errors           map[string]string `json:"errors,omitempty"`
	// EpochChangeCount is that of the Step.
	EpochChangeCount uint64 `json:"epoch_changes"`
}

func (f *Flood) validate(part Part) error {
	switch {
	case f.Kind == "":
		return nil
	case f.Kind != FloodCommits && f.Kind != FloodScans && f.Kind != floodMail:
		return fmt.Errorf("--flood is %q, expected %s or %s", f.Kind, FloodCommits, FloodScans)
	case f.ClientCount < 1 || f.ClientCount > maxFloodClientCount:
		return fmt.Errorf("--flood-clients is %d, expected 1 to %d", f.ClientCount, maxFloodClientCount)
	case part != Whole:
		return errors.New("--flood and --workload bulk-job exclude --part")
	case f.Kind == floodMail:
	case f.RequestBytes < 1 || f.RequestBytes > seqkv.MaxTransactionBytes:
		return fmt.Errorf("--flood-bytes is %d, expected 1 to %d", f.RequestBytes, seqkv.MaxTransactionBytes)
	case f.getRowBytes() < minFloodRowBytes || f.getRowBytes() > floodKeyBytes+seqkv.MaxValueBytes ||
		f.KeyCount > seqkv.MaxOperations:
		return fmt.Errorf("--flood-keys is %d, expected at most %d, with %d to %d of --flood-bytes (%d) for each",
			f.KeyCount, seqkv.MaxOperations, minFloodRowBytes, seqkv.MaxValueBytes, f.RequestBytes)
	}
	return nil
}

// getRowBytes returns the size of one key and its value.
func (f *Flood) getRowBytes() int { return f.RequestBytes / max(f.KeyCount, 1) }

// floodRun is the state of the flood of one step.
type floodRun struct {
	Flood
	auditor     *auditor
	playerCount int
	// content is incompressible. Each client starts clientOffsetBytes further into it.
	content    []byte
	start, end loadgen.Time

	mutex  sync.Mutex
	result FloodResult
}

// runFlood floods the cluster from now until end, and counts the requests that end after start.
func (r *runner) runFlood(ctx context.Context, start, end loadgen.Time) (*FloodResult, error) {
	f := &floodRun{
		Flood: r.options.Flood, auditor: &r.auditor, playerCount: r.options.Workload.PlayerCount,
		content: make([]byte, r.options.Flood.RequestBytes+r.options.Flood.ClientCount*clientOffsetBytes),
		start:   start, end: end, result: FloodResult{StateCounts: map[string]int{}, Errors: map[string]string{}},
	}
	_, _ = rand.Read(f.content)
	request := f.commit
	if f.Kind == floodMail {
		request, f.RequestBytes = f.sendMail, workload.MailTransactionBytes
	}
	if f.Kind == FloodScans {
		request = f.scan
		if _, err := retryTransient(ctx, func() (loadgen.State, error) { return f.commit(ctx, r.db, 0) }); err != nil {
			return nil, fmt.Errorf("write the rows of the flood: %w", err)
		}
	}
	connection := r.options.Connection
	connection.ExcludeFromLease = true
	nodes := make([]*seqkv.DB, min(f.ClientCount, floodNodeCount))
	for index := range nodes {
		var err error
		if nodes[index], err = connection.open(ctx, fmt.Sprint("flood-", index+1), nil); err != nil {
			return nil, err
		}
		defer nodes[index].Close()
	}
	var clients sync.WaitGroup
	for index := range f.ClientCount {
		clients.Go(func() {
			for ctx.Err() == nil && loadgen.Now() < end {
				f.observe(request(ctx, nodes[index%len(nodes)], index))
			}
		})
	}
	clients.Wait()
	return &f.result, nil
}

func getFloodPrefix(clientIndex int) []byte {
	return fmt.Appendf(nil, "bench/flood/%04d/", clientIndex)
}

// commit overwrites the keys of one client.
func (f *floodRun) commit(ctx context.Context, db *seqkv.DB, clientIndex int) (loadgen.State, error) {
	return f.auditor.runAudited(ctx, db, func(tx *seqkv.Txn) (int, error) {
		for index := range max(f.KeyCount, 1) {
			row := f.content[clientIndex*clientOffsetBytes+index*f.getRowBytes():][:f.getRowBytes()]
			tx.Put(fmt.Appendf(getFloodPrefix(clientIndex), "%04d", index), row[floodKeyBytes:])
		}
		return -1, nil
	})
}

// scan reads the keys of the first client.
func (f *floodRun) scan(ctx context.Context, db *seqkv.DB, _ int) (loadgen.State, error) {
	page, err := db.Scan(ctx, seqkv.ScanRequest{Prefix: getFloodPrefix(0)})
	if err != nil {
		return classifyFailure(&loadgen.Record{}, err), err
	}
	if len(page.Entries) == 0 || !slices.Equal(page.Entries[0].Value[:16], f.content[floodKeyBytes:][:16]) {
		f.auditor.observe(&loadgen.Record{State: loadgen.StateWrongAnswer})
		return loadgen.StateWrongAnswer, errors.New("a scan of the flood did not return the rows that were written")
	}
	return loadgen.StateReadOnly, nil
}

func (f *floodRun) observe(state loadgen.State, err error) {
	if now := loadgen.Now(); now < f.start || now >= f.end {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.result.StateCounts[state.String()]++
	if err != nil {
		f.result.Errors[state.String()] = cmp.Or(f.result.Errors[state.String()], err.Error())
	} else {
		f.result.GoodputMegabytes += float64(f.RequestBytes) / 1e6 / f.end.Sub(f.start).Seconds()
	}
}
