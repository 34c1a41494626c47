package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

// profiledNodeCount is the number of ordinary nodes to profile. Each of 400 is nearly idle, so
// several profiles must be combined for enough samples.
const profiledNodeCount = 32

// startProfiles records CPU profiles until end, and then allocation profiles. finish waits for the
// files.
func (r *runner) startProfiles(
	ctx context.Context,
	rate float64,
	processes []process,
	end loadgen.Time,
) (finish func() error) {
	directory := r.options.ProfileDirectory
	if directory == "" {
		return func() error { return nil }
	}
	if r.options.Search || len(r.options.Rates) > 1 {
		directory = filepath.Join(directory, fmt.Sprintf("%.0f", rate))
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return func() error { return err }
	}
	var group errgroup.Group
	nodeCount := 0
	for _, process := range processes {
		name := process.role
		switch {
		case process.role == roleCoordinator:
			continue
		case r.workerPool.FindWorker(process.name) == nil:
			group.Go(func() error { return r.profileServer(ctx, process.name, directory, end) })
			continue
		case process.role == roleNodes || process.role == roleClients:
			nodeCount++
			if nodeCount > profiledNodeCount {
				continue
			}
			name = process.name
		}
		group.Go(func() error {
			worker, path := r.workerPool.FindWorker(process.name), filepath.Join(directory, name)
			if err := cmp.Or(worker.Call(ctx, loadgen.Request{StartProfile: path + ".cpu"}),
				loadgen.SleepUntil(ctx, end)); err != nil {
				return err
			}
			return worker.Call(ctx, loadgen.Request{StopProfile: true, HeapProfile: path + ".allocs"})
		})
	}
	return group.Wait
}

func (r *runner) profileServer(ctx context.Context, name, directory string, end loadgen.Time) error {
	seconds := max(end.Sub(loadgen.Now()).Round(time.Second)/time.Second, 1)
	for _, request := range [][2]string{
		{".cpu", fmt.Sprintf("/debug/pprof/profile?seconds=%d", seconds)},
		{".allocs", "/debug/pprof/allocs"},
		{".metrics", "/metrics"},
	} {
		content, err := r.cluster.FindProcess(name).Fetch(ctx, request[1])
		if err == nil {
			err = os.WriteFile(filepath.Join(directory, name+request[0]), content, 0o644)
		}
		if err != nil {
			return fmt.Errorf("profile %s: %w", name, err)
		}
	}
	return nil
}
