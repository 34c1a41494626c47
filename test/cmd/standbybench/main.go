// Command standbybench measures a pair of clusters whose stores have a long round trip: the primary's latency with the
// standby absent, following, cut off and catching up, the lag, a switch and a promotion. It needs what package vnet needs.
// journal/standby.md has results.
package main

import (
	"bytes"
	"cmp"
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
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/internal/wire"
)

var (
	binary           = flag.String("binary", "seqkv", "path of seqkv")
	benchFlags       = flag.String("bench-flags", "--rate 2000 --nodes 2 --players 10000", "flags of 'seqkv bench'")
	duration         = flag.Duration("duration", 10*time.Second, "measured time of each case")
	outageDuration   = flag.Duration("outage", 0, "measured time without a link in the case 'outage' (default: -duration)")
	roundTrip        = flag.Duration("round-trip", 80*time.Millisecond, "round trip between the clusters")
	primaryDirectory = flag.String("primary-dir", "", "parent of the primary's directory (default: the temporary one)")
	standbyDirectory = flag.String("standby-dir", "", "parent of the standby's directory, best on another disk")
	memoryBytes      = flag.Int64("store-memory", 1<<30, "memory budget of each store, in bytes")
	cpuLists         = flag.String("cpus", "", "CPU lists of the nodes, the primary, the standby and the network, as in 0-9/10-21/22-30/31")
	storeCount       = flag.Int("stores", 3, "stores of each cluster, 1 or at least 3")
	isIdleCatchUp    = flag.Bool("idle-catch-up", false, "restore the link only after the load has ended")
	primaryFlags     = flag.String("primary-flags", "", "flags of the stores of the primary")
	standbyFlags     = flag.String("standby-flags", "", "flags of the stores of the standby")
	caseNames        = flag.String("cases", "absent,copy,following,outage,switch", "cases to run, in order; also outcomes, players, archiver, compare and remove")
	profileDirectory = flag.String("profile-dir", "", "write a CPU profile of each store in each case to this directory")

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
	archiver   *exec.Cmd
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
	// The delay of the network runs in this process.
	if launcher := getLauncher(3); launcher != nil {
		if err := exec.CommandContext(ctx, launcher[0], "-apc", launcher[2], strconv.Itoa(os.Getpid())).Run(); err != nil {
			return err
		}
	}
	b := &benchmark{ctx: ctx, east: &region{}, west: &region{}}
	for number := 1; number <= *storeCount; number++ {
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
			StoreFlags: append(strings.Fields(*[]*string{primaryFlags, standbyFlags}[index]), "--pprof"), StoreCount: *storeCount, Replicas: min(*storeCount, 3),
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
	defer b.stopArchiver()
	cases := map[string]func() error{
		"absent": func() error { return b.printLoad("no standby", *duration) }, "copy": b.measureCopy, "following": b.measureFollowing,
		"outage": b.measureOutage, "switch": b.measureRoleChanges, "remove": b.removeStandby,
		"players": b.loadPlayers, "outcomes": b.loadOutcomes, "archiver": b.startArchiver, "compare": b.compareRows,
	}
	for name := range strings.SplitSeq(*caseNames, ",") {
		if cases[name] == nil {
			return fmt.Errorf("case is %q, expected one of %q", name, slices.Sorted(maps.Keys(cases)))
		} else if err := cases[name](); err != nil {
			return err
		}
	}
	return nil
}

// runLoad runs 'seqkv bench' beside the first primary.
func (b *benchmark) runLoad(ctx context.Context, loadDuration time.Duration) (figures string, err error) {
	arguments := slices.Concat(getLauncher(0), []string{
		*binary, "bench", "--json", "--skip-scan", "--exclude-from-lease", "--node-cores", "0", "--stores", b.east.addresses,
		"--duration", loadDuration.String(),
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

func (b *benchmark) printLoad(name string, loadDuration time.Duration) error {
	usage := make(chan string, 1)
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	go func() {
		_ = b.waitForLoad(ctx)
		defer time.AfterFunc(loadDuration, cancel).Stop()
		usage <- b.measureUsage(ctx, name)
	}()
	figures, err := b.runLoad(b.ctx, loadDuration)
	if err == nil {
		fmt.Printf("%s:%s %s\n", name, figures, <-usage)
	}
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

func (b *benchmark) measureCopy() error {
	start := time.Now()
	if err := b.runCommand(b.west, "start", "--from", b.east.addresses); err != nil {
		return err
	}
	for _, phase := range []string{"rows", "outcomes"} {
		ctx, cancel := context.WithCancel(b.ctx)
		usage := make(chan string, 1)
		go func() { usage <- b.measureUsage(ctx, "copy of "+phase) }()
		err := b.waitForCopyPhase(phase)
		cancel()
		if err != nil {
			return err
		}
		fmt.Printf("copy of %s: %.1f s %s\n", phase, time.Since(start).Seconds(), <-usage)
		start = time.Now()
	}
	return nil
}

func (b *benchmark) waitForCopyPhase(phase string) error {
	for ; ; time.Sleep(50 * time.Millisecond) {
		state, err := b.west.connection.FetchState(b.ctx)
		if progress := state.GetReplication().GetCopy(); err != nil || progress == nil || (progress.HasAllRows && phase == "rows") {
			return err
		}
	}
}

// removeStandby lets the case "absent" follow the others.
func (b *benchmark) removeStandby() error {
	for _, store := range b.west.Stores {
		store.Kill()
	}
	return b.runCommand(b.east, "remove")
}

// measureFollowing reports the lag separately for the warm-up, in which the connections must open their windows.
func (b *benchmark) measureFollowing() error {
	result, idle := make(chan error, 1), b.countDelays()
	go func() { result <- b.printLoad("following", *duration) }()
	err := b.waitForLoad(b.ctx)
	warm := b.countDelays()
	err = errors.Join(err, <-result)
	fmt.Printf("lag: %s; in the warm-up %s\n", formatDelays(warm, b.countDelays()), formatDelays(idle, warm))
	return err
}

func formatDelays(before, after map[float64]float64) string {
	bounds := slices.Sorted(maps.Keys(after))
	total := after[bounds[len(bounds)-1]] - before[bounds[len(bounds)-1]]
	findBound := func(share float64) float64 {
		return 1000 * bounds[slices.IndexFunc(bounds, func(bound float64) bool { return after[bound]-before[bound] >= share*total })]
	}
	return fmt.Sprintf("p50 <= %.0f ms, p99 <= %.0f ms, max <= %.0f ms of %.0f batches", findBound(0.5), findBound(0.99), findBound(1), total)
}

// measureOutage restores the link once the next load has begun.
func (b *benchmark) measureOutage() error {
	if err := b.network.SetRegionsPartitioned(b.east.hosts, b.west.hosts, true); err != nil {
		return err
	} else if err := b.printLoad("cut off", cmp.Or(*outageDuration, *duration)); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- b.printLoad("catching up", *duration) }()
	if err := b.waitForLoad(b.ctx); err != nil {
		return err
	} else if *isIdleCatchUp {
		result <- <-result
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
	var rates []string
	after := before
	for isBehind := true; isBehind && err == nil; {
		previous, previousTime := after, time.Now()
		time.Sleep(500 * time.Millisecond)
		after, err = b.west.connection.FetchState(b.ctx)
		rates = append(rates, fmt.Sprintf("%.0f", float64(after.GetVersion()-previous.Version)/time.Since(previousTime).Seconds()/1000))
		status := standby.NewStatus(after, b.west.connection.Client.Now())
		isBehind = status.LagSeconds == nil || *status.LagSeconds >= 1.5
	}
	if err == nil {
		count, seconds := float64(after.Version-before.Version), time.Since(start).Seconds()
		fmt.Printf("catch-up: after %.1f s, %.0f versions in %.1f s, %.0f/s; thousands per second: %s\n", start.Sub(healTime).Seconds(),
			count, seconds, count/seconds, strings.Join(rates, " "))
	}
	return errors.Join(err, <-result)
}

// waitForLoad returns at the end of the warm-up of the next runLoad. Its load of the players takes fewer versions.
func (b *benchmark) waitForLoad(ctx context.Context) error {
	const warmup, minVersionCount = 3 * time.Second, 5000
	first, err := b.east.connection.FetchState(ctx)
	for state := first; err == nil && state.Version < first.Version+minVersionCount; time.Sleep(50 * time.Millisecond) {
		state, err = b.east.connection.FetchState(ctx)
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
	db, err := seqkv.Open(b.ctx,
		seqkv.Config{StoreAddresses: b.east.StoreAddresses, StandbyStoreAddresses: b.west.StoreAddresses, ExcludeFromLease: true})
	if err != nil {
		return err
	}
	defer db.Close()
	loadContext, stopLoad := context.WithCancel(b.ctx)
	stopped := make(chan struct{})
	go func() { _, _ = b.runLoad(loadContext, *duration); close(stopped) }()
	defer func() { stopLoad(); <-stopped }()
	if err := b.waitForLoad(b.ctx); err != nil {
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
