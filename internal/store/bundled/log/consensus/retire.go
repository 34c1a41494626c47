package consensus

import "github.com/seqkv/seqkv/internal/store/bundled/log/wal"

// Retirement is a set of log files that are deleted, instead of recycled, once the log is compacted through LastIndex.
type Retirement struct {
	LastIndex uint64

	disk       *wal.WAL
	generation uint64
}

// IsComplete reports whether all of the files are deleted.
func (r *Retirement) IsComplete() bool { return !r.disk.HasFilesBefore(r.generation) }

// RetireFiles retires all files of a replica that is ready.
func (l *Log) RetireFiles() (retirement *Retirement, err error) {
	err = l.call(func(r *replica) error {
		if err := r.checkReady(); err != nil {
			return err
		}
		retirement = &Retirement{LastIndex: r.log.getLastIndex(), disk: l.disk, generation: l.disk.RetireFiles()}
		// A log that is idle and compacted would otherwise never leave its last file.
		r.addWrite(wal.Write{Snapshot: r.log.snapshot})
		return nil
	})
	return retirement, err
}
