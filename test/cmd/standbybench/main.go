// Command standbybench measures a pair of clusters whose stores have a long round trip: the primary's latency with the
// standby absent, following, cut off and catching up, the lag, a switch and a promotion. It needs what package vnet needs.
// journal/standby.md has results.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/vnet"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/node"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/internal/wire"
)

const storeCount = 3

var (
	binary           = flag.String("binary", "seqkv", "path of seqkv")
	benchFlags       = flag.String("bench-flags", "--rate 2000 --nodes 2 --players 10000", "flags of 'seqkv bench'")
	duration         = flag.Duration("duration", 10*time.Second, "measured time of each case")
	roundTrip        = flag.Duration("round-trip", 80*time.Millisecond, "round trip between the clusters")
	primaryDirectory = flag.String("primary-dir", "", "parent of the primary's directory (default: the temporary one)")
	standbyDirectory = flag.String("standby-dir", "", "parent of the standby's directory, best on another disk")
	memoryBytes      = flag.Int64("store-memory", 1<<30, "memory budget of each store, in bytes")
	cpuLists         = flag.String("cpus", "", "CPU lists of the nodes, the primary and the standby, as in 0-15/16-24/25-31")

	p99Pattern    = regexp.MustCompile(`"(committed_per_second|p50_ms|p99_ms|failed)": *([0-9.]+)`)
	bucketPattern = regexp.MustCompile(`seqkv_standby_delay_seconds_bucket\{le="([^"]+)"\} (\S+)`)
)

// region is one cluster of the pair.
type region struct {
	*devcluster.Cluster
	hosts      []string
	addresses  string
	connection *standby.Connection
}

type benchmark struct {
	ctx        context.Context
	network    vnet.Network
	east, west *region
}

func main() {
	flag.Parse()
	slog.SetLogLoggerLevel(slog.LevelError)
	log.SetFlags(0)
	if err := errors.Join(vnet.EnterPrivateNamespace(), os.Setenv("SEQKV_INSECURE", "true")); err != nil {
		log.Fatal(err)
	}
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

// getLauncher returns the prefix that pins a command to an element of -cpus.
func getLauncher(index int) []string {
	if lists := strings.Split(*cpuLists, "/"); len(lists) > index && lists[index] != "" {
		return []string{"taskset", "-c", lists[index]}
	}
	return nil
}

func runBenchmark(ctx context.Context) (err error) {
	b := &benchmark{ctx: ctx, east: &region{}, west: &region{}}
	for number := 1; number <= storeCount; number++ {
		name := devcluster.GetProcessName(devcluster.RoleStore, number)
		b.east.hosts, b.west.hosts = append(b.east.hosts, "east-"+name), append(b.west.hosts, "west-"+name)
	}
	if b.network, err = vnet.New(slices.Concat(b.east.hosts, b.west.hosts)); err != nil {
		return err
	}
	defer b.network.Close()
	if err := b.network.SeparateRegions(b.east.hosts, b.west.hosts, *roundTrip/2); err != nil {
		return err
	}
	for index, r := range []*region{b.east, b.west} {
		directory, err := os.MkdirTemp(*[]*string{primaryDirectory, standbyDirectory}[index], "seqkv-pair-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		if r.Cluster, err = devcluster.Start(ctx, devcluster.Options{
			Binary: *binary, Directory: directory, StoreMemoryBytes: *memoryBytes, Environment: []string{"SEQKV_INSECURE=true"},
			GetHost: func(name string) (string, []string) {
				host := b.network[[]string{"east-", "west-"}[index]+name]
				return host.Address, slices.Concat(getLauncher(1+index), host.Launcher)
			},
		}); err != nil {
			return err
		}
		defer r.Close()
		r.addresses = strings.Join(r.StoreAddresses, ",")
		if r.connection, err = standby.Connect(ctx, &wire.Endpoint{Name: "benchmark"}, "", r.StoreAddresses); err != nil {
			return err
		}
		defer r.connection.Client.Close()
	}
	for _, measure := range []func() error{b.measureFollowing, b.measureOutage, b.raiseBuffers, b.measureOutage, b.measureRoleChanges} {
		if err := measure(); err != nil {
			return err
		}
	}
	return nil
}

