package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// addDevArchive makes the cluster of options run an archiver in this process, and gives its nodes the archive. stop
// must precede the stop of the cluster.
func (app *application) addDevArchive(ctx context.Context, options *devcluster.Options) (stop func()) {
	location := filepath.Join(options.Directory, "archive")
	options.NodeFlags = append(options.NodeFlags, "--archive", location)
	runContext, cancel := context.WithCancelCause(ctx)
	var task sync.WaitGroup
	options.BeforeNodes = func(ctx context.Context, cluster *devcluster.Cluster) error {
		objects, err := objectstore.Open(location, objectstore.BucketOptions{})
		if err != nil {
			return err
		}
		source, err := app.openStoreClient(ctx, "archiver", cluster.StoreAddresses)
		if err != nil {
			return err
		}
		archiver := archive.NewArchiver(source, objects, archive.Config{
			Retention: archive.DefaultRetention, BaseInterval: archive.DefaultBaseInterval, Location: location,
		})
		task.Go(func() {
			defer source.Close()
			var reports sync.WaitGroup
			defer reports.Wait()
			reports.Go(func() { archiver.RunLagReports(runContext, source) })
			cancel(archiver.Run(runContext))
		})
		for archiver.CheckReady() != nil {
			if !wakeup.Sleep(runContext, timing.SlowPollInterval) || ctx.Err() != nil {
				return fmt.Errorf("the archiver has not started: %w", cmp.Or(context.Cause(runContext), archiver.CheckReady()))
			}
		}
		return nil
	}
	return func() { cancel(nil); task.Wait() }
}
