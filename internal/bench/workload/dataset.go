package workload

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv"
)

// The shape of the data set.
const (
	// ItemsPerPlayer is the number of keys that a player starts with.
	ItemsPerPlayer = 10
	// MaxPlayerCount is within what the eight digits in a key allow.
	MaxPlayerCount = 2_000_000_000
	// RowFormat changes with the rows of GenerateRows, so that no load is resumed with others.
	RowFormat = 1
	// ValueBytes is the length of a value, except in the mixed workload.
	ValueBytes = 100
	// CounterCount is the number of counters of the hotkey workload.
	CounterCount = 1000
)

// The first digit of a player's number continues with letters, which keeps the keys' order and length. From
// shortPlayerCount on it is a lowercase letter, and the next two digits have the letters of leadingDigits too.
const (
	leadingDigits     = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	leadingDigitValue = 10_000_000
	shortPlayerCount  = len(leadingDigits) * leadingDigitValue
)

// A value is a counter, a checksum, and random bytes up to the constant bytes that form the second
// half of what follows the counter. At 100 bytes, the checksum is 8 of the 46 random bytes.
const (
	counterBytes  = 8
	headerBytes   = counterBytes + 8
	minValueBytes = 20
	constantByte  = 'x'
)

// Dataset is the initial rows of some workloads. Data sets have disjoint keys.
type Dataset struct {
	// MarkerPrefix begins the keys that record what is loaded.
	MarkerPrefix  string
	RowsPerPlayer int
	// GenerateRows passes the rows of the players from first up to end to emit, which may keep them.
	// Their counters sum to zero.
	GenerateRows func(first, end int, emit func(key, value []byte))
	// ListRanges returns the share of the keys that corresponds to those of playerCount players.
	ListRanges func(first, end, playerCount int) []seqkv.Range
	// AddRow adds one row to totals, or fails with ErrWrongAnswer.
	AddRow func(totals *Totals, key, value []byte) error
}

var playerDataset = Dataset{
	MarkerPrefix: "bench/", RowsPerPlayer: ItemsPerPlayer, GenerateRows: GenerateRows, AddRow: (*Totals).AddRow,
	ListRanges: func(first, end, _ int) []seqkv.Range { return []seqkv.Range{GetKeyRange(first, end)} },
}

// GetDataset returns the data set of the workload with the given name.
func GetDataset(name string) *Dataset {
	switch name {
	case Market:
		return &marketDataset
	case Documents:
		return &documentDataset
	case Blobs:
		return &blobDataset
	default:
		return &playerDataset
	}
}

// GetSplitKeys returns the keys that split the rows of playerCount players into shardCount shards.
func (d *Dataset) GetSplitKeys(playerCount, shardCount int) (keys []string) {
	// The blobs are left in the first shard.
	familyCount := len(d.ListRanges(0, playerCount, playerCount))
	if d == &blobDataset {
		familyCount = 1
	}
	for index := 1; index < shardCount; index++ {
		position := familyCount * playerCount * index / shardCount
		ranges := d.ListRanges(position%playerCount, playerCount, playerCount)
		keys = append(keys, string(ranges[position/playerCount].Start))
	}
	return keys
}

// ErrWrongAnswer marks data that no serial execution of the workload produces.
var ErrWrongAnswer = errors.New("wrong answer")

func appendDigits(buffer []byte, number, width int) []byte {
	buffer = append(buffer, "00000000"[:width]...)
	for index := len(buffer) - 1; number > 0; index, number = index-1, number/10 {
		buffer[index] = byte('0' + number%10)
	}
	return buffer
}

// AppendPlayerPrefix appends "player/%08d/". player must be below MaxPlayerCount.
func AppendPlayerPrefix(buffer []byte, player int) []byte {
	if excess := player - shortPlayerCount; excess >= 0 {
		const base, decimalValue = len(leadingDigits), 100_000
		high := excess / decimalValue
		buffer = append(append(buffer, "player/"...), byte('a'+high/base/base), leadingDigits[high/base%base], leadingDigits[high%base])
		return append(appendDigits(buffer, excess%decimalValue, 5), '/')
	}
	buffer = append(append(buffer, "player/"...), leadingDigits[player/leadingDigitValue])
	return append(appendDigits(buffer, player%leadingDigitValue, 7), '/')
}

// GetKeyRange returns the keys of the players from first up to end.
func GetKeyRange(first, end int) seqkv.Range {
	return seqkv.Range{
		Start: AppendPlayerPrefix(nil, first), End: seqkv.PrefixRange(AppendPlayerPrefix(nil, end-1)).End,
	}
}

func appendItemKey(buffer []byte, player int, item uint64) []byte {
	return strconv.AppendUint(append(AppendPlayerPrefix(buffer, player), "item/"...), item, 10)
}

