package machine

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/script"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
)

var (
	scripts = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "seqkv_sequencer_scripts_total",
		Help: "Executions of scripts, by result. An interrupted one waits for the share of costly scripts, or is aborted.",
	}, []string{"result"})
	scriptsByStatus = [...]prometheus.Counter{
		script.StatusReturned:    scripts.WithLabelValues("returned"),
		script.StatusRejected:    scripts.WithLabelValues("rejected"),
		script.StatusFailed:      scripts.WithLabelValues("failed"),
		script.StatusInterrupted: scripts.WithLabelValues("interrupted"),
	}
	scriptSteps = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "seqkv_sequencer_script_steps_total", Help: "Work of scripts, in steps of about 10 ns.",
	})
)

func countScripts(counts *resolver.ScriptCounts) {
	if *counts == (resolver.ScriptCounts{}) {
		return
	}
	for status, count := range counts.ByStatus {
		scriptsByStatus[status].Add(float64(count))
	}
	scriptSteps.Add(float64(counts.StepCount))
}
