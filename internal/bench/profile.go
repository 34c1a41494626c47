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
	"github.com/seqkv/seqkv/internal/devcluster"
)

// profiledNodeCount is the number of ordinary nodes to profile. Each of 400 is nearly idle, so
// several profiles must be combined for enough samples.
const profiledNodeCount = 32

// startProfiles records CPU profiles until end, and then allocation profiles. Without Options.ProfileDirectory it
// records only the stores' CPU profiles, if needsStores is set. finish waits for the files and returns those profiles.
func (r *runner) startProfiles(
	ctx context.Context,
	rate float64,
	processes []process,
	end loadgen.Time,
	needsStores bool,
) (finish func() (storeProfiles [][]byte, err error)) {
	directory := r.options.ProfileDirectory
	if directory != "" {
		if r.options.Search || len(r.options.Rates) > 1 {
			directory = filepath.Join(directory, fmt.Sprintf("%.0f", rate))
		}
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return func() ([][]byte, error) { return nil, err }
		}
	}
	var group errgroup.Group
	storeProfiles := make([][]byte, len(r.getStores()))
	for index, store := range r.getStores() {
		if directory != "" || needsStores {
			group.Go(func() (err error) {
				storeProfiles[index], err = profileServer(ctx, store, directory, end)
				return err
			})
		}
	}
	if directory != "" && len(r.relays) > 0 {
		group.Go(func() error {
			_, err := profileServer(ctx, r.relays[0], directory, end)
			return err
		})
	}
	nodeCount := 0
	for _, process := range processes {
		name := process.role
		switch {
		case directory == "" || process.role == roleCoordinator || process.role == roleStores ||
			process.role == roleRelays:
			continue
		case r.workerPool.FindWorker(process.name) == nil:
			group.Go(func() error {
				_, err := profileServer(ctx, r.cluster.FindProcess(process.name), directory, end)
				return err
			})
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
	return func() ([][]byte, error) { return storeProfiles, group.Wait() }
}

// profileServer returns the CPU profile of server. If directory is not empty, it writes that and the others there.
func profileServer(ctx context.Context, server *devcluster.Process, directory string, end loadgen.Time) ([]byte, error) {
	seconds := max(end.Sub(loadgen.Now()).Round(time.Second)/time.Second, 1)
	var cpuProfile []byte
	for index, request := range [][2]string{
		{".cpu", fmt.Sprintf("/debug/pprof/profile?seconds=%d", seconds)},
		{".allocs", "/debug/pprof/allocs"},
		{".metrics", "/metrics"},
	} {
		content, err := server.Fetch(ctx, request[1])
		if err == nil && directory != "" {
			err = os.WriteFile(filepath.Join(directory, server.Name+request[0]), content, 0o644)
		}
		if err != nil {
			return nil, fmt.Errorf("profile %s: %w", server.Name, err)
		}
		if index == 0 {
			cpuProfile = content
		}
	}
	return cpuProfile, nil
}
