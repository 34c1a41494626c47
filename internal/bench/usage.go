package bench

import (
	"cmp"
	"context"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

// sampleInterval is the time between samples of memory and directory sizes.
const sampleInterval = 10 * time.Second

// Roles in a Usage. Each store also appears under its name.
const (
	roleClients     = "clients"
	roleNodes       = "nodes"
	roleSequencer   = "sequencer"
	roleStandby     = "standby"
	roleRelays      = "relays"
	roleStores      = "stores"
	roleCoordinator = "coordinator"
	roleMachine     = "machine"
)

// Usage is what the steady part of a step cost on this machine. Most figures come from /proc, and
// are absent on other systems.
type Usage struct {
	CoreCount int `json:"cores"`
	// BusyPercent and StealPercent are shares of all cores.
	BusyPercent  float64 `json:"busy_percent"`
	StealPercent float64 `json:"steal_percent"`
	// CPUMicroseconds is per transaction, by role.
	CPUMicroseconds map[string]float64 `json:"cpu_us_per_transaction"`
	// PerTransaction has the machine's context switches, packets and disk traffic.
	PerTransaction map[string]float64 `json:"per_transaction"`
	// PeakResidentMegabytes is that of the largest process of each role, since the process started.
	PeakResidentMegabytes map[string]float64 `json:"peak_rss_mb"`
	// PrivateMegabytes is the anonymous part of the resident memory at the end. The rest is mostly
	// pages of the binary, which all processes share.
	PrivateMegabytes map[string]float64 `json:"private_rss_mb"`
	Samples          []Sample           `json:"samples"`
	// PerLogin is set if players log in, and the benchmark has started bundled stores.
	PerLogin *LoginCost `json:"per_login,omitempty"`
	// StoreCounters is the growth of the metrics of the stores and relays.
	StoreCounters map[string]float64 `json:"store_counters,omitempty"`
}

// Sample shows whether memory and disk use level off.
type Sample struct {
	Second int `json:"second"`
	// ResidentMegabytes is that of the largest process of each role.
	ResidentMegabytes map[string]float64 `json:"rss_mb"`
	// DirectoryMegabytes is by entry of a store's data directory, summed over the stores.
	DirectoryMegabytes map[string]float64 `json:"directory_mb"`
	// CompactionDebtMegabytes is the highest of any store.
	CompactionDebtMegabytes float64 `json:"compaction_debt_mb"`
}

// measureUsage observes the processes from start until end, and writes their profiles.
func (r *runner) measureUsage(ctx context.Context, rate float64, start, end loadgen.Time) (*Usage, error) {
	if err := loadgen.SleepUntil(ctx, start); err != nil {
		return nil, err
	}
	usage := &Usage{CoreCount: runtime.NumCPU(), StoreCounters: map[string]float64{}}
	roles := r.getRoles(ctx)
	loginCount := r.countLogins(start, end)
	finishProfiles := r.startProfiles(ctx, rate, roles, end, loginCount > 0)
	before := takeSnapshot(roles)
	storeErr := addStoreCounters(ctx, usage.StoreCounters, slices.Concat(r.getStores(), r.relays), -1)
	for moment := start.Add(sampleInterval); moment < end; moment = moment.Add(sampleInterval) {
		if err := loadgen.SleepUntil(ctx, moment); err != nil {
			return nil, err
		}
		usage.Samples = append(usage.Samples, r.takeSample(ctx, moment.Sub(start), roles))
	}
	if err := loadgen.SleepUntil(ctx, end); err != nil {
		return nil, err
	}
	after := takeSnapshot(roles)
	if cmp.Or(storeErr, addStoreCounters(ctx, usage.StoreCounters, slices.Concat(r.getStores(), r.relays), 1)) != nil {
		usage.StoreCounters = nil
	}
	usage.Samples = append(usage.Samples, r.takeSample(ctx, end.Sub(start), roles))
	roles = r.getRoles(ctx)
	usage.PeakResidentMegabytes = r.getResidentMegabytes(roles, func(status *procfs.ProcStatus) uint64 {
		return status.VmHWM
	})
	usage.PrivateMegabytes = r.getResidentMegabytes(roles, func(status *procfs.ProcStatus) uint64 {
		return status.RssAnon
	})

	var finishedCount int64
	r.workerPool.Collect()
	r.workerPool.Update(func(measurement *loadgen.Measurement) {
		for moment := start; moment < end; moment = moment.Add(loadgen.IntervalLength) {
			finishedCount += measurement.GetInterval(moment).FinishedCount
		}
	})
	// The snapshots are slightly apart from start and end, so the count is scaled to their distance.
	usage.setDifference(&before, &after,
		float64(finishedCount)*after.time.Sub(before.time).Seconds()/end.Sub(start).Seconds())
	if len(r.options.NodeRestartTimes) > 0 {
		// The CPU time of the processes that have exited is unknown.
		maps.DeleteFunc(usage.CPUMicroseconds, func(role string, _ float64) bool {
			return role == roleNodes || role == roleSequencer || role == roleStandby
		})
	}
	storeProfiles, err := finishProfiles()
	if err == nil && loginCount > 0 {
		usage.PerLogin, err = r.getLoginCost(ctx, loginCount, storeProfiles, usage.StoreCounters)
	}
	return usage, err
}

// process is a local process with its role.
type process struct {
	name, role string
	pid        int
}

// getRoles returns the local processes. Without a status, all workers count as ordinary nodes.
func (r *runner) getRoles(ctx context.Context) []process {
	statusContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status, _ := r.getStatus(statusContext)
	processes := []process{{name: roleCoordinator, role: roleCoordinator, pid: os.Getpid()}}
	for _, worker := range r.workerPool.Workers {
		role := getNodeRole(status, worker.Name)
		if r.options.Connection.isRemote() {
			role = roleClients
		}
		processes = append(processes, process{name: worker.Name, role: role, pid: worker.GetChild().GetPID()})
	}
	for _, node := range r.getAPINodes() {
		processes = append(processes,
			process{name: node.Name, role: getNodeRole(status, node.Name), pid: node.GetPID()})
	}
	for _, relay := range r.relays {
		processes = append(processes, process{name: relay.Name, role: roleRelays, pid: relay.GetPID()})
	}
	for _, store := range r.getStores() {
		processes = append(processes, process{name: store.Name, role: roleStores, pid: store.GetPID()})
	}
	return processes
}

func getNodeRole(status *seqkv.ClusterStatus, name string) string {
	switch name {
	case status.GetSequencer():
		return roleSequencer
	case status.GetStandby():
		return roleStandby
	default:
		return roleNodes
	}
}

// snapshot has cumulative counts.
type snapshot struct {
	time       loadgen.Time
	cpuSeconds map[string]float64
	counts     map[string]float64
	machine    procfs.CPUStat
}

var diskCountNames = map[string]string{"pgpgin": "disk_bytes_read", "pgpgout": "disk_bytes_written"}

func takeSnapshot(processes []process) snapshot {
	result := snapshot{time: loadgen.Now(), cpuSeconds: map[string]float64{}, counts: map[string]float64{}}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return result
	}
	if stat, err := proc.Stat(); err == nil {
		cpu := stat.CPUTotal
		result.machine, result.counts["context_switches"] = cpu, float64(stat.ContextSwitches)
		result.cpuSeconds[roleMachine] = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	}
	if devices, err := proc.NetDev(); err == nil {
		total := devices.Total()
		result.counts["packets_sent"], result.counts["bytes_sent"] = float64(total.TxPackets), float64(total.TxBytes)
	}
	// A process's own I/O counts charge a whole large folio for each small write, so these are the
	// machine's.
	vmstat, _ := os.ReadFile("/proc/vmstat")
	for line := range strings.Lines(string(vmstat)) {
		field, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if name := diskCountNames[field]; name != "" {
			kibibytes, _ := strconv.ParseFloat(value, 64)
			result.counts[name] = kibibytes * 1024
		}
	}
	for _, process := range processes {
		handle, err := proc.Proc(process.pid)
		if err != nil {
			continue
		}
		stat, _ := handle.Stat()
		result.cpuSeconds[process.role] += stat.CPUTime()
		if process.role == roleStores {
			result.cpuSeconds[process.name] = stat.CPUTime()
		}
	}
	return result
}

