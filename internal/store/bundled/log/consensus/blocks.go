package consensus

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/wire"
)

// A block is the data of an entry that its proposer, a relay, sends to the followers as well as to the leader. The
// leader's first append of that entry then has a reference in place of the data, and the follower restores the data
// before Raft sees the message. For Raft, a block that is missing is an append that is delayed or lost.
//
// This file has the leader's part, and blockreceiver.go the follower's. See journal/multicast.md.

// BlockHeaderBytes is the length of the prefix of a block that may differ between the relay's copy and the entry.
const BlockHeaderBytes = 16

const (
	// referenceTicks is the time for which a leader keeps a reference, so a follower that is less far behind costs it no
	// bytes. A follower keeps the block for longer.
	referenceTicks = 150
	// minBlockCacheBytes is the least result of getBlockCacheBytes.
	minBlockCacheBytes = 16 << 20
)

// getBlockCacheBytes returns the size of the latest blocks that a follower is sure to keep. It keeps up to twice that.
func (r *replica) getBlockCacheBytes() int64 { return max(r.cacheBytes, minBlockCacheBytes) }

// blockDigest is the SHA-256 of a block without its header. A relay has only the rights of a node, so it must be
// unable to find two blocks with one digest.
type blockDigest [sha256.Size]byte

func hashBlock(data []byte) blockDigest { return sha256.Sum256(data[BlockHeaderBytes:]) }

// Copies says which followers have been sent a block.
type Copies struct {
	digest blockDigest
	size   int
	source uint32
	// holders are the addresses to which the relay has sent the block, and the leader has not sent the entry.
	holders []string
	// referenced are the former holders to which the leader has sent only the reference.
	referenced []string
	// appended is the entry of the block, and tick the time of that append.
	appended position
	tick     int64
	// header is that of the entry, whose data may have left the cache before the follower takes it.
	header [BlockHeaderBytes]byte
}

// blockSender is the part of a leader that replaces entries by references.
type blockSender struct {
	// copies are in the order of their indexes, and copyWeight is the weight of their blocks.
	copies     []*Copies
	copyWeight int64
}

// addCopies forgets the copies at or after the index of copies, which are of an earlier term.
func (s *blockSender) addCopies(copies *Copies) {
	s.truncateCopies(copies.appended.index)
	s.copies, s.copyWeight = append(s.copies, copies), s.copyWeight+getWeight(copies.size)
}

func (s *blockSender) truncateCopies(index uint64) {
	for last := len(s.copies) - 1; last >= 0 && s.copies[last].appended.index >= index; last-- {
		s.copyWeight -= getWeight(s.copies[last].size)
		s.copies[last], s.copies = nil, s.copies[:last]
	}
}

// findCopies returns nil unless the entry at appended is a block with a reference.
func (s *blockSender) findCopies(appended position) *Copies {
	offset, isFound := slices.BinarySearchFunc(s.copies, appended.index, func(copies *Copies, index uint64) int {
		return cmp.Compare(copies.appended.index, index)
	})
	if !isFound || s.copies[offset].appended != appended {
		return nil
	}
	return s.copies[offset]
}

// expireCopies forgets the blocks that a follower may have dropped. That also counts the spare capacity of their buffers.
func (r *replica) expireCopies() {
	for len(r.copies) > 0 && (r.now-r.copies[0].tick > referenceTicks || r.copyWeight > r.getBlockCacheBytes()*3/4) {
		r.copyWeight -= getWeight(r.copies[0].size)
		r.copies[0], r.copies = nil, r.copies[1:]
	}
}

// NewCopies records that the relay with the ID source has sent data to OfferBlock of the members whose addresses are in
// holders. It returns nil if the leader must send data itself.
func (l *Log) NewCopies(data []byte, source uint32, holders []string) *Copies {
	// A follower of protocol version 5 would take a reference for an empty entry.
	if len(data) <= BlockHeaderBytes || len(data) > MaxBlockBytes || len(holders) == 0 || len(holders) > maxMembers ||
		l.config.Endpoint.GetClusterVersion() < wire.ClusterVersion6 {
		return nil
	}
	return &Copies{digest: hashBlock(data), size: len(data), source: source, holders: slices.Clone(holders)}
}

