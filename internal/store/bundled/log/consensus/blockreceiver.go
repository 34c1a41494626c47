package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
)

// MaxBlockBytes limits the blocks that a follower keeps.
const MaxBlockBytes = 1 << 20

// Timeouts, in ticks.
const (
	// blockTicks is the least time for which a follower keeps a block that no reference has named.
	blockTicks = referenceTicks + 50
	// holdTimeoutTicks is the wait for a block after which a follower drops the held messages. The leader then
	// repeats its appends, with their data.
	holdTimeoutTicks = 30
	// sourceTicks is the time without a reference after which a follower forgets the score of a source.
	sourceTicks = 1000
)

// The score of a source rises by missScore for each tick in which one of its blocks is missing when the reference arrives,
// and falls by one for each other block. A follower that was stalled misses many at once, although they are in its
// sockets. The source is late from when it reaches lateScore, which takes misses in three ticks or a lasting share of a
// fifth, until it is zero again. Meanwhile its relay sends only a few blocks per second, so each counts missScore.
const (
	missScore = 4
	lateScore = 3 * missScore
	// maxSources limits the sources that have a score.
	maxSources = 1024
)

type sourceScore struct {
	score  int
	isLate bool
	// tick is the time of the last reference, and missTick that of the last miss.
	tick, missTick int64
}

type heldMessage struct {
	message *logpb.Message
	tick    int64
	// arrivalTime is only for the metric.
	arrivalTime time.Time
}

// blockReceiver is the part of a follower that restores entries from references.
type blockReceiver struct {
	blocks expiringMap[blockDigest, []byte]
	// held has the messages of the bulk link from heldAddress, from the first one that lacks a block.
	held        []heldMessage
	heldAddress string
	scores      map[uint32]sourceScore
}

// OfferBlock takes ownership of data, which a relay has also sent to the leader. It has no effect on the log unless
// the leader appends the same bytes, so data needs no validation.
func (l *Log) OfferBlock(data []byte) {
	if len(data) > BlockHeaderBytes && len(data) <= MaxBlockBytes {
		digest := hashBlock(data)
		l.update(func(r *replica) { r.receiveBlock(digest, data) })
	}
}

// receiveBlock requires that digest is hashBlock(data).
func (r *replica) receiveBlock(digest blockDigest, data []byte) {
	r.blocks.put(digest, data, cap(data), r.getBlockCacheBytes())
	if len(r.held) > 0 {
		r.releaseHeldMessages()
		r.advance()
	}
}

func lacksData(entry *logpb.Entry) bool { return entry.Block != nil && len(entry.Data) == 0 }

// restoreEntry reports whether the block of entry, which has a reference, was in the cache.
func (r *replica) restoreEntry(entry *logpb.Entry) bool {
	digest := blockDigest(entry.Block.Digest)
	data, isPresent := r.blocks.get(digest)
	if isPresent {
		r.blocks.remove(digest)
		copy(data, entry.Block.Header)
		entry.Data = data
	}
	return isPresent
}

// holdForBlocks reports whether it has taken message. Otherwise the entries of message have their data, and it follows
// the earlier messages of its link. A follower asks for a missing block at once, and uses the copy that arrives first.
func (r *replica) holdForBlocks(address string, message *logpb.Message) bool {
	if message.Kind == logpb.Kind_KIND_BLOCK {
		r.receiveFetchedBlock(message)
		return true
	}
	// Reads and verdicts wait for an announcement, which can be for earlier entries than the held ones.
	if !isBulkMessage(message) || message.Kind == logpb.Kind_KIND_SYNCED {
		return false
	}
	missing := r.restoreEntries(message)
	if len(missing) == 0 && (len(r.held) == 0 || address != r.heldAddress) {
		return false
	}
	if r.recovery != nil || message.Term < r.term {
		// These entries would not be appended, and a reply to the recovery must not wait.
		r.dropHeldMessages(address)
		return len(missing) > 0
	}
	if address != r.heldAddress || len(r.held) >= maxQueuedMessages {
		r.held, r.heldAddress = nil, address
	}
	r.held = append(r.held, heldMessage{message: message, tick: r.now, arrivalTime: time.Now()})
	if len(missing) > 0 {
		blockFetches.Add(float64(len(missing)))
		r.send(address, &logpb.Message{Kind: logpb.Kind_KIND_FETCH_BLOCKS, MissingBlocks: missing})
	}
	return true
}

