package wal

// A recycled file keeps old records beyond its new end. So an erasure retires all files: a retired file gets no
// further batch, and is deleted once the log no longer needs it.

// RetireFiles retires the existing files, and returns the argument for HasFilesBefore. It is safe for concurrent use.
// A batch that is being written may still reach a retired file.
func (w *WAL) RetireFiles() (generation uint64) {
	w.pool.mutex.Lock()
	defer w.pool.mutex.Unlock()
	return w.pool.generation.Add(1)
}

// HasFilesBefore reports whether a file that was retired with generation still exists, other than a quarantined one.
// It is safe for concurrent use.
func (w *WAL) HasFilesBefore(generation uint64) bool {
	w.pool.mutex.Lock()
	defer w.pool.mutex.Unlock()
	for existing := range w.pool.fileCounts {
		if existing < generation {
			return true
		}
	}
	return false
}

func (p *filePool) isRetired(file *segmentFile) bool { return file.generation < p.generation.Load() }

// forgetFile follows the deletion or the quarantine of file.
func (p *filePool) forgetFile(file *segmentFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.fileCounts[file.generation]--; p.fileCounts[file.generation] == 0 {
		delete(p.fileCounts, file.generation)
	}
}
