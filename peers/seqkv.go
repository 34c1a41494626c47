package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/seqkv/seqkv/internal/bench"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

// findSeqkvBinary returns --seqkv, or builds this checkout into directory.
func findSeqkvBinary(ctx context.Context, directory string, options *options) (string, error) {
	if options.seqkvBinary != "" {
		return options.seqkvBinary, nil
	}
	binary := filepath.Join(directory, "seqkv")
	output, err := exec.CommandContext(ctx, "go", "build", "-C", "..", "-o", binary, "./cmd/seqkv").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build seqkv from the parent directory (or set --seqkv): %w: %s", err, output)
	}
	return binary, nil
}

// measureSeqkv runs "seqkv bench" with default settings.
func measureSeqkv(ctx context.Context, directory string, options *options) ([]loadgen.Result, error) {
	binary, err := findSeqkvBinary(ctx, directory, options)
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, binary, "bench", "--workload=trade", "--json",
		"--dir="+filepath.Join(directory, "cluster"),
		fmt.Sprint("--nodes=", options.processCount), fmt.Sprint("--players=", options.playerCount),
		fmt.Sprint("--warmup=", options.warmup), fmt.Sprint("--duration=", options.duration))
	if len(options.rates) == 0 {
		command.Args = append(command.Args, "--search", fmt.Sprint("--rate=", options.initialRate))
	}
	for _, rate := range options.rates {
		command.Args = append(command.Args, fmt.Sprint("--rate=", rate))
	}
	command.Stderr = os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	output, err := command.Output()
	if err != nil {
		return nil, err
	}
	var report bench.Report
	if err := json.Unmarshal(output, &report); err != nil {
		return nil, err
	}
	var results []loadgen.Result
	for _, step := range report.GetSteps() {
		results = append(results, step.Result)
	}
	return results, nil
}
