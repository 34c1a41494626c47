package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Every object says by itself what it covers, and no object depends on the writer of another. So
// archivers need no lock, and segments may overlap. See journal/archive.md.

const (
	// clusterDirectory has one empty object, which is named after the cluster.
	clusterDirectory = "cluster"
	baseDirectory    = "base"
	logDirectory     = "log"
	// headName has a position that the log has reached, which reveals the loss of its last segments.
	headName = "head"
	// A base has progressName until it is complete, and then manifestName. Each archiver that completes it first writes
	// that with a random suffix, because another may complete it too, and replace it by one with a later End.
	manifestName = "manifest"
	progressName = "progress"
	partPrefix   = "range-"

	// maxManifestAttempts limits the reads of a manifest that is listed but absent.
	maxManifestAttempts = 10

	segmentPrefixFormat = logDirectory + "/%020d"
	segmentNameFormat   = segmentPrefixFormat + "-%d-%d-%d-%d-%d"
)

// baseObjectPattern matches the names that archivers write in baseDirectory.
var baseObjectPattern = regexp.MustCompile(fmt.Sprintf(`^%s/\d{20}-\d+/(%s(-[A-Z2-7]+)?|%s|%s[A-Z2-7]+)$`,
	baseDirectory, manifestName, progressName, partPrefix))

func newManifestName(directory string) string {
	return path.Join(directory, manifestName+"-"+rand.Text())
}

func isManifest(name string) bool { return strings.HasPrefix(path.Base(name), manifestName) }

// Position is the state after one batch.
type Position struct {
	Sequence, Version uint64
	// Time is a cluster time at which the state was current.
	Time int64
}

func (p Position) String() string {
	return fmt.Sprintf("version %d (%s)", p.Version, time.UnixMicro(p.Time).UTC().Format(time.RFC3339Nano))
}

// comparePositions puts the history after a forced recovery last. That uses sequences again, but has higher versions.
func comparePositions(a, b Position) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Sequence, b.Sequence))
}

func getPositionAfter(batch *pb.ChangeBatch) Position {
	return Position{Sequence: batch.Sequence, Version: batch.LastVersion, Time: batch.Time}
}

// segment is an object with the batches after start through end, as pb.ChangeBatch records.
type segment struct{ start, end Position }

func (s segment) getName() string {
	return fmt.Sprintf(segmentNameFormat,
		s.end.Sequence, s.end.Version, s.end.Time, s.start.Sequence, s.start.Version, s.start.Time)
}

func parseSegmentName(name string) (s segment, isValid bool) {
	_, err := fmt.Sscanf(name, segmentNameFormat,
		&s.end.Sequence, &s.end.Version, &s.end.Time, &s.start.Sequence, &s.start.Version, &s.start.Time)
	return s, err == nil && s.start.Sequence < s.end.Sequence && s.getName() == name
}

// manifest describes a base. Each page of a base is from some snapshot between Start and End, so the
// base with the log from Start gives the exact state of any version from End on.
type manifest struct {
	Directory  string
	Start, End Position
	// ExpiryClockLag is that at End. Without it, Start and End are dated by the expiry clock.
	ExpiryClockLag *int64 `json:",omitempty"`
	// Parts are objects of pb.Dump records.
	Parts []string
	// Summaries describe Parts if they are as many. A base without a snapshot has none.
	Summaries []partSummary `json:",omitempty"`
	// Pending are the ranges that no part covers yet.
	Pending []*pb.PageRequest `json:",omitempty"`

	// name is the object that has this manifest once the base is complete.
	name string
}

func compareEnds(a, b *manifest) int {
	return cmp.Or(comparePositions(a.End, b.End), cmp.Compare(a.End.Time, b.End.Time))
}

// catalog is the content of an archive at one time.
type catalog struct {
	// segments are ordered by their end.
	segments []segment
	// bases are the complete ones that have all of their parts, and unfinished the others that have. Both
	// are ordered by their start, and the manifests of one base by their end.
	bases, unfinished []*manifest
	// baseObjects has the names of the objects of each base directory.
	baseObjects map[string][]string
	// startVersions are the recorded starts in ascending order.
	startVersions []uint64
	// head is the highest position that the archive has claimed to have.
	head Position
	// damage has an error for each base that is unusable.
	damage error
}

