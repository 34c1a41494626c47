package bench

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/bench/workload"
)

// AuditData is what the answer check needs. That of several parts can be merged.
type AuditData struct {
	// What the clients were told.

	CommitCount uint64 `json:"commit_count"`
	// VersionDigest is the sum of the hashes of the reported versions. With CommitCount it
	// identifies the multiset of versions, in constant space.
	VersionDigest    uint64 `json:"version_digest,string"`
	WrongAnswerCount int64  `json:"wrong_answer_count"`
	WrongAnswer      string `json:"wrong_answer,omitempty"`
	// CounterIncrements has the number of commits that incremented each hot counter.
	CounterIncrements [workload.CounterCount]int64 `json:"counter_increments"`

	// What the stores hold.

	// StartVersion and EndVersion are the last versions before and after the run.
	StartVersion  uint64                       `json:"start_version"`
	EndVersion    uint64                       `json:"end_version"`
	CounterGrowth [workload.CounterCount]int64 `json:"counter_growth"`
	// Totals is nil if the scan was skipped.
	Totals *workload.Totals `json:"totals"`
	// TradedPlayerCount, unless it is zero, is the number of players that the Totals of all parts cover. SampledPlayerCount
	// were then compared with their initial rows.
	TradedPlayerCount  int `json:"traded_player_count,omitempty"`
	SampledPlayerCount int `json:"sampled_player_count,omitempty"`
}

func hashVersion(version uint64) uint64 {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], version)
	return xxh3.Hash(encoded[:])
}

// addCommit records a commit. tag is the index of its hot counter plus one, or zero.
func (d *AuditData) addCommit(version uint64, tag uint32) {
	d.CommitCount++
	d.VersionDigest += hashVersion(version)
	if 0 < tag && tag <= workload.CounterCount {
		d.CounterIncrements[tag-1]++
	}
}

// merge adds the audit data of another part of the same run.
func (d *AuditData) merge(other *AuditData) error {
	if d.StartVersion != other.StartVersion || d.EndVersion != other.EndVersion {
		return fmt.Errorf("the parts saw different states: versions %d to %d, and %d to %d; "+
			"a part may have ended more than %s late",
			d.StartVersion, d.EndVersion, other.StartVersion, other.EndVersion, stepGap)
	}
	d.CommitCount += other.CommitCount
	d.SampledPlayerCount += other.SampledPlayerCount
	d.VersionDigest += other.VersionDigest
	d.WrongAnswerCount += other.WrongAnswerCount
	d.WrongAnswer = max(d.WrongAnswer, other.WrongAnswer)
	for index, count := range other.CounterIncrements {
		d.CounterIncrements[index] += count
	}
	if d.Totals != nil && other.Totals != nil {
		d.Totals.Add(*other.Totals)
	} else {
		d.Totals = nil
	}
	return nil
}

// check returns the first violation.
func (d *AuditData) check(dataset *workload.Dataset, playerCount int) error {
	if d.WrongAnswerCount > 0 {
		return fmt.Errorf("%d wrong answers, such as: %s", d.WrongAnswerCount, d.WrongAnswer)
	}
	if d.StartVersion+d.CommitCount != d.EndVersion {
		return fmt.Errorf("clients counted %d commits, but the version went from %d to %d, by %d",
			d.CommitCount, d.StartVersion, d.EndVersion, int64(d.EndVersion-d.StartVersion))
	}
	var expectedDigest uint64
	for version := d.StartVersion + 1; version <= d.EndVersion; version++ {
		expectedDigest += hashVersion(version)
	}
	if d.VersionDigest != expectedDigest {
		return fmt.Errorf("the reported versions are not %d to %d once each", d.StartVersion+1, d.EndVersion)
	}
	for index, expected := range d.CounterIncrements {
		if actual := d.CounterGrowth[index]; actual != expected {
			return fmt.Errorf("%s grew by %d, expected %d", workload.AppendCounterKey(nil, index), actual, expected)
		}
	}
	if d.Totals == nil {
		return nil
	}
	return d.Totals.Check(dataset, cmp.Or(d.TradedPlayerCount, playerCount))
}
