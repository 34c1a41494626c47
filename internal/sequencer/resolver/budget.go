package resolver

// FullMemoryBytes is the most memory that a sequencer with DefaultLimits uses.
const FullMemoryBytes = 1 << 30

// minMemoryBytes is the smallest budget that GetLimits follows.
const minMemoryBytes = 32 << 20

// GetLimits returns DefaultLimits, with the window and its tables halved until the sequencer fits in
// memoryBytes. Each halving halves the rate up to which the window covers txn.SnapshotAge.
func GetLimits(memoryBytes int64) Limits {
	limits := DefaultLimits
	for size := int64(FullMemoryBytes); size > max(memoryBytes, minMemoryBytes); size /= 2 {
		limits.WindowBytes, limits.CacheBytes = limits.WindowBytes/2, limits.CacheBytes/2
		limits.DeadlineBytes /= 2
		limits.VersionBits, limits.BucketBits, limits.IDBits = limits.VersionBits-1,
			limits.BucketBits-1, limits.IDBits-1
	}
	return limits
}
