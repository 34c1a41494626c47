// Command checkload runs the recording workload against a new, empty cluster without TLS and checks
// the history. Use it where faults come from outside, such as on separate machines. It stops after
// --duration or on SIGINT or SIGTERM, and then needs a healthy cluster to resolve unknown outcomes.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

const (
	connectTimeout   = 30 * time.Second
	completeTimeout  = 5 * time.Minute
	progressInterval = time.Second
)

var (
	stores          = flag.String("stores", "", "comma-separated store addresses, for the embedded nodes")
	endpoints       = flag.String("endpoints", "", "comma-separated API addresses of node processes")
	embeddedCount   = flag.Int("embedded", 2, "number of embedded nodes")
	duration        = flag.Duration("duration", time.Minute, "how long the workload runs")
	workerCount     = flag.Int("workers", 8, "workers per node")
	meanPause       = flag.Duration("pause", 10*time.Millisecond, "mean pause of a worker between scenarios")
	seed            = flag.Uint64("seed", 1, "seed of the workload")
	hasOtherWriters = flag.Bool("other-writers", false,
		"allow 'seqkv bench' on the same cluster; gaps in the versions then go unnoticed")
	historyPath = flag.String("history", "history.jsonl.gz", "file that receives the history if the check fails")
)

func main() {
	flag.Parse()
	if err := runCheck(); err != nil {
		log.Fatal(err)
	}
}

func openClients(recorder *workload.Recorder) (clients []*workload.Client, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	for endpoint := range strings.FieldsFuncSeq(*endpoints, func(r rune) bool { return r == ',' }) {
		db, err := seqkv.Dial(ctx, endpoint)
		if err != nil {
			return nil, err
		}
		clients = append(clients, workload.NewClient(endpoint, db, recorder))
	}
	for index := range *embeddedCount {
		name := fmt.Sprintf("embedded-%d", index+1)
		db, err := seqkv.Open(ctx, seqkv.Config{
			Name: name, StoreAddresses: strings.Split(*stores, ","), ExcludeFromLease: true, Insecure: true,
		})
		if err != nil {
			return nil, err
		}
		clients = append(clients, workload.NewClient(name, db, recorder))
	}
	if len(clients) == 0 {
		return nil, errors.New("--endpoints is empty and --embedded is 0")
	}
	return clients, nil
}

// logProgress prints the commits and the failed calls of each interval until ctx ends.
func logProgress(ctx context.Context, recorder *workload.Recorder) {
	for reportedCount := 0; ctx.Err() == nil; {
		time.Sleep(progressInterval)
		operations := recorder.GetOperations()[reportedCount:]
		reportedCount += len(operations)
		commitCount, unknownCount := 0, 0
		for _, operation := range operations {
			if operation.Method == history.MethodCommit && operation.Outcome != nil &&
				operation.Outcome.Status == history.Committed {
				commitCount++
			} else if operation.Error == history.ErrorUnknown {
				unknownCount++
			}
		}
		log.Printf("calls=%d committed=%d unanswered=%d", len(operations), commitCount, unknownCount)
	}
}

func runCheck() error {
	recorder := workload.NewRecorder()
	clients, err := openClients(recorder)
	if err != nil {
		return err
	}
	loadContext, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	loadContext, cancelLoad := context.WithTimeout(loadContext, *duration)
	defer cancelLoad()
	stopWorkload := workload.Start(clients,
		workload.Options{Seed: *seed, WorkersPerClient: *workerCount, MeanPause: *meanPause})
	logProgress(loadContext, recorder)
	stopSignals()
	stopWorkload()

	ctx, cancel := context.WithTimeout(context.Background(), completeTimeout)
	defer cancel()
	keyRanges := []history.Range{{}}
	if *hasOtherWriters {
		keyRanges = workload.KeyRanges
	}
	err = workload.Complete(ctx, clients, keyRanges...)
	report := history.Check(recorder.GetOperations(),
		history.Options{MaxCallDuration: workload.MaxCallDuration, HasOtherWriters: *hasOtherWriters})
	fmt.Println(report)
	if err == nil && len(report.Violations) == 0 {
		return nil
	}
	return errors.Join(fmt.Errorf("the check failed; the history is in %s", *historyPath), err,
		history.WriteFile(*historyPath, recorder.GetOperations()))
}
