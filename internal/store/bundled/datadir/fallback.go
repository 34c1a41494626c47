package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
)

// The fallback of a standby is a copy of the storage directory, named for its batch. All methods for it require that the
// storage engine is closed, except RemoveFallbacks.

const (
	fallbackPrefix = StorageDirectoryName + ".fallback-"
	// incompleteFallbackName is a copy in progress, and adoptedFallbackName one that is about to replace storage.
	incompleteFallbackName = fallbackPrefix + "incomplete"
	adoptedFallbackName    = StorageDirectoryName + ".adopted"
)

// GetFallbackPath returns the directory of the fallback as of the batch with sequence.
func (d *Directory) GetFallbackPath(sequence uint64) string {
	return d.getPath(fmt.Sprint(fallbackPrefix, sequence))
}

// SaveFallback replaces any fallback by a copy of storage, which is at the batch with sequence. Table files are linked.
func (d *Directory) SaveFallback(sequence uint64) error {
	incomplete := d.getPath(incompleteFallbackName)
	if err := d.RemoveFallbacks(); err != nil {
		return err
	} else if err := d.copyStorage(incomplete); err != nil {
		return err
	}
	return d.renamePath(incomplete, d.GetFallbackPath(sequence))
}

// AdoptFallback makes the next RecoverFallback replace storage by the fallback, also after a crash.
func (d *Directory) AdoptFallback(sequence uint64) error {
	return d.renamePath(d.GetFallbackPath(sequence), d.getPath(adoptedFallbackName))
}

// QuarantineFallback sets a damaged fallback aside.
func (d *Directory) QuarantineFallback(sequence uint64) error {
	return d.quarantinePath(d.GetFallbackPath(sequence))
}

// RecoverFallback completes an adoption, which sets storage aside, and deletes an incomplete copy. It returns the batch of
// the fallback, or zero if there is none.
func (d *Directory) RecoverFallback() (sequence uint64, err error) {
	names, err := d.FS.List(d.path)
	for index := 0; index < len(names) && err == nil; index++ {
		switch name := names[index]; {
		case name == adoptedFallbackName:
			if err = d.QuarantineStorage(); err == nil || errors.Is(err, fs.ErrNotExist) {
				err = d.renamePath(d.getPath(name), d.GetStoragePath())
			}
		case name == incompleteFallbackName:
			err = d.FS.RemoveAll(d.getPath(name))
		case strings.HasPrefix(name, fallbackPrefix):
			number, _ := strconv.ParseUint(name[len(fallbackPrefix):], 10, 64)
			sequence = max(sequence, number)
		}
	}
	return sequence, err
}

// RemoveFallbacks renames each fallback first, so that a crash leaves no part of one under its name.
func (d *Directory) RemoveFallbacks() error {
	incomplete := d.getPath(incompleteFallbackName)
	names, err := d.FS.List(d.path)
	err = errors.Join(err, d.FS.RemoveAll(incomplete))
	for _, name := range names {
		if err == nil && name != incompleteFallbackName && strings.HasPrefix(name, fallbackPrefix) {
			err = errors.Join(d.renamePath(d.getPath(name), incomplete), d.FS.RemoveAll(incomplete))
		}
	}
	return err
}

func (d *Directory) renamePath(source, target string) error {
	if err := d.FS.Rename(source, target); err != nil {
		return err
	}
	return dirsync.Sync(d.FS, d.path)
}
