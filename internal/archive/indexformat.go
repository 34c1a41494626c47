package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/seqkv/seqkv/internal/archive/postings"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// The history index is a tiered LSM tree of postings. Like a segment, each of its objects says by its name what it
// covers, so several archivers need no lock. All of it can be recomputed. See journal/history-index.md.

const (
	// indexDirectory has few objects, because every query lists it. postingDirectory has the files of the runs.
	indexDirectory   = "index"
	postingDirectory = "postings"

	indexNameFormat = "%c%d-%d-%d-%d-%d-%d-%d-%d"
	// The name of a file of postings is that of its run, fileSeparator, one of these letters and its index.
	fileSeparator               = "_"
	keyFileLetter, deleteLetter = "k", "d"
)

// indexKind is the first letter of the name of an indexObject.
type indexKind rune

const (
	// kindRun has the postings of the commits after start through end.
	kindRun indexKind = 'r'
	// kindBase has the first key of each part of a base.
	kindBase indexKind = 'b'
	// kindGap is empty. It says that the log lacks the commits after start through end.
	kindGap indexKind = 'g'
	// kindStart is empty. The log begins at its end.
	kindStart indexKind = 's'
)

// indexObject is the name of an object in indexDirectory.
type indexObject struct {
	kind indexKind
	// level is the number of merges that have produced a run.
	level      int
	start, end Position
	// creationTime distinguishes two runs of the same commits.
	creationTime int64
}

func (o indexObject) getFileName() string {
	return fmt.Sprintf(indexNameFormat, o.kind, o.level, o.start.Sequence, o.start.Version, o.start.Time,
		o.end.Sequence, o.end.Version, o.end.Time, o.creationTime)
}

func (o indexObject) getName() string { return path.Join(indexDirectory, o.getFileName()) }

func (o indexObject) getPostingFileName(letter string, index int) string {
	return fmt.Sprint(postingDirectory, "/", o.getFileName(), fileSeparator, letter, index)
}

func (o indexObject) covers(start, end Position) bool {
	return comparePositions(o.start, start) <= 0 && comparePositions(end, o.end) <= 0
}

func parseIndexFileName(fileName string) (o indexObject, isValid bool) {
	_, err := fmt.Sscanf(fileName, indexNameFormat, &o.kind, &o.level, &o.start.Sequence, &o.start.Version, &o.start.Time,
		&o.end.Sequence, &o.end.Version, &o.end.Time, &o.creationTime)
	return o, err == nil && o.getFileName() == fileName
}

func isPostingFile(name string) bool { return strings.HasPrefix(name, postingDirectory+"/") }

// parsePostingFileName returns the run that the object with name belongs to.
func parsePostingFileName(name string) (run indexObject, isValid bool) {
	fileName, _, _ := strings.Cut(path.Base(name), fileSeparator)
	run, isValid = parseIndexFileName(fileName)
	return run, isValid && isPostingFile(name)
}

// indexListing has the objects of each kind, ordered by their start.
type indexListing map[indexKind][]indexObject

func (r *repository) listIndex(ctx context.Context) (indexListing, error) {
	names, err := r.objects.List(ctx, indexDirectory, "")
	listing := indexListing{}
	for _, name := range names {
		if object, isValid := parseIndexFileName(path.Base(name)); isValid {
			listing[object.kind] = append(listing[object.kind], object)
		}
	}
	for _, objects := range listing {
		slices.SortFunc(objects, compareStarts)
	}
	return listing, err
}

func compareStarts(a, b indexObject) int {
	return cmp.Or(comparePositions(a.start, b.start), comparePositions(a.end, b.end))
}

// divideRuns returns the runs that are needed, ordered by their start, and the others. A run is redundant if runs of a
// higher level, or later ones of its own, cover it. So archivers that know different runs never delete all copies.
func divideRuns(runs []indexObject) (needed, redundant []indexObject) {
	for _, run := range slices.SortedFunc(slices.Values(runs), func(a, b indexObject) int {
		return cmp.Or(cmp.Compare(b.level, a.level), cmp.Compare(b.creationTime, a.creationTime), compareStarts(a, b))
	}) {
		position := run.start
		for _, other := range needed {
			if other.covers(position, position) {
				position = other.end
			}
		}
		if comparePositions(position, run.end) >= 0 {
			redundant = append(redundant, run)
		} else {
			index, _ := slices.BinarySearchFunc(needed, run, compareStarts)
			needed = slices.Insert(needed, index, run)
		}
	}
	return needed, redundant
}

// sortedFiles are objects whose postings or rows ascend from one to the next.
type sortedFiles struct {
	// bounds has the first posting or key of each file. That of the first is empty, so a small run names no key.
	bounds  []postings.Posting
	getName func(index int) string
}

func (f *sortedFiles) addBound(bound postings.Posting) {
	if len(f.bounds) == 0 {
		bound = postings.Posting{}
	}
	f.bounds = append(f.bounds, bound)
}

func (f *sortedFiles) encodeBounds() (encoded []byte) {
	for _, bound := range f.bounds {
		encoded = binary.AppendUvarint(txn.AppendBytes(encoded, bound.Key), bound.Version)
	}
	return encoded
}

func (f *sortedFiles) decodeBounds(encoded []byte) {
	for reader := txn.NewReader(encoded); reader.Len() > 0; {
		f.bounds = append(f.bounds, postings.Posting{Key: reader.ReadBytes(), Version: reader.ReadUvarint()})
	}
}

