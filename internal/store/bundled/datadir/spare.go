package datadir

// headroomDivisor gives the headroom as a share of the reserve.
const headroomDivisor = 4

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
