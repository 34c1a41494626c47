package store

import (
	"context"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// partCount is the number of parts of a refused request. Each refusal wastes a read.
const partCount = 8

// ReadFunc serves one request.
type ReadFunc func(context.Context, *pb.ReadRequest) (*pb.ReadResult, error)

// ReadInParts calls read, and splits a request for outcomes alone while the store refuses its size.
// One outcome can be as large as its transaction, and the sender of a request cannot know that. The
// result has the version and the sequence of the oldest part. If request.MaxBytes is set, the result
// lacks the parts after those that reach that size.
func ReadInParts(ctx context.Context, read ReadFunc, request *pb.ReadRequest) (*pb.ReadResult, error) {
	result, err := read(ctx, request)
	ids := request.OutcomeIds
	if !txn.IsResultTooLarge(err) || len(ids) < 2 || len(request.Keys) > 0 || request.Scan != nil {
		return result, err
	}
	var merged *pb.ReadResult
	for part := range slices.Chunk(ids, (len(ids)+partCount-1)/partCount) {
		partRequest := &pb.ReadRequest{
			OutcomeIds: part, Version: request.Version, MinSequence: request.MinSequence, MaxBytes: request.MaxBytes,
		}
		if result, err = ReadInParts(ctx, read, partRequest); err != nil {
			return nil, err
		}
		if merged == nil {
			merged = result
		} else {
			merged.Version, merged.Sequence = min(merged.Version, result.Version), min(merged.Sequence, result.Sequence)
			merged.Outcomes = append(merged.Outcomes, result.Outcomes...)
		}
		if len(result.Outcomes) < len(part) || (request.MaxBytes != 0 && merged.SizeVT() >= int(request.MaxBytes)) {
			break
		}
	}
	return merged, nil
}

// ReadEachInParts is Log.Read by means of ReadInParts.
func ReadEachInParts(ctx context.Context, read ReadFunc, requests []*pb.ReadRequest) []*pb.ReadResult {
	results := make([]*pb.ReadResult, len(requests))
	for index, request := range requests {
		result, err := ReadInParts(ctx, read, request)
		if err != nil {
			result = NewFailedResult(err)
		}
		results[index] = result
	}
	return results
}
