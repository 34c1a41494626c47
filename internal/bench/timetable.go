package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
)

// transactionPhase is the whole transaction, from its intended start to its last verdict.
const transactionPhase = "transaction"

var machineRoles = []string{machineHost, machineRelay, machineLog, machineStore}

// loadColumns has the heading of each key of Machine.Load, in the order of the table.
var loadColumns = [][2]string{
	{loadComputing, "computing %"}, {loadSending, "kernel %"}, {loadDisk, "disk %"}, {loadWithheld, "withheld %"},
	{loadWaiting, "waiting %"}, {loadPacketsReceived, "packets in/s"}, {loadMegabytesSent, "MB out/s"},
}

// formatSpread returns the values of the median machine, of the one at 90% and of the last one, and the name of that.
// getValue reports whether a machine has a value.
func formatSpread(machines []*Machine, getValue func(*Machine) (float64, bool)) (text, lastName string) {
	type sample struct {
		name  string
		value float64
	}
	var samples []sample
	for _, machine := range machines {
		if value, exists := getValue(machine); exists {
			samples = append(samples, sample{machine.Name, value})
		}
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.value, b.value) })
	format := func(quantile float64) string {
		value := samples[int(math.Ceil(quantile*float64(len(samples))))-1].value
		if value >= 100 {
			return fmt.Sprintf("%.0f", value)
		}
		return fmt.Sprintf("%.1f", value)
	}
	switch len(samples) {
	case 0:
		return "-", "-"
	case 1:
		return format(1), samples[0].name
	default:
		return format(0.5) + " / " + format(0.9) + " / " + format(1), samples[len(samples)-1].name
	}
}

// writeTimeTable writes the duration of each phase and the use of each resource, by role.
func (s *StepReport) writeTimeTable(table io.Writer) {
	if len(s.Machines) == 0 {
		return
	}
	byRole := map[string][]*Machine{}
	for _, machine := range s.Machines {
		byRole[machine.Role] = append(byRole[machine.Role], machine)
	}
	fmt.Fprintln(table, "where the time goes; three values are the median machine, the one at 90% and the last:")
	fmt.Fprintln(table, "role\tphase\tper second\tmean ms\tp50 ms\tp99 ms\tlast by p99")
	for _, role := range machineRoles {
		s.writePhaseRows(table, role, byRole[role])
	}
	fmt.Fprint(table, "\nrole\tmachines")
	for _, column := range loadColumns {
		fmt.Fprint(table, "\t", column[1])
	}
	for _, role := range machineRoles {
		if len(byRole[role]) == 0 {
			continue
		}
		fmt.Fprintf(table, "\n%s\t%d", role, len(byRole[role]))
		for _, column := range loadColumns {
			text, _ := formatSpread(byRole[role], func(machine *Machine) (float64, bool) {
				value, exists := machine.Load[column[0]]
				return value, exists
			})
			fmt.Fprint(table, "\t", text)
		}
	}
	fmt.Fprint(table, "\n\n")
}

func (s *StepReport) writePhaseRows(table io.Writer, role string, machines []*Machine) {
	counts := map[string]float64{}
	for _, machine := range machines {
		for phase, distribution := range machine.Phases {
			counts[phase] += distribution.Count
		}
	}
	for _, phase := range slices.Sorted(maps.Keys(counts)) {
		formatField := func(getField func(Distribution) float64) (text, lastName string) {
			return formatSpread(machines, func(machine *Machine) (float64, bool) {
				value := getField(machine.Phases[phase])
				return value, value > 0
			})
		}
		mean, _ := formatField(func(d Distribution) float64 { return d.Mean })
		p50, _ := formatField(func(d Distribution) float64 { return d.P50 })
		p99, lastName := formatField(func(d Distribution) float64 { return d.P99 })
		fmt.Fprintf(table, "%s\t%s\t%.0f\t%s\t%s\t%s\t%s\n", role, phase, counts[phase]/s.DurationSeconds, mean, p50, p99,
			lastName)
	}
}
