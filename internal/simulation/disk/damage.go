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
	content, description := DamageContent(d.ReadFile(path))
	return path + " is " + description, d.WriteFile(path, content)
}

// DamageContent truncates content, or changes some of its bytes, and describes what it did. content must have a byte
// other than zero.
func DamageContent(content []byte) (damaged []byte, description string) {
	// The zeros at the end pad a preallocated file.
	offset := rand.N(len(bytes.TrimRight(content, "\x00")))
	if rand.N(2) == 0 {
		return content[:offset], fmt.Sprint("truncated at offset ", offset)
	}
	for index := range min(len(content)-offset, 1+rand.N(maxCorruptBytes)) {
		content[offset+index] ^= byte(1 + rand.N(255))
	}
	return content, fmt.Sprint("corrupted at offset ", offset)
}

// ReadFile returns a copy of the file at path, or nil if there is none. A process may be running.
func (d *Disk) ReadFile(path string) []byte {
	content, _ := d.content.UnsafeGetFileDataBuffer(path)
	return bytes.Clone(content)
}

// WriteFile replaces the file at path, and syncs the whole disk.
func (d *Disk) WriteFile(path string, content []byte) error {
	d.content = cloneContent(d.content, 100)
	file, err := d.content.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(bytes.Clone(content))
	d.content = cloneContent(d.content, 100)
	return errors.Join(err, file.Close())
}