// AppendCounterKey appends the key of the hot counter with the given index.
func AppendCounterKey(buffer []byte, index int) []byte {
	return appendDigits(append(buffer, "bench/counter/"...), index, 4)
}

func computeChecksum(key []byte, counter uint64, length int) uint64 {
	return xxh3.HashSeed(key, counter+uint64(length))
}

func appendValue(buffer, key []byte, counter uint64, length int, random *rand.Rand) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, length+8)
	buffer = binary.LittleEndian.AppendUint64(buffer, counter)
	buffer = binary.LittleEndian.AppendUint64(buffer, computeChecksum(key, counter, length))
	constantStart := start + max(headerBytes, (length+counterBytes)/2)
	for len(buffer) < constantStart {
		buffer = binary.LittleEndian.AppendUint64(buffer, random.Uint64())
	}
	buffer = buffer[:start+length]
	for index := constantStart; index < len(buffer); {
		index += copy(buffer[index:], constantBytes)
	}
	return buffer
}

var constantBytes = bytes.Repeat([]byte{constantByte}, 256)

// ParseValue returns the counter in value. It fails with ErrWrongAnswer unless the workload wrote
// that counter, in a value of that length, to key.
func ParseValue(key, value []byte) (uint64, error) {
	if len(value) < minValueBytes {
		return 0, fmt.Errorf("%w: key %q has %d bytes, expected at least %d", ErrWrongAnswer, key,
			len(value), minValueBytes)
	}
	counter := binary.LittleEndian.Uint64(value)
	if binary.LittleEndian.Uint64(value[counterBytes:]) != computeChecksum(key, counter, len(value)) ||
		value[len(value)-1] != constantByte {
		return 0, fmt.Errorf("%w: key %q has a value that was not written to it: %.32x", ErrWrongAnswer, key, value)
	}
	return counter, nil
}

// GenerateRows passes the initial rows of the players from first up to end to emit, in key order.
// The counters of each player sum to zero modulo 2^64, so those of every data set do. emit may keep
// its arguments.
func GenerateRows(first, end int, emit func(key, value []byte)) {
	const maxKeyBytes = len("player/00000000/item/0")
	var generator RowGenerator
	buffer := make([]byte, 0, (end-first)*ItemsPerPlayer*(maxKeyBytes+ValueBytes))
	for player := first; player < end; player++ {
		generator.GeneratePlayer(player, func(key, value []byte) {
			row := append(append(buffer, key...), value...)
			buffer = row[len(row):]
			emit(slices.Clip(row[:len(key)]), slices.Clip(row[len(key):]))
		})
	}
}

// RowGenerator has the reusable memory of GeneratePlayer. The zero value is ready for use.
type RowGenerator struct {
	source     rand.PCG
	key, value []byte
}

// GeneratePlayer is GenerateRows for one player, but reuses the arguments of emit. The rows depend only on player, because
// the copies of a bulk load can get them from different attempts.
func (g *RowGenerator) GeneratePlayer(player int, emit func(key, value []byte)) {
	g.source.Seed(uint64(player), RowFormat)
	random := rand.New(&g.source)
	var sum uint64
	for item := range uint64(ItemsPerPlayer) {
		counter := random.Uint64()
		if item == ItemsPerPlayer-1 {
			counter = -sum
		}
		sum += counter
		g.key = appendItemKey(g.key[:0], player, item)
		g.value = appendValue(g.value[:0], g.key, counter, ValueBytes, random)
		emit(g.key, g.value)
	}
}

// Totals are the quantities that every workload conserves.
type Totals struct {
	RowCount int64 `json:"row_count"`
	// Sum is the sum of the counters modulo 2^64.
	Sum uint64 `json:"sum,string"`
}

// AddRow adds one row, or fails with ErrWrongAnswer.
func (t *Totals) AddRow(key, value []byte) error {
	counter, err := ParseValue(key, value)
	t.Add(Totals{RowCount: 1, Sum: counter})
	return err
}

// Add adds the totals of other rows.
func (t *Totals) Add(other Totals) {
	t.RowCount += other.RowCount
	t.Sum += other.Sum
}

// Check returns an error unless t has the totals of a whole data set of playerCount players.
func (t *Totals) Check(dataset *Dataset, playerCount int) error {
	if expected := int64(playerCount) * int64(dataset.RowsPerPlayer); t.RowCount != expected {
		return fmt.Errorf("the data set has %d rows, expected %d", t.RowCount, expected)
	}
	if t.Sum != 0 {
		return fmt.Errorf("the counters sum to %d, expected 0", int64(t.Sum))
	}
	return nil
}
