package workload

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv"
)

const (
	// Each player has a profile and a state, whose keys are documentPrefix, a hashed ID and a suffix.
	documentPrefix = "document/"
	profileSuffix  = "/profile"
	stateSuffix    = "/state"

	minDocumentBytes = 200
	maxDocumentBytes = 20 << 10

	// A document begins with a checksum of its key and of all that follows, and a counter.
	checksumField  = `{"etag":"`
	counterField   = `","gold":"`
	checksumOffset = len(checksumField)
	counterOffset  = checksumOffset + hashLength + len(counterField)
	// maxElementBytes exceeds the length of one element of a document's array.
	maxElementBytes = 160
)

var documentDataset = Dataset{
	MarkerPrefix: "bench/documents/", RowsPerPlayer: 2, GenerateRows: generateDocumentRows,
	ListRanges: func(first, end, playerCount int) []seqkv.Range {
		return listHashRanges(first, end, playerCount, documentPrefix)
	},
	AddRow: func(totals *Totals, key, value []byte) error {
		counter, err := parseDocument(key, value)
		totals.Add(Totals{RowCount: 1, Sum: counter})
		return err
	},
}

var (
	itemMaterials = strings.Fields("iron oak dragon silver bone crystal leather obsidian mithril shadow ember frost")
	itemKinds     = strings.Fields("sword shield helmet bow staff ring amulet boots potion scroll gauntlet cloak axe")
	itemRarities  = strings.Fields("common common common uncommon uncommon rare epic legendary")
)

func appendDocumentKey(buffer []byte, player int, suffix string) []byte {
	return append(appendHashedID(append(buffer, documentPrefix...), player), suffix...)
}

// newDocument returns JSON of at least length bytes. Its IDs, numbers and times are random.
func newDocument(key []byte, counter uint64, length int, random *rand.Rand) []byte {
	document := appendHex(append(make([]byte, 0, length+maxElementBytes), checksumField...), 0)
	document = append(appendHex(append(document, counterField...), 0), `","items":[`...)
	appendWord := func(field string, words []string) {
		document = append(append(document, field...), words[random.IntN(len(words))]...)
	}
	appendNumber := func(field string, low, count int64) {
		document = strconv.AppendInt(append(document, field...), low+random.Int64N(count), 10)
	}
	for len(document) < length {
		document = appendHex(append(document, `{"id":"`...), random.Uint64())
		appendWord(`","type":"`, itemMaterials)
		appendWord(`_`, itemKinds)
		appendWord(`","rarity":"`, itemRarities)
		appendNumber(`","level":`, 1, 99)
		appendNumber(`,"durability":`, 0, 1000)
		appendNumber(`,"acquired":`, 1_700_000_000, 50_000_000)
		document = append(document, "},"...)
	}
	return sealDocument(key, append(document[:len(document)-1], "]}"...), counter)
}

func computeDocumentChecksum(key, document []byte) uint64 {
	return xxh3.HashSeed(document[counterOffset:], xxh3.Hash(key))
}

// sealDocument sets the counter and the checksum of document in place.
func sealDocument(key, document []byte, counter uint64) []byte {
	appendHex(document[:counterOffset], counter)
	appendHex(document[:checksumOffset], computeDocumentChecksum(key, document))
	return document
}

// parseDocument is ParseValue for a document.
func parseDocument(key, document []byte) (uint64, error) {
	var buffer [hashLength]byte
	if len(document) < minDocumentBytes ||
		!bytes.HasPrefix(document[checksumOffset:], appendHex(buffer[:0], computeDocumentChecksum(key, document))) {
		return 0, fmt.Errorf("%w: key %q has a document that was not written to it: %.64q",
			ErrWrongAnswer, key, document)
	}
	return strconv.ParseUint(string(document[counterOffset:][:hashLength]), 16, 64)
}

func drawLogUniform(low, high float64, random *rand.Rand) int {
	return int(math.Round(low * math.Pow(high/low, random.Float64())))
}

func generateDocumentRows(first, end int, emit func(key, value []byte)) {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	for player := first; player < end; player++ {
		stateBytes := drawLogUniform(400, 2500, random)
		if random.IntN(16) == 0 {
			stateBytes = drawLogUniform(2500, maxDocumentBytes-maxElementBytes, random)
		}
		counter := random.Uint64()
		profile, state := appendDocumentKey(nil, player, profileSuffix), appendDocumentKey(nil, player, stateSuffix)
		emit(profile, newDocument(profile, counter, drawLogUniform(minDocumentBytes, 500, random), random))
		emit(state, newDocument(state, -counter, stateBytes, random))
	}
}

// drawDocuments selects both documents of one or two players, or the profiles of a match.
func (t *Transaction) drawDocuments() {
	suffixes, playerCount := []string{profileSuffix, stateSuffix}, 1
	t.IsLarge = t.random.IntN(matchPeriod) == 0
	if t.IsLarge {
		suffixes, playerCount = suffixes[:1], matchPlayerCount
	} else if t.random.IntN(5) < 2 {
		playerCount = 2
	}
	t.drawPlayers(playerCount)
	for _, player := range t.players {
		for _, suffix := range suffixes {
			start := len(t.keyBuffer)
			t.keyBuffer = appendDocumentKey(t.keyBuffer, player, suffix)
			t.Keys = append(t.Keys, t.keyBuffer[start:])
		}
	}
	t.WriteCount = len(t.Keys)
}

// editDocuments rewrites each document whole, with another counter.
func (t *Transaction) editDocuments(ctx context.Context, tx Txn) error {
	items, err := tx.GetMany(ctx, t.Keys)
	if err != nil {
		return err
	}
	return t.transferCounters(items, parseDocument, func(index int, counter uint64) {
		t.valueBuffer = sealDocument(t.Keys[index], append(t.valueBuffer[:0], items[index].Value...), counter)
		tx.Put(t.Keys[index], t.valueBuffer)
	})
}
