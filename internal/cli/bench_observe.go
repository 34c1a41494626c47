package cli

import (
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/bench"
)

func newBenchObserveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "observe ADMIN_ADDRESS OUTPUT_FILE",
		Short: "Measure a store and its machine during a run, for 'seqkv bench merge --observations'",
		Args:  cobra.ExactArgs(2),
	}
	var options bench.ObserveOptions
	flags := command.Flags()
	startSeconds := flags.Int64("start-at", 0, "--start-at of the parts")
	flags.DurationVar(&options.Warmup, "warmup", defaultBenchWarmup, "--warmup of the parts")
	flags.DurationVar(&options.Duration, "duration", defaultBenchDuration, "--duration of the parts")
	flags.IntVar(&options.StepCount, "steps", 1, "number of values in --rate of the parts")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options.AdminAddress, options.StartTime = arguments[0], time.Unix(*startSeconds, 0)
		options.Name = strings.TrimSuffix(filepath.Base(arguments[1]), ".json")
		if time.Now().After(options.StartTime) {
			return newUsageError("--start-at is %d, expected a time after now (%d)", *startSeconds, time.Now().Unix())
		}
		if options.StepCount < 1 || options.Warmup < 0 || options.Duration < time.Second {
			return newUsageError("--steps is %d, --warmup %s and --duration %s, expected at least 1, 0s and 1s",
				options.StepCount, options.Warmup, options.Duration)
		}
		observation, err := bench.Observe(command.Context(), options)
		if err != nil {
			return err
		}
		return observation.WriteFile(arguments[1])
	}
	return command
}