// headRecord is the content of headName.
type headRecord struct {
	Position
	// MaintainsStart is false if the writer is an earlier release, whose retention leaves the recorded start stale.
	MaintainsStart bool
	// IsStartStale is set while the writer shares the archive with such a release.
	IsStartStale bool `json:",omitempty"`
}

func (r *repository) loadCatalog(ctx context.Context) (*catalog, error) {
	c := &catalog{baseObjects: map[string][]string{}}
	// The head and the manifests are written after the segments that they rely on, so they are read before.
	var head headRecord
	headErr := r.withMediaChecks().getJSON(ctx, headName, &head)
	if headErr != nil && !errors.Is(headErr, ErrDamaged) {
		return nil, headErr
	}
	c.head = head.Position
	if err := r.loadBases(ctx, c); err != nil {
		return nil, err
	}
	var err error
	if c.segments, err = r.listSegments(ctx, 0); err != nil {
		return nil, err
	} else if len(c.segments) > 0 {
		c.raiseHead(c.segments[len(c.segments)-1].end)
	}
	if headErr == nil && (!head.MaintainsStart || head.IsStartStale) {
		return c, nil
	}
	// The retention raises the start before it deletes, so that is read last.
	if c.startVersions, err = r.listStartVersions(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

// listSegments returns the segments that end at minSequence or later, ordered by their end.
func (r *repository) listSegments(ctx context.Context, minSequence uint64) (segments []segment, err error) {
	var startAfter string
	if minSequence > 0 {
		startAfter = fmt.Sprintf(segmentPrefixFormat, minSequence)
	}
	names, err := r.objects.List(ctx, logDirectory, startAfter)
	slices.Sort(names)
	for _, name := range names {
		if s, isValid := parseSegmentName(name); isValid {
			segments = append(segments, s)
		}
	}
	slices.SortStableFunc(segments, func(a, b segment) int { return comparePositions(a.end, b.end) })
	return segments, err
}

// findLogEnd returns the end of the last segment, or known if that is later.
func (r *repository) findLogEnd(ctx context.Context, known Position) (Position, error) {
	segments, err := r.listSegments(ctx, known.Sequence+1)
	if err != nil || len(segments) == 0 || comparePositions(segments[len(segments)-1].end, known) < 0 {
		return known, err
	}
	return segments[len(segments)-1].end, nil
}

func (c *catalog) countObjects() int {
	count := len(c.segments)
	for _, names := range c.baseObjects {
		count += len(names)
	}
	return count
}

func (c *catalog) raiseHead(position Position) {
	if comparePositions(position, c.head) > 0 {
		c.head = position
	}
}

func hasName(sorted []string, name string) bool {
	_, isFound := slices.BinarySearch(sorted, name)
	return isFound
}

func (r *repository) loadBases(ctx context.Context, c *catalog) error {
	names, err := r.objects.List(ctx, baseDirectory, "")
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !baseObjectPattern.MatchString(name) })
	slices.Sort(names)
	hasObject := func(name string) bool { return hasName(names, name) }
	for _, name := range names {
		directory, file := path.Dir(name), path.Base(name)
		c.baseObjects[directory] = append(c.baseObjects[directory], name)
		// Manifests sort first in their directory.
		if !isManifest(name) && (file != progressName || isManifest(c.baseObjects[directory][0])) {
			continue
		}
		base := &manifest{name: name}
		err := r.getListedManifest(ctx, base)
		missing := slices.DeleteFunc(slices.Clone(base.Parts), hasObject)
		if len(missing) > 0 && !isManifest(name) {
			// The progress of a running base can be later than the listing.
			later, err := r.objects.List(ctx, directory, "")
			if err != nil {
				return err
			}
			slices.Sort(later)
			missing = slices.DeleteFunc(missing, func(part string) bool { return hasName(later, part) })
		}
		if len(missing) > 0 {
			err = newDamageError(missing[0], fs.ErrNotExist)
		}
		switch {
		case errors.Is(err, ErrDamaged):
			c.damage = errors.Join(c.damage, err)
		case err != nil:
			return err
		case isManifest(name):
			c.bases = append(c.bases, base)
			c.raiseHead(base.End)
		default:
			base.name = newManifestName(directory)
			c.unfinished = append(c.unfinished, base)
		}
	}
	slices.SortFunc(c.bases, func(a, b *manifest) int {
		return cmp.Or(cmp.Compare(a.Directory, b.Directory), compareEnds(a, b))
	})
	// A base has two copies of its manifest.
	c.bases = slices.CompactFunc(c.bases, func(a, b *manifest) bool {
		return a.Directory == b.Directory && a.End == b.End && slices.Equal(a.Parts, b.Parts)
	})
	return nil
}

