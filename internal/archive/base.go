package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	defaultPartBytes = 16 << 20
	// defaultParallelism applies to a base without a snapshot.
	defaultParallelism = 4
	// partsPerProgressWrite keeps the bytes written for progress linear in the size of the base: it is
	// written once the parts have grown by this fraction.
	partsPerProgressWrite = 256
)

var errPartFull = errors.New("part is full")

// newManifest returns a base that has read nothing. Its directory sorts by start, and then by time.
func newManifest(start Position, now int64) *manifest {
	directory := fmt.Sprintf("%s/%020d-%d", baseDirectory, start.Sequence, now)
	return &manifest{
		Directory: directory, Start: start, End: start, name: newManifestName(directory),
		Pending: []*pb.PageRequest{{}, {HasOutcomes: true}},
	}
}

// partResult is the progress of one range.
type partResult struct {
	request *pb.PageRequest
	name    string
	// end is the latest snapshot that the part has pages of.
	end Position
	// remainder is nil if the range is complete.
	remainder *pb.PageRequest
}

// takeBase reads the pending ranges of base, and publishes it once the log has reached its end.
func (a *Archiver) takeBase(ctx context.Context, base *manifest) error {
	slog.Info("taking a base", "directory", base.Directory, "resumed_parts", len(base.Parts))
	startTime := time.Now()
	if err := a.writePendingParts(ctx, base); err != nil {
		return err
	}
	// A write that failed may have published the manifest, so a repetition keeps its end.
	if base.ExpiryClockLag == nil {
		base.End.Time, base.ExpiryClockLag = a.cluster.Now(), new(a.cluster.GetExpiryClockLag())
	}
	if err := a.waitUntilArchived(ctx, base.End); err != nil {
		return err
	}
	if err := a.putJSON(ctx, base.name, base); err != nil {
		return err
	} else if err := a.copyManifest(ctx, base); err != nil {
		return err
	}
	slog.Info("base is complete", "directory", base.Directory, "parts", len(base.Parts), "restorable_from", base.End,
		"duration", time.Since(startTime))
	return nil
}

// copyManifest gives a base a manifestName, which is the only name that earlier releases read.
func (r *repository) copyManifest(ctx context.Context, base *manifest) error {
	name := path.Join(base.Directory, manifestName)
	encoded, err := json.Marshal(base)
	if err != nil {
		return err
	}
	data := r.encodeObject(name, txn.AppendBytes(nil, encoded))
	return recordWrite(name, data, objectstore.PutIfAbsent(ctx, r.objects, name, data))
}

// writeParts is writePendingParts without a snapshot. It reads one part of each pending range at a time, and splits
// ranges while workers are idle.
func (a *Archiver) writeParts(ctx context.Context, base *manifest) error {
	ctx, cancel := context.WithCancel(ctx)
	group, ctx := errgroup.WithContext(ctx)
	defer func() { cancel(); _ = group.Wait() }()
	limiter := newRateLimiter(chooseRate(a.config.BytesPerSecond, minBaseBytesPerSecond, nil))
	parallelism := cmp.Or(a.config.Parallelism, defaultParallelism)
	// There are never more pending ranges than this, so no worker blocks.
	results := make(chan partResult, max(parallelism, len(base.Pending)))
	startPart := func(request *pb.PageRequest) {
		group.Go(func() error {
			return retry(ctx, "read a part of the base", func() error {
				result, err := a.writePart(ctx, base.Directory, base.Start.Time, request, limiter)
				if err == nil {
					results <- result
				}
				return err
			})
		})
	}
	for _, request := range base.Pending {
		startPart(request)
	}
	for savedCount := len(base.Parts); len(base.Pending) > 0; {
		var result partResult
		select {
		case result = <-results:
		case <-ctx.Done():
			return errors.Join(ctx.Err(), group.Wait())
		}
		base.Parts = append(base.Parts, result.name)
		base.End.Sequence = max(base.End.Sequence, result.end.Sequence)
		base.End.Version = max(base.End.Version, result.end.Version)
		base.Pending = slices.DeleteFunc(
			base.Pending,
			func(request *pb.PageRequest) bool { return request == result.request },
		)
		for _, request := range a.splitRange(ctx, result.remainder, len(base.Pending)+2 <= parallelism) {
			base.Pending = append(base.Pending, request)
			startPart(request)
		}
		if len(base.Parts) > savedCount+savedCount/partsPerProgressWrite && len(base.Pending) > 0 {
			if err := a.putJSON(ctx, path.Join(base.Directory, progressName), base); err != nil {
				return err
			}
			savedCount = len(base.Parts)
		}
	}
	return nil
}

