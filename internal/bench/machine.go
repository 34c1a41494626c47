package bench

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/timing"
)

// Roles of a Machine.
const (
	machineLog   = "log"
	machineStore = "store"
	machineRelay = "relay"
	machineHost  = "host"
)

// logSyncPhase occurs only on the replicas of the commit log.
const logSyncPhase = "log_sync:0"

// Machine is where the time of one step went on a machine, or in one server process of a shared machine.
type Machine struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Phases has a distribution per latency histogram of the machine's processes.
	Phases map[string]Distribution `json:"phases"`
	// Load has the values of loadColumns that are known.
	Load map[string]float64 `json:"load"`
}

// The keys of Machine.Load. The percentages are of all cores of the machine.
const (
	loadComputing       = "computing_percent"
	loadSending         = "sending_percent"
	loadDisk            = "disk_percent"
	loadWithheld        = "withheld_percent"
	loadWaiting         = "waiting_percent"
	loadPacketsReceived = "packets_received_per_second"
	loadMegabytesSent   = "megabytes_sent_per_second"
)

// machineSource says how a Machine is measured.
type machineSource struct {
	name, role string
	// pid selects the CPU time of one process. Zero selects the whole machine.
	pid int
	// hasOwnNetwork says that the process is in its own network namespace, or that pid is zero.
	hasOwnNetwork bool
	// adminAddress, unless it is empty, serves the histograms.
	adminAddress string
}

// machineReading has cumulative values, with the keys of Machine.Load and of addHistograms.
type machineReading struct {
	time             loadgen.Time
	load, histograms map[string]float64
}

// readLoad returns what /proc has. The CPU times are scaled so that their growth per second is a percentage.
func (s machineSource) readLoad() map[string]float64 {
	load, scale := map[string]float64{}, 100/float64(runtime.NumCPU())
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return load
	}
	process, _ := proc.Self()
	if s.pid != 0 {
		const ticksPerSecond = 100
		process, _ = proc.Proc(s.pid)
		if stat, err := process.Stat(); err == nil {
			load[loadComputing] = scale * float64(stat.UTime) / ticksPerSecond
			load[loadSending] = scale * float64(stat.STime) / ticksPerSecond
		}
	} else if stat, err := proc.Stat(); err == nil {
		cpu, scale := stat.CPUTotal, 100/float64(len(stat.CPU))
		load[loadComputing], load[loadSending] = scale*(cpu.User+cpu.Nice), scale*(cpu.System+cpu.IRQ+cpu.SoftIRQ)
		load[loadDisk], load[loadWithheld], load[loadWaiting] = scale*cpu.Iowait, scale*cpu.Steal, scale*cpu.Idle
	}
	if devices, err := process.NetDev(); err == nil && s.hasOwnNetwork {
		delete(devices, "lo")
		// A tunnel and the device below it carry the same traffic, so only the busiest one counts.
		for _, device := range devices {
			if megabytes := float64(device.TxBytes) / 1e6; megabytes > load[loadMegabytesSent] {
				load[loadMegabytesSent], load[loadPacketsReceived] = megabytes, float64(device.RxPackets)
			}
		}
	}
	return load
}

func (s machineSource) read(ctx context.Context) (machineReading, error) {
	reading := machineReading{time: loadgen.Now(), load: s.readLoad(), histograms: map[string]float64{}}
	if s.adminAddress == "" {
		return reading, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timing.RequestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.adminAddress+"/metrics", nil)
	if err != nil {
		return reading, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return reading, err
	}
	defer response.Body.Close()
	families, err := parseMetrics(response.Body)
	if err != nil {
		return reading, fmt.Errorf("metrics of %s: %w", s.adminAddress, err)
	}
	addHistograms(reading.histograms, slices.Collect(maps.Values(families)))
	return reading, nil
}

// measure returns what happens from start to end.
func (s machineSource) measure(ctx context.Context, start, end loadgen.Time) (*Machine, error) {
	var readings [2]machineReading
	for index, moment := range []loadgen.Time{start, end} {
		err := loadgen.SleepUntil(ctx, moment)
		if err == nil {
			readings[index], err = s.read(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
	before, after := readings[0], readings[1]
	machine := &Machine{Name: s.name, Role: s.role, Load: map[string]float64{}}
	for name, value := range after.load {
		machine.Load[name] = roundToTenths((value - before.load[name]) / after.time.Sub(before.time).Seconds())
	}
	for name, value := range before.histograms {
		after.histograms[name] -= value
	}
	machine.Phases = getDistributions(after.histograms)
	if _, hasLog := machine.Phases[logSyncPhase]; hasLog {
		machine.Role = machineLog
	}
	return machine, nil
}

// listMachineSources starts with this machine. A part with its relay is one machine.
func (r *runner) listMachineSources() []machineSource {
	sources := []machineSource{{
		name: fmt.Sprint("host-", r.options.Part.Number), role: machineHost, hasOwnNetwork: r.options.isExternal(),
	}}
	if r.options.Part.Count > 1 && len(r.relays) > 0 {
		sources[0].adminAddress = r.relays[0].AdminAddress
		return sources
	}
	for _, process := range slices.Concat(r.relays, r.getStores()) {
		sources = append(sources, machineSource{
			name: process.Name, role: string(process.Role), pid: process.GetPID(), hasOwnNetwork: r.network != nil,
			adminAddress: process.AdminAddress,
		})
	}
	return sources
}

// addNodePhases adds the whole transactions and the histograms of the nodes to m, and removes those from measurement.
// The histograms include warmup, so their counts are scaled to the measured time.
func (m *Machine) addNodePhases(measurement *loadgen.Measurement, warmup time.Duration) {
	duration := measurement.End.Sub(measurement.Start)
	for phase, distribution := range getDistributions(measurement.Counters) {
		distribution.Count *= duration.Seconds() / (duration + warmup).Seconds()
		m.Phases[phase] = distribution
	}
	maps.DeleteFunc(measurement.Counters, func(name string, _ float64) bool { return isHistogramKey(name) })
	latencies := &measurement.Latencies
	m.Phases[transactionPhase] = Distribution{
		Count: float64(latencies.GetSuccessCount() + latencies.FailedCount),
		P50:   loadgen.ToMilliseconds(latencies.GetQuantile(0.5)),
		P99:   loadgen.ToMilliseconds(latencies.GetQuantile(0.99)),
	}
}

// ObserveOptions describes the steps of a run, as its parts were given them.
type ObserveOptions struct {
	Name, AdminAddress string
	StartTime          time.Time
	Warmup, Duration   time.Duration
	StepCount          int
}

// Observe measures this machine and its store during each step of a run whose parts are on other machines.
func Observe(ctx context.Context, options ObserveOptions) (*Observation, error) {
	source := machineSource{name: options.Name, role: machineStore, hasOwnNetwork: true, adminAddress: options.AdminAddress}
	if _, err := source.read(ctx); err != nil {
		return nil, err
	}
	observation := &Observation{Format: recordingFormat}
	for index := range options.StepCount {
		start := getStepStart(options.StartTime, options.Warmup, options.Duration, index).Add(options.Warmup)
		machine, err := source.measure(ctx, start, start.Add(options.Duration))
		if err != nil {
			return nil, err
		}
		observation.Starts, observation.Machines = append(observation.Starts, start), append(observation.Machines, machine)
	}
	return observation, nil
}
