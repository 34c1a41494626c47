package bench

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

// Observation is the result of Observe: one Machine per step, and the time at which its measurement began.
type Observation struct {
	Format   int            `json:"format"`
	Starts   []loadgen.Time `json:"starts"`
	Machines []*Machine     `json:"machines"`
}

// WriteFile saves o for Recording.AddObservations.
func (o *Observation) WriteFile(path string) error { return writeJSON(path, o) }

// AddObservations adds the machines in the files of Observation.WriteFile to the steps of r.
func (r *Recording) AddObservations(paths []string) error {
	var expectedStarts []loadgen.Time
	for _, step := range r.Steps {
		expectedStarts = append(expectedStarts, step.Measurement.Start)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var observation Observation
		if err := json.Unmarshal(content, &observation); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if observation.Format != recordingFormat || !slices.Equal(observation.Starts, expectedStarts) ||
			len(observation.Machines) != len(r.Steps) || slices.Contains(observation.Machines, nil) {
			return fmt.Errorf("%s: it has format %d and steps from %v, expected format %d from 'seqkv bench observe' "+
				"and steps from %v", path, observation.Format, observation.Starts, recordingFormat, expectedStarts)
		}
		for index, step := range r.Steps {
			step.Machines = append(step.Machines, observation.Machines[index])
		}
	}
	return nil
}
