package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	layoutFileName   = "layout.json"
	manifestFileName = "cluster.json"
	// mainListener names the listener of --listen.
	mainListener = "listen"
)

// layout is what a directory keeps between runs.
type layout struct {
	Backend    string `json:"backend"`
	StoreCount int    `json:"store_count"`
	BasePort   int    `json:"base_port,omitempty"`
	// Ports maps "process name/listener" to a port number.
	Ports map[string]int `json:"ports"`
	// Initialized records that "seqkv init" succeeded. It never runs again, so that stores that
	// lost their data do not form a new cluster.
	Initialized bool `json:"initialized"`

	// nextPort is the lowest number that assignPort may return, and usedPorts has those that it skips.
	nextPort  int
	usedPorts map[int]bool
}

// assignPort returns the saved port of key, or else the next unused one from the base port. Without
// a base port it returns zero, which selects a free one.
func (l *layout) assignPort(key string) int {
	if l.Ports[key] == 0 && l.BasePort != 0 {
		for l.usedPorts[l.nextPort] {
			l.nextPort++
		}
		l.Ports[key] = l.nextPort
		l.nextPort++
	}
	return l.Ports[key]
}

// setBasePort prepares assignPort. A new basePort discards the saved ports, except the addresses of
// stores, which are permanent.
func (l *layout) setBasePort(basePort int, excludedPorts []int) {
	if basePort != 0 && basePort != l.BasePort {
		l.BasePort = basePort
		maps.DeleteFunc(l.Ports, func(key string, _ int) bool {
			return !strings.HasPrefix(key, string(RoleStore)) || !strings.HasSuffix(key, mainListener)
		})
	}
	l.nextPort, l.usedPorts = l.BasePort, map[int]bool{}
	for _, number := range slices.AppendSeq(slices.Clone(excludedPorts), maps.Values(l.Ports)) {
		l.usedPorts[number] = true
	}
}

// Exists reports whether directory has the layout of an earlier cluster.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, layoutFileName))
	return err == nil
}

// loadLayout returns the layout saved in options.Directory, or a new one.
func loadLayout(options *Options) (*layout, error) {
	result := &layout{
		Backend:    options.Backend,
		StoreCount: cmp.Or(options.StoreCount, DefaultStoreCount),
		Ports:      map[string]int{},
	}
	path := filepath.Join(options.Directory, layoutFileName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, result)
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("read %s: %w", path, err)
	case result.Backend != options.Backend:
		return nil, fmt.Errorf("directory %s has a cluster with backend %s, not %s", options.Directory,
			result.Backend, options.Backend)
	case options.StoreCount != 0 && options.StoreCount != result.StoreCount:
		return nil, fmt.Errorf("directory %s has a cluster of %d stores, not %d", options.Directory, result.StoreCount,
			options.StoreCount)
	}
	result.setBasePort(options.BasePort, options.ExcludedPorts)
	return result, nil
}

// writeJSON replaces the file at path atomically and durably.
func writeJSON(path string, value any) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	if err := errors.Join(encoder.Encode(value), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