// writePart writes the first pages of request. The name is random, so another archiver cannot replace the part.
func (a *Archiver) writePart(
	ctx context.Context, directory string, baseStartTime int64, request *pb.PageRequest, limiter *rate.Limiter,
) (partResult, error) {
	result := partResult{request: request, name: path.Join(directory, partPrefix+rand.Text())}
	a.partStarts.Store(&result, a.archived.Load().Sequence)
	defer a.partStarts.Delete(&result)
	var records []byte
	minVersion := uint64(math.MaxUint64)
	err := a.cluster.ReadPages(ctx, request, func(page *pb.Dump) (err error) {
		result.end.Sequence = max(result.end.Sequence, page.Sequence)
		result.end.Version, minVersion = max(result.end.Version, page.Version), min(minVersion, page.Version)
		if records, err = appendMessage(records, page); err != nil {
			return err
		} else if err := waitForBytes(ctx, limiter, page.SizeVT()); err != nil {
			return err
		}
		isInRange := len(page.ResumeKey) > 0 && txn.Range{End: request.End}.Contains(page.ResumeKey)
		if len(records) < a.config.partBytes || page.Last || !isInRange || len(page.ResumeKey) > txn.MaxKeyBytes {
			return nil
		}
		result.remainder = &pb.PageRequest{HasOutcomes: request.HasOutcomes, Start: page.ResumeKey, End: request.End}
		return errPartFull
	})
	if err != nil && !errors.Is(err, errPartFull) {
		return result, err
	}
	return result, a.putRows(ctx, result.name, a.encodeObject(result.name, records), minVersion, baseStartTime)
}

// splitRange returns ranges that cover request, which may be nil: two if maySplit and it has a midpoint.
func (a *Archiver) splitRange(ctx context.Context, request *pb.PageRequest, maySplit bool) []*pb.PageRequest {
	if request == nil {
		return nil
	}
	if maySplit {
		middle := findMidpoint(request.Start, a.findLastKey(ctx, request))
		if bytes.Compare(request.Start, middle) < 0 && (txn.Range{End: request.End}).Contains(middle) {
			lower, upper := request.CloneVT(), request.CloneVT()
			lower.End, upper.Start = middle, middle
			return []*pb.PageRequest{lower, upper}
		}
	}
	return []*pb.PageRequest{request}
}

// findLastKey estimates the last key or ID of request. It returns nil if it cannot, which prevents the split.
func (a *Archiver) findLastKey(ctx context.Context, request *pb.PageRequest) []byte {
	if request.HasOutcomes && len(request.End) > 0 {
		return request.End
	} else if request.HasOutcomes {
		id := txn.NewID(a.cluster.Now())
		return id[:]
	}
	scan := &pb.ScanRange{Start: request.Start, End: request.End, Limit: 1, Reverse: true}
	if result, err := a.cluster.Read(ctx, &pb.ReadRequest{Scan: scan}); err == nil && len(result.Rows) > 0 {
		return result.Rows[0].Key
	}
	return nil
}

// findMidpoint returns the mean of two keys, taken as fractions in base 256.
func findMidpoint(first, last []byte) []byte {
	length := max(len(first), len(last))
	sum := new(big.Int)
	for _, key := range [][]byte{first, last} {
		sum.Add(sum, new(big.Int).SetBytes(slices.Concat(key, make([]byte, length-len(key)))))
	}
	return sum.Rsh(sum, 1).FillBytes(make([]byte, length))
}
