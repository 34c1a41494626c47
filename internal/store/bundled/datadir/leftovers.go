package datadir

import (
	"regexp"
	"slices"
	"strings"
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
		} else if strings.HasPrefix(name, QuarantinePrefix) || logNamePattern.MatchString(name) {
			return path, nil
		}
	}
	return "", nil
}

func isQuarantinedFile(name string) bool { return strings.HasSuffix(name, ".quarantined") }