// runManifest is the content of a kindRun object. It has one record for each field.
type runManifest struct {
	keyFiles, deleteFiles sortedFiles
	// prefixLengths are those of the range deletes, in ascending order.
	prefixLengths []int
	// encodedSegments come from encodeSegments. A run can have 100,000, and a query needs those of few runs.
	encodedSegments []byte
}

func newRunManifest(run indexObject) *runManifest {
	m := &runManifest{}
	m.keyFiles.getName = func(index int) string { return run.getPostingFileName(keyFileLetter, index) }
	m.deleteFiles.getName = func(index int) string { return run.getPostingFileName(deleteLetter, index) }
	return m
}

func (m *runManifest) encodeRecords() (records []byte) {
	var lengths []byte
	for _, length := range m.prefixLengths {
		lengths = binary.AppendUvarint(lengths, uint64(length))
	}
	for _, record := range [][]byte{m.keyFiles.encodeBounds(), m.deleteFiles.encodeBounds(), lengths, m.encodedSegments} {
		records = txn.AppendBytes(records, record)
	}
	return records
}

func (r *repository) loadRunManifest(ctx context.Context, run indexObject) (*runManifest, error) {
	records, err := r.loadContent(ctx, run.getName())
	if err != nil {
		return nil, err
	}
	m, reader := newRunManifest(run), txn.NewReader(records)
	m.keyFiles.decodeBounds(reader.ReadBytes())
	m.deleteFiles.decodeBounds(reader.ReadBytes())
	for lengths := txn.NewReader(reader.ReadBytes()); lengths.Len() > 0; {
		m.prefixLengths = append(m.prefixLengths, int(lengths.ReadUvarint()))
	}
	if m.encodedSegments = reader.ReadBytes(); reader.Failed() {
		return nil, newDamageError(run.getName(), errors.New("a record is missing"))
	}
	return m, nil
}

// encodeSegments stores the start and the end of each segment as differences from the position before.
func encodeSegments(segments []segment) (encoded []byte) {
	var previous Position
	for _, s := range segments {
		for _, next := range []Position{s.start, s.end} {
			encoded = binary.AppendVarint(encoded, int64(next.Sequence-previous.Sequence))
			encoded = binary.AppendVarint(encoded, int64(next.Version-previous.Version))
			encoded, previous = binary.AppendVarint(encoded, next.Time-previous.Time), next
		}
	}
	return encoded
}

// decodeSegments returns the segments that have any of the ascending versions, or all if that is nil.
func (m *runManifest) decodeSegments(versions []uint64) (segments []segment) {
	reader := txn.NewReader(m.encodedSegments)
	var position Position
	readPosition := func() Position {
		position.Sequence += uint64(reader.ReadVarint())
		position.Version += uint64(reader.ReadVarint())
		position.Time += reader.ReadVarint()
		return position
	}
	for reader.Len() > 0 {
		s := segment{start: readPosition(), end: readPosition()}
		if index, _ := slices.BinarySearch(versions, s.start.Version+1); versions == nil ||
			(index < len(versions) && versions[index] <= s.end.Version) {
			segments = append(segments, s)
		}
	}
	return segments
}

// baseIndex is the content of a kindBase object: a record with the bounds, and one with each name.
type baseIndex struct {
	sortedFiles
	names []string
}

func newBaseIndex() *baseIndex {
	b := &baseIndex{}
	b.getName = func(index int) string { return b.names[index] }
	return b
}

func getBaseObject(base *manifest) indexObject {
	return indexObject{kind: kindBase, start: base.Start, end: base.End}
}

// buildBaseIndex reads the parts of base if that has no summaries.
func (r *repository) buildBaseIndex(ctx context.Context, base *manifest) (*baseIndex, error) {
	firstKeys := map[string][]byte{}
	if len(base.Summaries) == len(base.Parts) {
		for index, summary := range base.Summaries {
			if summary.RowBytes > 0 {
				firstKeys[base.Parts[index]] = summary.FirstKey
			}
		}
	} else if err := visitInOrder(ctx, base.Parts, r.loadPart, func(name string, pages []*pb.Dump) error {
		for _, page := range pages {
			for _, row := range page.Rows {
				if first := firstKeys[name]; first == nil || bytes.Compare(row.Key, first) < 0 {
					firstKeys[name] = bytes.Clone(row.Key)
				}
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	b := newBaseIndex()
	b.names = slices.SortedFunc(maps.Keys(firstKeys), func(x, y string) int { return bytes.Compare(firstKeys[x], firstKeys[y]) })
	for _, name := range b.names {
		b.addBound(postings.Posting{Key: firstKeys[name]})
	}
	return b, nil
}

func (b *baseIndex) encodeRecords() []byte {
	records := txn.AppendBytes(nil, b.encodeBounds())
	for _, name := range b.names {
		records = txn.AppendBytes(records, []byte(name))
	}
	return records
}

func (r *repository) loadBaseIndex(ctx context.Context, base indexObject) (*baseIndex, error) {
	records, err := r.loadContent(ctx, base.getName())
	b, reader := newBaseIndex(), txn.NewReader(records)
	b.decodeBounds(reader.ReadBytes())
	for range b.bounds {
		b.names = append(b.names, string(reader.ReadBytes()))
	}
	return b, err
}
