package disk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const maxCorruptBytes = 64

// listFiles returns the paths of the files below directory that have a byte other than zero.
func (d *Disk) listFiles(directory string) (paths []string) {
	names, _ := d.content.List(directory)
	slices.Sort(names)
	for _, name := range names {
		path := d.content.PathJoin(directory, name)
		paths = append(paths, d.listFiles(path)...)
		if content, _ := d.content.UnsafeGetFileDataBuffer(path); len(bytes.TrimRight(content, "\x00")) > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

// DamageFile truncates a random file, or changes some of its bytes, and describes what it did.
func (d *Disk) DamageFile() (description string, err error) {
	d.content = cloneContent(d.content, 100)
	paths := d.listFiles("/")
	if len(paths) == 0 {
		return "the disk has no file to damage", nil
	}
	path := paths[rand.N(len(paths))]
	content, err := d.content.UnsafeGetFileDataBuffer(path)
	if err != nil {
		return "", err
	}
	// The zeros at the end pad a preallocated file.
	offset := rand.N(len(bytes.TrimRight(content, "\x00")))
	if rand.N(2) == 0 {
		content, description = content[:offset], fmt.Sprintf("truncated %s at offset %d", path, offset)
	} else {
		for index := range min(len(content)-offset, 1+rand.N(maxCorruptBytes)) {
			content[offset+index] ^= byte(1 + rand.N(255))
		}
		description = fmt.Sprintf("corrupted %s at offset %d", path, offset)
	}
	file, err := d.content.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	_, err = file.Write(content)
	d.content = cloneContent(d.content, 100)
	return description, errors.Join(err, file.Close())
}