func (u *Usage) setDifference(before, after *snapshot, transactionCount float64) {
	divide := func(before, after map[string]float64, scale float64) map[string]float64 {
		result := map[string]float64{}
		for name, value := range after {
			result[name] = roundToTenths((value - before[name]) * scale / max(transactionCount, 1))
		}
		return result
	}
	u.CPUMicroseconds, u.PerTransaction =
		divide(before.cpuSeconds, after.cpuSeconds, 1e6), divide(before.counts, after.counts, 1)
	coreSeconds := after.time.Sub(before.time).Seconds() * float64(u.CoreCount)
	u.BusyPercent = roundToTenths(100 * (after.cpuSeconds[roleMachine] - before.cpuSeconds[roleMachine]) / coreSeconds)
	u.StealPercent = roundToTenths(100 * (after.machine.Steal - before.machine.Steal) / coreSeconds)
}

func roundToTenths(value float64) float64 { return math.Round(value*10) / 10 }

// getResidentMegabytes returns the largest value of field per role. It leaves out ordinary nodes
// that were sequencing earlier.
func (r *runner) getResidentMegabytes(processes []process, field func(*procfs.ProcStatus) uint64) map[string]float64 {
	result := map[string]float64{}
	for _, process := range processes {
		handle, err := procfs.NewProc(process.pid)
		_, isSequencer := r.sequencers.Load(process.name)
		if err != nil || process.role == roleNodes && isSequencer {
			continue
		}
		status, _ := handle.NewStatus()
		result[process.role] = max(result[process.role], roundToTenths(float64(field(&status))/1e6))
	}
	return result
}

func (r *runner) takeSample(ctx context.Context, elapsed time.Duration, processes []process) Sample {
	sample := Sample{
		Second: int(elapsed.Seconds()),
		ResidentMegabytes: r.getResidentMegabytes(processes, func(status *procfs.ProcStatus) uint64 {
			return status.VmRSS
		}),
		DirectoryMegabytes: map[string]float64{},
	}
	for _, store := range r.getStores() {
		if store.DataDirectory == "" {
			continue
		}
		if families, err := fetchMetrics(ctx, store); err == nil {
			for _, metric := range families[compactionDebtMetric].GetMetric() {
				debt := roundToTenths(metric.GetGauge().GetValue() / 1e6)
				sample.CompactionDebtMegabytes = max(sample.CompactionDebtMegabytes, debt)
			}
		}
		// The store deletes files meanwhile, so errors are expected.
		_ = fs.WalkDir(os.DirFS(store.DataDirectory), ".", func(path string, entry fs.DirEntry, err error) error {
			name, _, isNested := strings.Cut(filepath.ToSlash(path), "/")
			if err != nil || entry.IsDir() || !isNested {
				return nil
			}
			if info, err := entry.Info(); err == nil {
				sample.DirectoryMegabytes[name] += float64(info.Size()) / 1e6
			}
			return nil
		})
	}
	for name, size := range sample.DirectoryMegabytes {
		sample.DirectoryMegabytes[name] = roundToTenths(size)
	}
	return sample
}
