// Package faultfs gives a store process a disk and a wall clock that a test in another process
// controls. The two share a control directory.
package faultfs

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// DirectoryVariable is the environment variable with the path of the control directory.
const DirectoryVariable = "FAULTFS_DIRECTORY"

const (
	settingsFileName = "settings.json"
	// PollInterval is how often a process rereads its Settings.
	PollInterval = 10 * time.Millisecond
)

// Settings are the faults in force. The zero value has none.
type Settings struct {
	// SyncDelay is added to every fsync.
	SyncDelay time.Duration
	// FailSync makes every fsync return EIO.
	FailSync bool
	// IsFull makes every call that needs more space return ENOSPC.
	IsFull bool
	// CapacityBytes, unless zero, is the size of a disk that holds only CountedDirectory.
	CapacityBytes    uint64
	CountedDirectory string
	// ClockOffset is added to the wall clock.
	ClockOffset time.Duration
	// BootCount is added to the ID of the boot clock, so a new value simulates a reboot.
	BootCount uint64
}

// WriteSettings atomically replaces the settings in a control directory.
func WriteSettings(directory string, settings Settings) error {
	encoded, err := json.Marshal(settings)
	if err != nil {
		return err
	}
	path := filepath.Join(directory, settingsFileName)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", encoded, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

func readSettings(directory string) (*Settings, error) {
	settings := &Settings{}
	encoded, err := os.ReadFile(filepath.Join(directory, settingsFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return settings, nil
	}
	if err != nil {
		return nil, err
	}
	return settings, json.Unmarshal(encoded, settings)
}
