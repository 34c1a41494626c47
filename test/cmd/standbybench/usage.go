package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/devcluster"
)

var cpuPattern = regexp.MustCompile(`\nprocess_cpu_seconds_total (\S+)`)

// fetchCPUSeconds returns zero for a store that does not answer.
func fetchCPUSeconds(ctx context.Context, store *devcluster.Process) (seconds float64) {
	text, _ := store.Fetch(ctx, "/metrics")
	if match := cpuPattern.FindSubmatch(text); match != nil {
		seconds, _ = strconv.ParseFloat(string(match[1]), 64)
	}
	return seconds
}

// measureUsage returns the busy cores of each store until ctx ends, with a star for the leader of a log.
func (b *benchmark) measureUsage(ctx context.Context, caseName string) string {
	stores := slices.Concat(b.east.Stores, b.west.Stores)
	figures := make([]string, len(stores))
	var samplers sync.WaitGroup
	for index, store := range stores {
		r := []*region{b.east, b.west}[index/(*storeCount)]
		samplers.Go(func() {
			start, before := time.Now(), fetchCPUSeconds(b.ctx, store)
			if *profileDirectory != "" {
				profile, _ := store.Fetch(ctx, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", duration.Seconds()-1))
				name := fmt.Sprintf("%s-%s.pprof", strings.ReplaceAll(caseName, " ", "-"), r.hosts[index%(*storeCount)])
				_ = os.WriteFile(filepath.Join(*profileDirectory, name), profile, 0o600)
			}
			<-ctx.Done()
			figures[index] = fmt.Sprintf("%.2f", (fetchCPUSeconds(b.ctx, store)-before)/time.Since(start).Seconds())
			if slices.Index(r.connection.Client.GetView().LeaderAddresses, store.Address) == 0 {
				figures[index] += "*"
			}
		})
	}
	samplers.Wait()
	return fmt.Sprintf("cores=%s/%s", strings.Join(figures[:*storeCount], ","), strings.Join(figures[*storeCount:], ","))
}