// getListedManifest repeats the read of a manifest that is absent but still listed, because a proxy may have sent the 404.
func (r *repository) getListedManifest(ctx context.Context, base *manifest) error {
	for attemptCount := 1; ; attemptCount++ {
		err := r.getJSON(ctx, base.name, base)
		if !errors.Is(err, fs.ErrNotExist) || attemptCount == maxManifestAttempts {
			return err
		} else if names, listErr := r.objects.List(ctx, path.Dir(base.name), ""); listErr != nil {
			return listErr
		} else if !slices.Contains(names, base.name) || objectstore.HasDeleteMarker(ctx, unwrapStore(r.objects), base.name) {
			return err
		} else if !wakeup.Sleep(ctx, retryDelay) {
			return ctx.Err()
		}
	}
}

// findChain returns the segments that continue start without a gap, and the position after them.
func (c *catalog) findChain(start Position) (chain []segment, end Position) {
	end = start
	for _, s := range c.segments {
		if comparePositions(s.start, end) <= 0 && comparePositions(end, s.end) < 0 {
			chain, end = append(chain, s), s.end
		}
	}
	return chain, end
}

// reaches reports whether the log continues base without a gap through the batch with sequence.
func (c *catalog) reaches(base *manifest, sequence uint64) bool {
	_, end := c.findChain(base.Start)
	return end.Sequence >= sequence && end.Version >= base.End.Version
}

// loadSegment returns the batches of s, which it has checked.
func (r *repository) loadSegment(ctx context.Context, s segment) (batches []*pb.ChangeBatch, err error) {
	position := s.start
	var event txn.Event
	err = r.getRecords(ctx, s.getName(), func(record []byte) error {
		batch := &pb.ChangeBatch{}
		if err := cmp.Or(batch.UnmarshalVTUnsafe(record), checkContinuity(position, batch)); err != nil {
			return err
		}
		for _, encoded := range batch.Events {
			if err := event.Decode(encoded); err != nil {
				return err
			}
		}
		batches, position = append(batches, batch), getPositionAfter(batch)
		return checkChunk(&pb.Dump{Outcomes: batch.Outcomes})
	})
	if err == nil && position != s.end {
		err = newDamageError(s.getName(), fmt.Errorf("it ends at batch %d", position.Sequence))
	}
	return batches, err
}

func checkContinuity(position Position, batch *pb.ChangeBatch) error {
	if batch.Sequence != position.Sequence+1 || batch.FirstVersion != position.Version+1 {
		return fmt.Errorf("batch %d with first version %d does not follow batch %d at version %d",
			batch.Sequence, batch.FirstVersion, position.Sequence, position.Version)
	}
	return nil
}

// loadPart returns the pages of one part of a base, which it has checked.
func (r *repository) loadPart(ctx context.Context, name string) (pages []*pb.Dump, err error) {
	err = r.getRecords(ctx, name, func(record []byte) error {
		page := &pb.Dump{}
		pages = append(pages, page)
		return cmp.Or(page.UnmarshalVTUnsafe(record), checkChunk(page))
	})
	return pages, err
}
