package datadir

const (
	// MaxLogReserveBytes, or 1/logReserveDivisor of a smaller file system, is the reserve of the log.
	MaxLogReserveBytes = 512 << 20
	logReserveDivisor  = 20
	// headroomDivisor gives the headroom as a share of the reserve.
	headroomDivisor = 4
)

// GetLogReserveBytes returns the free space below which the log counts a file system of totalBytes as full.
func GetLogReserveBytes(totalBytes uint64) uint64 {
	return min(MaxLogReserveBytes, totalBytes/logReserveDivisor)
}

// SpareSpace is the disk space between the last measurement and the refusal of commits.
type SpareSpace struct {
	// ByteCount is negative on a full disk.
	ByteCount int64
	// HeadroomBytes is the last part of that space, which background work leaves to commits.
	HeadroomBytes int64
}

// GetSpareSpace counts the larger of the reserves of storage and of the log. It does no I/O.
func (d *Directory) GetSpareSpace() SpareSpace {
	reserveBytes := max(d.GetReserveBytes(), d.logReserveBytes.Load())
	return SpareSpace{ByteCount: d.GetFreeBytes() - reserveBytes, HeadroomBytes: reserveBytes / headroomDivisor}
}
