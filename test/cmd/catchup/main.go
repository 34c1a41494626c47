// Command catchup is one member of a consumer for scripts/bench-consumers.sh. It counts the changes of each transaction in
// the cluster, together with its position, until it is interrupted.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime/pprof"
	"strings"
	"syscall"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/archive"
)

var (
	stores      = flag.String("stores", "", "store addresses, for an embedded node")
	location    = flag.String("archive", "", "archive of the embedded node")
	endpoint    = flag.String("endpoint", "", "address of a node, instead of -stores")
	name        = flag.String("name", "catchup", "name of the consumer")
	maxChanges  = flag.Int("max-changes", 0, "changes per transaction")
	profilePath = flag.String("cpuprofile", "", "file that receives a CPU profile")
)

func main() {
	flag.Parse()
	if err := runMember(); !errors.Is(err, context.Canceled) {
		fmt.Fprintln(os.Stderr, "catchup:", err)
		os.Exit(1)
	}
}

func connect(ctx context.Context) (db *seqkv.DB, err error) {
	if *endpoint != "" {
		return seqkv.Dial(ctx, *endpoint)
	}
	config := seqkv.Config{StoreAddresses: strings.Split(*stores, ","), ExcludeFromLease: true}
	if *location != "" {
		if config.Archive, err = archive.Open(*location, archive.BucketOptions{}); err != nil {
			return nil, err
		}
	}
	return seqkv.Open(ctx, config)
}

func runMember() error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	if *profilePath != "" {
		profile, err := os.Create(*profilePath)
		if err = errors.Join(err, pprof.StartCPUProfile(profile)); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	db, err := connect(ctx)
	if err != nil {
		return err
	}
	defer db.Close()
	request := seqkv.ConsumeRequest{Name: *name, MaxChanges: *maxChanges}
	return db.RunConsumer(ctx, request, func(tx *seqkv.Txn, events []*seqkv.Event) error {
		changeCount := 0
		for _, event := range events {
			changeCount += len(event.Changes)
		}
		tx.Add([]byte("counts/"+*name), int64(changeCount))
		return nil
	})
}
