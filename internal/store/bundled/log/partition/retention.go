package partition

import (
	"github.com/seqkv/seqkv/internal/store/bundled/log/wal"
)

const (
	// indexBytesPerRecord is the memory of one record in the Raft log's index and in a recordIndex, each
	// 48 bytes, with the spare capacity of their slices.
	indexBytesPerRecord = 128
	// freeSpaceDivisor gives the share of the available disk space that the log may take.
	freeSpaceDivisor = 2
)

// logSize is the size of a part of the log.
type logSize struct{ byteCount, recordCount uint64 }

func (s logSize) exceeds(limit logSize) bool {
	return s.byteCount > limit.byteCount || s.recordCount > limit.recordCount
}

func (s logSize) add(other logSize) logSize {
	return logSize{byteCount: s.byteCount + other.byteCount, recordCount: s.recordCount + other.recordCount}
}

func (s logSize) divide(divisor int) logSize {
	return logSize{byteCount: s.byteCount / uint64(divisor), recordCount: s.recordCount / uint64(divisor)}
}

// getRetentionLimit returns the log that replicas together may keep for a minority of copies. It leaves
// half of the free disk space to storage, and its index half of Config.IndexBytes to the log that a
// majority needs.
func (s *Set) getRetentionLimit(replicas []*Replica) logSize {
	directory := s.config.Directory
	availableBytes := directory.GetFreeBytes() - max(directory.GetReserveBytes(), wal.MaxReserveBytes)
	for _, local := range replicas {
		availableBytes += local.Log.GetOccupiedBytes()
	}
	return logSize{
		byteCount:   uint64(max(min(s.config.LogRetentionBytes, availableBytes/freeSpaceDivisor), 0)),
		recordCount: uint64(s.config.IndexBytes) / indexBytesPerRecord / 2,
	}
}

// updatePressure follows a truncation. required is the log that it kept only because a majority of some
// shard's copies has no checkpoint after it.
func (s *Set) updatePressure(required, limit logSize) {
	retentionLimitBytes.Set(float64(limit.byteCount))
	s.needsCheckpoint.Store(required.exceeds(limit.divide(2)))
	s.isIndexFull.Store(required.recordCount > 2*limit.recordCount)
}
