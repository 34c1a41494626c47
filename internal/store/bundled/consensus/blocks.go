package consensus

import (
	"crypto/sha256"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/consensus/logpb"
	"github.com/seqkv/seqkv/internal/wire"
)

// A block is the data of an entry that its proposer, a relay, sends to the followers as well as to the leader. The
// leader's first append of that entry then has a reference in place of the data, and the follower restores the data
// before Raft sees the message. For Raft, a block that is missing is an append that is delayed or lost.
//
// This file has the leader's part, and blockreceiver.go the follower's. See journal/multicast.md.

// BlockHeaderBytes is the length of the prefix of a block that may differ between the relay's copy and the entry.
const BlockHeaderBytes = 16

// referenceTicks is the least time for which a leader keeps a reference. A follower keeps the block for longer.
const referenceTicks = 10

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
}

// blockSender is the part of a leader that replaces entries by references.
type blockSender struct {
	copies expiringMap[position, *Copies]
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

// IsReferenced reports whether the leader has relied on the copy of the member at address. copies may be nil.
func (l *Log) IsReferenced(copies *Copies, address string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return copies != nil && slices.Contains(copies.referenced, address)
}

func (r *replica) proposeBlock(data []byte, copies *Copies, isDeferred bool) (appended position, err error) {
	expected := position{term: r.term, index: r.log.getLastIndex() + 1}
	if copies != nil {
		r.copies.put(expected, copies, 0)
	}
	if isDeferred {
		appended, err = r.proposeDeferred(data)
	} else {
		appended, err = r.propose(data, false)
	}
	if appended != expected {
		r.copies.remove(expected)
	}
	return appended, err
}

// insertReferences changes the entries of message, which is for the member at address.
func (r *replica) insertReferences(address string, message *logpb.Message) {
	if len(message.Entries) == 0 {
		return
	}
	var omittedBytes, sentBytes int
	for offset, entry := range message.Entries {
		copies, _ := r.copies.get(position{term: entry.Term, index: message.Index + 1 + uint64(offset)})
		if copies.removeHolder(address) && len(entry.Data) == copies.size && !isPlaceholder(entry.Data) {
			entry.Block = &logpb.BlockReference{
				Header: entry.Data[:BlockHeaderBytes], Digest: copies.digest[:], Source: copies.source,
			}
			// The reference accompanies the data from a late source, so that the follower can tell when that ends.
			if known := r.peers[address]; known != nil && !slices.Contains(known.lateSources, copies.source) {
				omittedBytes, entry.Data = omittedBytes+len(entry.Data), nil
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
