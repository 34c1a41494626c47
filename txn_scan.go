package seqkv

import (
	"context"
)

// Scan reads one page of a key range, including this transaction's writes. The transaction
// conflicts if another one first writes into ScanResponse.Covered, even to a key that was absent.
// If ScanResponse.More is set, scan again from ScanResponse.ContinueKey.
func (tx *Txn) Scan(ctx context.Context, request ScanRequest) (*ScanResponse, error) {
	if err := tx.beginCall(); err != nil {
		return nil, err
	}
	defer tx.endCall()
	if tx.err != nil {
		return nil, tx.err
	}
	keyRange, err := request.GetRange()
	if err == nil && (request.HasReadVersion || request.SnapshotID != "") {
		err = ErrInvalidArgument.Withf("a scan inside a transaction cannot set its own read version or snapshot")
	}
	if err != nil {
		return nil, tx.failAttempt(err)
	}
	var response *ScanResponse
	if len(tx.request.Mutations) == 0 {
		response, err = tx.fetchPage(ctx, keyRange, request)
	} else {
		response, err = tx.scanWithOwnWrites(ctx, keyRange, request.Limit, request.Reverse)
	}
	if err != nil {
		return nil, err
	}
	if request.KeysOnly {
		response.ClearValues()
	}
	covered := Range{Start: tx.copyBytes(response.Covered.Start), End: tx.copyBytes(response.Covered.End)}
	tx.request.ReadRanges = append(tx.request.ReadRanges, covered)
	return response, nil
}

// fetchPage uses only the Limit, Reverse and KeysOnly of options.
func (tx *Txn) fetchPage(ctx context.Context, keyRange Range, options ScanRequest) (*ScanResponse, error) {
	page, err := tx.db.backend.Scan(tx.markContext(ctx), ScanRequest{
		Start: keyRange.Start, End: keyRange.End, Limit: options.Limit, Reverse: options.Reverse, KeysOnly: options.KeysOnly,
		ReadVersion: tx.request.ReadVersion, HasReadVersion: tx.request.HasReadVersion, Background: tx.request.Background,
	})
	if err != nil {
		return nil, tx.failAttempt(err)
	}
	tx.adoptResponse(&page.ReadResponse)
	return page, nil
}

func (tx *Txn) scanWithOwnWrites(ctx context.Context, keyRange Range, limit int, reverse bool) (*ScanResponse, error) {
	fetchPage := func(pageRange Range, pageLimit int) (*ScanResponse, error) {
		return tx.fetchPage(ctx, pageRange, ScanRequest{Limit: pageLimit, Reverse: reverse})
	}
	page, failure, err := tx.updateWriteIndex().Scan(fetchPage, keyRange, limit, reverse)
	if failure != nil {
		return nil, tx.decideFailure(failure)
	}
	return page, err
}