// restoreEntries returns the entries of message, which has just arrived, that lack their data.
func (r *replica) restoreEntries(message *logpb.Message) (missing []*logpb.Position) {
	for offset, entry := range message.Entries {
		if entry.Block == nil {
			continue
		}
		isPresent := r.restoreEntry(entry)
		r.scoreSource(entry.Block.Source, isPresent)
		if isPresent {
			blockHits.Inc()
		} else if lacksData(entry) {
			missing = append(missing, &logpb.Position{Index: message.Index + 1 + uint64(offset), Term: entry.Term})
		}
	}
	return missing
}

func (r *replica) receiveFetchedBlock(reply *logpb.Message) {
	if len(reply.Entries) != 1 || len(reply.Entries[0].Data) <= BlockHeaderBytes {
		return
	}
	for _, held := range r.held {
		// The difference wraps around for an earlier index.
		offset := reply.Index - held.message.Index
		if offset >= uint64(len(held.message.Entries)) || !lacksData(held.message.Entries[offset]) {
			continue
		}
		entry, data := held.message.Entries[offset], reply.Entries[0].Data
		if digest := hashBlock(data); digest == blockDigest(entry.Block.Digest) {
			r.blocks.put(digest, data, len(data), r.getBlockCacheBytes())
			r.restoreEntry(entry)
			r.releaseHeldMessages()
			return
		}
	}
}

// releaseHeldMessages handles the held messages up to the first one whose blocks have not all arrived.
func (r *replica) releaseHeldMessages() {
	for len(r.held) > 0 && r.err == nil {
		message := r.held[0].message
		for _, entry := range message.Entries {
			if lacksData(entry) && !r.restoreEntry(entry) {
				return
			}
		}
		blockWaitDuration.Observe(time.Since(r.held[0].arrivalTime).Seconds())
		r.held[0], r.held = heldMessage{}, r.held[1:]
		r.handleMessage(r.heldAddress, message)
		r.advance()
	}
}

func (r *replica) dropHeldMessages(address string) {
	if address == r.heldAddress {
		r.held = nil
	}
}

func (r *replica) tickBlocks() {
	r.blocks.expire(r.now, blockTicks)
	if len(r.held) > 0 && r.now-r.held[0].tick > holdTimeoutTicks {
		r.held = nil
	}
	if r.now%housekeepingTicks == 0 {
		maps.DeleteFunc(r.scores, func(_ uint32, source sourceScore) bool { return r.now-source.tick > sourceTicks })
	}
}

// scoreSource tells the leader at once when a source becomes late, and when that ends.
func (r *replica) scoreSource(source uint32, isPresent bool) {
	current, isKnown := r.scores[source]
	wasLate := current.isLate
	switch {
	case isPresent && wasLate:
		current.score -= missScore
	case isPresent:
		current.score--
	case !isKnown && len(r.scores) >= maxSources:
		return
	case !isKnown || current.missTick != r.now:
		current.score, current.missTick = min(current.score+missScore, lateScore), r.now
	}
	if current.score <= 0 {
		if delete(r.scores, source); wasLate {
			r.broadcastHealth()
		}
		return
	}
	if r.scores == nil {
		r.scores = map[uint32]sourceScore{}
	}
	current.isLate, current.tick = wasLate || current.score >= lateScore, r.now
	r.scores[source] = current
	if current.isLate && !wasLate {
		r.broadcastHealth()
	}
}

func (r *replica) listLateSources() (sources []uint32) {
	for source, current := range r.scores {
		if current.isLate {
			sources = append(sources, source)
		}
	}
	slices.Sort(sources)
	return sources
}
