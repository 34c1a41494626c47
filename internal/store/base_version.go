package store

import (
	"log/slog"
	"time"
)

const (
	// versionsPerMicrosecond is above the commit rate of any cluster. It keeps versions below 2^53,
	// the largest exact integer of JavaScript, until the year 2041.
	versionsPerMicrosecond = 4
	// versionMargin is added when the clock cannot be trusted. It is 70 days of 180,000 commits per second.
	versionMargin = 1 << 40
)

// ChooseBaseVersion returns a version above any that a cluster has issued until now, given only
// that it had sourceVersion at sourceTime.
//
// Restored data cannot tell how far its cluster went on, or whether it was restored before. But a new
// cluster starts at 0, a restored one starts at this multiple of its restore time, and both issue
// versions more slowly than that multiple grows. So the multiple of the current time is above all
// of them.
func ChooseBaseVersion(sourceVersion uint64, sourceTime, now int64) uint64 {
	base := uint64(now) * versionsPerMicrosecond
	if now >= sourceTime && base > sourceVersion {
		return base
	}
	slog.Warn("the restored data is dated after the time of the new cluster; check the clocks",
		"data_time", time.UnixMicro(sourceTime).UTC(), "cluster_time", time.UnixMicro(now).UTC())
	return max(uint64(max(now, sourceTime))*versionsPerMicrosecond, sourceVersion) + versionMargin
}

// ChooseRestoredVersion is ChooseBaseVersion for data that may be restored more than once. Its result grows with now
// also if that is behind sourceTime, or sourceVersion is ahead of it, so that a repetition uses other versions.
func ChooseRestoredVersion(sourceVersion uint64, sourceTime, now int64) uint64 {
	switch {
	case now < sourceTime:
		return ChooseBaseVersion(sourceVersion, sourceTime, now) + uint64(now)*versionsPerMicrosecond%versionMargin
	case sourceVersion > uint64(sourceTime)*versionsPerMicrosecond:
		// The source was itself restored under a clock that was behind.
		return sourceVersion + versionMargin + uint64(now-sourceTime)*versionsPerMicrosecond
	default:
		return ChooseBaseVersion(sourceVersion, sourceTime, now)
	}
}
