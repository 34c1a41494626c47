package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
)

// recordingFormat is the version of the JSON form of a Recording.
const recordingFormat = 1

// Settings identify a run. All its parts have the same.
type Settings struct {
	Workload           string  `json:"workload"`
	Transport          string  `json:"transport"`
	NodeCount          int     `json:"nodes"`
	RelayCount         int     `json:"relays,omitempty"`
	StoreCount         int     `json:"stores"`
	Backend            string  `json:"backend"`
	PlayerCount        int     `json:"players"`
	OnlineCount        int     `json:"online_players,omitempty"`
	LoginRate          float64 `json:"login_rate,omitempty"`
	Exponent           float64 `json:"zipf"`
	UnrelatedPercent   float64 `json:"unrelated_percent,omitempty"`
	HasIdempotencyKeys bool    `json:"idempotency_keys,omitempty"`
	Seed               uint64  `json:"seed"`
	UsesTLS            bool    `json:"tls"`
	IsSearch           bool    `json:"search"`
	IsSoak             bool    `json:"soak,omitempty"`
	Build              string  `json:"build"`
}

// Step is the raw data of one offered rate.
type Step struct {
	Measurement *loadgen.Measurement `json:"measurement"`
	Usage       *Usage               `json:"usage"`
	Flood       *FloodResult         `json:"flood,omitempty"`
	Machines    []*Machine           `json:"machines,omitempty"`
	// EpochChangeCount includes the warm-up.
	EpochChangeCount uint64 `json:"epoch_changes"`
	// Steady and Events are set if events were injected.
	Steady *PhaseResult   `json:"steady,omitempty"`
	Events []*EventResult `json:"events,omitempty"`
}

// Recording is the raw data of one part of a run.
type Recording struct {
	Format    int          `json:"format"`
	Part      Part         `json:"part"`
	Settings  Settings     `json:"settings"`
	Steps     []*Step      `json:"steps"`
	AuditData AuditData    `json:"evidence"`
	Watches   *WatchResult `json:"watches,omitempty"`
	// OneClientRate is the commit rate of one client of the hot-key workload.
	OneClientRate float64 `json:"one_client_per_second,omitempty"`

	// mergeErr is why the audit data of the parts could not be merged.
	mergeErr error
}

// WriteFile saves r for MergeFiles.
func (r *Recording) WriteFile(path string) error { return writeJSON(path, r) }

func writeJSON(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}

func decodeRecording(content []byte) (*Recording, error) {
	var recording Recording
	if err := json.Unmarshal(content, &recording); err != nil {
		return nil, err
	}
	if recording.Format != recordingFormat || len(recording.Steps) == 0 || slices.Contains(recording.Steps, nil) {
		return nil, fmt.Errorf("format is %d with %d steps, expected format %d from 'seqkv bench --output'",
			recording.Format, len(recording.Steps), recordingFormat)
	}
	for _, step := range recording.Steps {
		if err := step.Measurement.Validate(); err != nil {
			return nil, err
		}
		if slices.Contains(step.Machines, nil) {
			return nil, errors.New("machines has a null element")
		}
	}
	return &recording, nil
}

// MergeFiles combines the recordings of all parts of one run.
func MergeFiles(paths []string) (*Recording, error) {
	var merged *Recording
	seen := map[int]bool{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		recording, err := decodeRecording(content)
		switch {
		case err != nil:
		case recording.Part.Count != len(paths) || seen[recording.Part.Number]:
			err = fmt.Errorf("it is part %s, expected each of %d parts once", &recording.Part, len(paths))
		case merged == nil:
			merged = recording
		default:
			err = merged.merge(recording)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		seen[recording.Part.Number] = true
	}
	if merged == nil {
		return nil, errors.New("no files to merge")
	}
	merged.Part = Whole
	return merged, nil
}

func (r *Recording) merge(other *Recording) error {
	// The store count may change during a run, and parts may see it at different times.
	other.Settings.StoreCount = r.Settings.StoreCount
	if other.Settings != r.Settings || len(other.Steps) != len(r.Steps) {
		return fmt.Errorf("it has %d steps of %+v, expected %d of %+v", len(other.Steps), other.Settings,
			len(r.Steps), r.Settings)
	}
	for index, step := range r.Steps {
		if err := step.Measurement.Merge(other.Steps[index].Measurement); err != nil {
			return err
		}
		// Usage describes one machine, so it stays in the report of each part.
		step.Usage, step.Machines = nil, append(step.Machines, other.Steps[index].Machines...)
	}
	r.mergeErr = cmp.Or(r.mergeErr, r.AuditData.merge(&other.AuditData))
	return nil
}

func (r *Recording) check() error {
	if r.mergeErr != nil {
		return r.mergeErr
	}
	return r.AuditData.check(workload.GetDataset(r.Settings.Workload), r.Settings.PlayerCount)
}