// runLoad runs 'seqkv bench' beside the first primary.
func (b *benchmark) runLoad(ctx context.Context) (figures string, err error) {
	arguments := slices.Concat(getLauncher(0), []string{
		*binary, "bench", "--json", "--skip-scan", "--exclude-from-lease", "--node-cores", "0", "--stores", b.east.addresses,
		"--duration", duration.String(),
	}, strings.Fields(*benchFlags))
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	var progress bytes.Buffer
	command.Stderr = &progress
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("seqkv bench: %w: %s", err, progress.Bytes())
	}
	for _, match := range p99Pattern.FindAllStringSubmatch(string(output), -1) {
		if !strings.Contains(figures, match[1]) {
			figures += fmt.Sprintf(" %s=%.7s", match[1], match[2])
		}
	}
	return figures, nil
}

func (b *benchmark) printLoad(name string) error {
	figures, err := b.runLoad(b.ctx)
	fmt.Printf("%s:%s\n", name, figures)
	return err
}

// runCommand runs 'seqkv standby' on a host of r.
func (b *benchmark) runCommand(r *region, arguments ...string) error {
	arguments = slices.Concat(b.network[r.hosts[0]].Launcher, []string{*binary, "standby"}, arguments, []string{"--stores", r.addresses})
	if output, err := exec.CommandContext(b.ctx, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// waitUntilFollowing returns the first state of the standby whose lag is below 1.5 s.
func (b *benchmark) waitUntilFollowing(r *region) (*pb.State, error) {
	ctx, cancel := context.WithTimeout(b.ctx, 10*time.Minute)
	defer cancel()
	for ; ; time.Sleep(50 * time.Millisecond) {
		state, err := r.connection.FetchState(ctx)
		status := standby.NewStatus(state, r.connection.Client.Now())
		if err != nil || status.Failure != "" {
			return nil, fmt.Errorf("the standby does not follow: %s %w", status.Failure, err)
		} else if status.Role == "standby" && status.LagSeconds != nil && *status.LagSeconds < 1.5 {
			return state, nil
		}
	}
}

// countDelays returns the cumulative buckets of the standby's delay.
func (b *benchmark) countDelays() map[float64]float64 {
	counts := map[float64]float64{}
	for _, store := range b.west.Stores {
		text, _ := store.Fetch(b.ctx, "/metrics")
		for _, match := range bucketPattern.FindAllStringSubmatch(string(text), -1) {
			bound, _ := strconv.ParseFloat(match[1], 64)
			count, _ := strconv.ParseFloat(match[2], 64)
			counts[bound] += count
		}
	}
	return counts
}

func (b *benchmark) measureFollowing() error {
	if err := b.printLoad("no standby"); err != nil {
		return err
	}
	start := time.Now()
	if err := b.runCommand(b.west, "start", "--from", b.east.addresses); err != nil {
		return err
	} else if _, err := b.waitUntilFollowing(b.west); err != nil {
		return err
	}
	fmt.Printf("copy: %.1f s\n", time.Since(start).Seconds())
	before := b.countDelays()
	if err := b.printLoad("following"); err != nil {
		return err
	}
	after := b.countDelays()
	bounds := slices.Sorted(maps.Keys(after))
	total := after[bounds[len(bounds)-1]] - before[bounds[len(bounds)-1]]
	findBound := func(share float64) float64 {
		return 1000 * bounds[slices.IndexFunc(bounds, func(bound float64) bool { return after[bound]-before[bound] >= share*total })]
	}
	fmt.Printf("lag: p50 <= %.0f ms, p99 <= %.0f ms, max <= %.0f ms\n", findBound(0.5), findBound(0.99), findBound(1))
	return nil
}

// raiseBuffers lets a connection between the clusters have 32 MiB in flight.
func (b *benchmark) raiseBuffers() error {
	fmt.Println("with TCP buffers of up to 32 MiB:")
	for _, host := range b.network {
		const script = "for name in tcp_wmem tcp_rmem; do echo 4096 131072 33554432 > /proc/sys/net/ipv4/$name; done"
		arguments := slices.Concat(host.Launcher, []string{"sh", "-ec", script})
		if output, err := exec.CommandContext(b.ctx, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
	}
	return nil
}

// measureOutage restores the link once the next load has begun.
func (b *benchmark) measureOutage() error {
	if err := b.network.SetRegionsPartitioned(b.east.hosts, b.west.hosts, true); err != nil {
		return err
	} else if err := b.printLoad("cut off"); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- b.printLoad("catching up") }()
	if err := b.waitForLoad(); err != nil {
		return err
	}
	before, err := b.west.connection.FetchState(b.ctx)
	if err = errors.Join(err, b.network.SetRegionsPartitioned(b.east.hosts, b.west.hosts, false)); err != nil {
		return err
	}
	healTime := time.Now()
	for stale := before.Version; before.GetVersion() == stale && time.Since(healTime) < time.Minute; time.Sleep(10 * time.Millisecond) {
		if before, err = b.west.connection.FetchState(b.ctx); err != nil {
			return err
		}
	}
	start := time.Now()
	after, err := b.waitUntilFollowing(b.west)
	if err == nil {
		count, seconds := float64(after.Version-before.Version), time.Since(start).Seconds()
		fmt.Printf("catch-up: after %.1f s, %.0f versions in %.1f s, %.0f/s\n", start.Sub(healTime).Seconds(), count, seconds, count/seconds)
	}
	return errors.Join(err, <-result)
}

// waitForLoad returns at the end of the warm-up of the next runLoad.
func (b *benchmark) waitForLoad() error {
	const warmup, minVersionCount = 3 * time.Second, 1000
	first, err := b.east.connection.FetchState(b.ctx)
	for state := first; err == nil && state.Version < first.Version+minVersionCount; time.Sleep(50 * time.Millisecond) {
		state, err = b.east.connection.FetchState(b.ctx)
	}
	time.Sleep(warmup)
	return err
}

// measureStall returns the longest time between two commits of db, from just before action until one after it.
func (b *benchmark) measureStall(db *seqkv.DB, action func() error) (longest time.Duration, err error) {
	result := make(chan error, 1)
	go func() { result <- action() }()
	for last := time.Now(); time.Since(last) < time.Minute; {
		isDone := len(result) > 0
		if _, err = db.RunTransaction(b.ctx, func(tx *seqkv.Txn) error { tx.Put([]byte("probe"), nil); return nil }); err == nil {
			if longest, last = max(longest, time.Since(last)), time.Now(); isDone {
				break
			}
		}
	}
	return longest, errors.Join(err, <-result)
}

// measureRoleChanges switches under load. The nodes of the load have only the first primary, so it ends there.
func (b *benchmark) measureRoleChanges() error {
	db, err := seqkv.Open(node.WithStandbyOptions(b.ctx, node.StandbyOptions{StoreAddresses: b.west.StoreAddresses}),
		seqkv.Config{StoreAddresses: b.east.StoreAddresses, ExcludeFromLease: true})
	if err != nil {
		return err
	}
	defer db.Close()
	loadContext, stopLoad := context.WithCancel(b.ctx)
	stopped := make(chan struct{})
	go func() { _, _ = b.runLoad(loadContext); close(stopped) }()
	defer func() { stopLoad(); <-stopped }()
	if err := b.waitForLoad(); err != nil {
		return err
	}
	stall, err := b.measureStall(db, func() error { return b.runCommand(b.west, "switch") })
	if err != nil {
		return err
	}
	fmt.Printf("switch: commits stall for %.2f s\n", stall.Seconds())
	stopLoad()
	if _, err := b.waitUntilFollowing(b.east); err != nil {
		return err
	}
	stall, err = b.measureStall(db, func() error {
		for _, store := range b.west.Stores {
			store.Kill()
		}
		return b.runCommand(b.east, "promote", "--accept-lost-commits")
	})
	fmt.Printf("promotion: commits stall for %.2f s\n", stall.Seconds())
	return err
}