// ProposeBlock is Propose. copies is nil, or the result of NewCopies for data, of which only the header may have changed
// since. isDeferred says that another entry will soon follow: data is then sent and synced with the next entry that is
// not deferred, or after up to timing.TickInterval.
func (l *Log) ProposeBlock(data []byte, copies *Copies, isDeferred bool) (index, term uint64, err error) {
	return l.propose(data, position{},
		func(r *replica, data []byte) (position, error) { return r.proposeBlock(data, copies, isDeferred) })
}

// IsReferenced reports whether the leader has relied on the copy of the member at address, or expects to. copies may be
// nil.
func (l *Log) IsReferenced(copies *Copies, address string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.replica.isReferenced(copies, address)
}

func (r *replica) isReferenced(copies *Copies, address string) (isReferenced bool) {
	if copies == nil || !slices.Contains(copies.holders, address) {
		return copies != nil && slices.Contains(copies.referenced, address)
	}
	// The append waits for the follower's window.
	if r.isLeader() && len(r.copies) > 0 && r.isTimelySource(address, copies.source) {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			isReferenced = isReferenced || (r.addresses[id] == address && progress.State == tracker.StateReplicate &&
				progress.Next >= r.copies[0].appended.index)
		})
	}
	return isReferenced
}

// isTimelySource reports whether the member at address gets the blocks of source before their references.
func (r *replica) isTimelySource(address string, source uint32) bool {
	known := r.peers[address]
	return known != nil && !slices.Contains(known.lateSources, source)
}

func (r *replica) proposeBlock(data []byte, copies *Copies, isDeferred bool) (appended position, err error) {
	expected := position{term: r.term, index: r.log.getLastIndex() + 1}
	if copies != nil && len(data) == copies.size {
		copies.appended, copies.tick, copies.header = expected, r.now, [BlockHeaderBytes]byte(data)
		r.addCopies(copies)
	}
	if isDeferred {
		appended, err = r.proposeDeferred(data)
	} else {
		appended, err = r.propose(data, false)
	}
	if appended != expected {
		r.truncateCopies(expected.index)
	}
	r.expireCopies()
	return appended, err
}

// insertReferences changes the entries of message, which is for the member at address.
func (r *replica) insertReferences(address string, message *logpb.Message) {
	if len(message.Entries) == 0 {
		return
	}
	var omittedBytes, sentBytes int
	for offset, entry := range message.Entries {
		copies := r.findCopies(position{term: entry.Term, index: message.Index + 1 + uint64(offset)})
		if copies.removeHolder(address) {
			entry.Block = &logpb.BlockReference{
				Header: copies.header[:], Digest: copies.digest[:], Source: copies.source,
			}
			// The reference accompanies the data from a late source, so that the follower can tell when that ends.
			if r.isTimelySource(address, copies.source) {
				omittedBytes, entry.Data = omittedBytes+copies.size, nil
				copies.referenced = append(copies.referenced, address)
			}
		}
		sentBytes += len(entry.Data)
	}
	referencedBytes.Add(float64(omittedBytes))
	appendedBytes.Add(float64(sentBytes))
}

// removeHolder reports whether address was a holder. So a repeated append has the data. c may be nil.
func (c *Copies) removeHolder(address string) bool {
	if c == nil {
		return false
	}
	count := len(c.holders)
	c.holders = slices.DeleteFunc(c.holders, func(holder string) bool { return holder == address })
	return len(c.holders) < count
}

// handleBlockFetch answers for the entries that the log still has. The follower gives up on the others.
func (r *replica) handleBlockFetch(address string, fetch *logpb.Message) {
	for _, missing := range fetch.MissingBlocks {
		if missing.Index > r.log.snapshot.Index && missing.Term != 0 && r.log.getTerm(missing.Index) == missing.Term {
			// The condition excludes both errors.
			entries, _ := r.log.Entries(missing.Index, missing.Index+1, 0)
			appendedBytes.Add(float64(len(entries[0].Data)))
			r.send(address,
				&logpb.Message{Kind: logpb.Kind_KIND_BLOCK, Index: missing.Index - 1, Entries: encodeEntries(entries)})
		}
	}
}
