// Command simulate runs one seed of package simulation. It works only as package overlay builds it.
// It writes the log to standard error and the result, as JSON, to standard output.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/simulation"
	"github.com/seqkv/seqkv/internal/simulation/process"
)

const (
	stepTimeout   = 20 * time.Second
	maxStackBytes = 64 << 20
)

func exitOnError(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "simulate:", err)
		os.Exit(1)
	}
}

// watchProgress runs in real time. It reports a goroutine that never blocks, which stops simulated time.
func watchProgress() {
	for stepCount := uint64(0); ; {
		time.Sleep(stepTimeout)
		previous := stepCount
		stepCount = process.GetStepCount()
		if stepCount == previous {
			stacks := make([]byte, maxStackBytes)
			for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
				if strings.Contains(stack, "[runnable") {
					fmt.Fprintln(os.Stderr, stack)
				}
			}
			exitOnError(fmt.Errorf("one goroutine has run for %s without blocking", stepTimeout))
		}
	}
}

func main() {
	config := simulation.Config{Log: os.Stderr}
	flag.Uint64Var(&config.Seed, "seed", 1, "seed of the run")
	flag.StringVar(&config.Layout, "layout", "", "layout; by default the seed selects it")
	faults := flag.String("faults", "", "comma-separated faults; the default is all")
	logsEvents := flag.Bool("events", false, "log every event, and the goroutines at the end")
	profilePath := flag.String("cpuprofile", "", "file that receives a CPU profile")
	flag.Parse()
	config.Faults = strings.FieldsFunc(*faults, func(separator rune) bool { return separator == ',' })
	if *logsEvents {
		config.Events = os.Stderr
	}
	if *profilePath != "" {
		profile, err := os.Create(*profilePath)
		exitOnError(err)
		exitOnError(pprof.StartCPUProfile(profile))
	}
	go watchProgress()
	exitOnError(simulation.Run(config, func(result simulation.Result) {
		pprof.StopCPUProfile()
		if *logsEvents {
			exitOnError(pprof.Lookup("goroutine").WriteTo(os.Stderr, 1))
		}
		exitOnError(json.NewEncoder(os.Stdout).Encode(result))
		os.Exit(0)
	}))
}
