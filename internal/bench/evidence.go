package bench

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/bench/workload"
)

// Evidence is what the answer check needs. That of several parts can be merged.
type Evidence struct {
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
}

func hashVersion(version uint64) uint64 {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], version)
	return xxh3.Hash(encoded[:])
}

// addCommit records a commit. tag is the index of its hot counter plus one, or zero.
func (e *Evidence) addCommit(version uint64, tag uint32) {
	e.CommitCount++
	e.VersionDigest += hashVersion(version)
	if 0 < tag && tag <= workload.CounterCount {
		e.CounterIncrements[tag-1]++
	}
}

// merge adds the evidence of another part of the same run.
func (e *Evidence) merge(other *Evidence) error {
	if e.StartVersion != other.StartVersion || e.EndVersion != other.EndVersion {
		return fmt.Errorf("the parts saw different states: versions %d to %d, and %d to %d",
			e.StartVersion, e.EndVersion, other.StartVersion, other.EndVersion)
	}
	e.CommitCount += other.CommitCount
	e.VersionDigest += other.VersionDigest
	e.WrongAnswerCount += other.WrongAnswerCount
	e.WrongAnswer = max(e.WrongAnswer, other.WrongAnswer)
	for index, count := range other.CounterIncrements {
		e.CounterIncrements[index] += count
	}
	if e.Totals != nil && other.Totals != nil {
		e.Totals.Add(*other.Totals)
	} else {
		e.Totals = nil
	}
	return nil
}

// check returns the first violation.
func (e *Evidence) check(dataset *workload.Dataset, playerCount int) error {
	if e.WrongAnswerCount > 0 {
		return fmt.Errorf("%d wrong answers, such as: %s", e.WrongAnswerCount, e.WrongAnswer)
	}
	if e.StartVersion+e.CommitCount != e.EndVersion {
		return fmt.Errorf("clients counted %d commits, but the version went from %d to %d, by %d",
			e.CommitCount, e.StartVersion, e.EndVersion, int64(e.EndVersion-e.StartVersion))
	}
	var expectedDigest uint64
	for version := e.StartVersion + 1; version <= e.EndVersion; version++ {
		expectedDigest += hashVersion(version)
	}
	if e.VersionDigest != expectedDigest {
		return fmt.Errorf("the reported versions are not %d to %d once each", e.StartVersion+1, e.EndVersion)
	}
	for index, expected := range e.CounterIncrements {
		if actual := e.CounterGrowth[index]; actual != expected {
			return fmt.Errorf("%s grew by %d, expected %d", workload.AppendCounterKey(nil, index), actual, expected)
		}
	}
	if e.Totals == nil {
		return nil
	}
	return e.Totals.Check(dataset, playerCount)
}
