package datadir

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

var logNamePattern = regexp.MustCompile(`^log-[0-9]+(\.removed)?$`)

// FindLeftover returns the path of storage or a log file that is set aside, or of a log that belongs to none of
// partitions. It returns "" if there is none.
func (d *Directory) FindLeftover(partitions []uint32) (string, error) {
	names, err := d.FS.List(d.path)
	if err != nil {
		return "", err
	}
	for _, name := range names {
		path := d.getPath(name)
		if slices.ContainsFunc(partitions, func(partition uint32) bool { return d.GetLogPath(partition) == path }) {
			files, err := d.FS.List(path)
			if err != nil {
				return "", err
			}
			if index := slices.IndexFunc(files, isQuarantinedFile); index >= 0 {
				return d.FS.PathJoin(path, files[index]), nil
			}
		} else if strings.HasPrefix(name, QuarantinePrefix) || strings.HasPrefix(name, fallbackPrefix) || logNamePattern.MatchString(name) {
			return path, nil
		}
	}
	return "", nil
}

// RemoveObsoleteLogs completes the deletions that a crash has interrupted: it deletes every log, and every remainder of
// one, that layout does not assign to this store. None of them may be open.
func (d *Directory) RemoveObsoleteLogs(layout *clusterpb.Topology) error {
	isAssigned := map[string]bool{}
	for index, partition := range layout.Partitions {
		isAssigned[d.GetLogPath(uint32(index))] = topology.IsHolder(partition.Placement, d.storeName)
	}
	names, err := d.FS.List(d.path)
	for _, name := range names {
		switch path := d.getPath(name); {
		case !logNamePattern.MatchString(name) || isAssigned[path]:
		case strings.HasSuffix(name, removedSuffix):
			err = errors.Join(err, d.FS.RemoveAll(path))
		default:
			err = errors.Join(err, d.Remove(path))
		}
	}
	return err
}

func isQuarantinedFile(name string) bool { return strings.HasSuffix(name, ".quarantined") }
