package resp

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/overlay"
	"github.com/seqkv/seqkv/internal/txn"
)

// nativeHandler serves a SEQKV command. It either appends one reply or returns an error.
type nativeHandler func(ctx context.Context, session *frontend.Session, arguments [][]byte, reply *encoder) error

// errOutcomeUnknown is the only error after which a command may have had an effect.
var errOutcomeUnknown = &txn.Error{Code: txn.CodeUnavailable, Reason: "OUTCOME_UNKNOWN"}

func newUnknownOutcomeError(id txn.ID, cause error) error {
	return errOutcomeUnknown.Withf("it may or may not commit; query it with SEQKV.GETOUTCOME: %s",
		txn.AsError(cause).Message).WithID(id)
}

// isRefusal reports whether err proves that the commit request that it answers has no effect.
func isRefusal(err error) bool { return convert.IsRefusal(txn.AsError(err)) }

func (c *connection) serveOrderedNative(spec *commandSpec, arguments [][]byte) error {
	c.replies.charge.Release()
	return spec.serveNative(c.server.ctx, c.session, arguments, &c.replies)
}

// decideFailure returns the outcome of an add that has failed on the snapshot of transaction, or an error if it has
// failed on a value that has expired. The client cannot check that, because an outcome has no deadline.
func decideFailure(
	ctx context.Context, session *frontend.Session, transaction *txn.Transaction, snapshotID string, failure *txn.Failure,
) (*txn.Outcome, error) {
	outcome := &txn.Outcome{Status: txn.StatusConditionFailed, Failures: []txn.Failure{*failure}}
	if !transaction.HasReadVersion || snapshotID != "" || failure.Version == 0 {
		return outcome, nil
	}
	keys := [][]byte{failure.Key}
	stored, err := session.Read(ctx, txn.ReadRequest{Keys: keys, ReadVersion: transaction.ReadVersion, HasReadVersion: true})
	if err != nil {
		return nil, err
	}
	if getExpiryCutoff(stored, &overlay.Index{}) == 0 {
		return outcome, nil
	}
	// A fresh read waits for the deletion of a key that has expired by the sequencer's clock.
	fresh, err := session.Read(ctx, txn.ReadRequest{Keys: keys})
	if err != nil {
		return nil, err
	}
	if current := fresh.Entries[0]; current.Version != stored.Entries[0].Version &&
		!hasSameFailure(transaction, current, failure) {
		return nil, txn.ErrSnapshotExpired.Withf("an add has failed on a key that has expired")
	}
	return outcome, nil
}

// hasSameFailure reports whether the mutations of transaction also give failure on the live row current. A key that is
// refreshed has a new version in every attempt, so a retry for the version alone might never end.
func hasSameFailure(transaction *txn.Transaction, current txn.Item, failure *txn.Failure) bool {
	if !current.Exists {
		return false
	}
	var writes overlay.Index
	writes.Update(transaction.Mutations)
	other := writes.ApplyTo(&current)
	return other != nil && other.Reason == failure.Reason && other.Index == failure.Index && other.Number == failure.Number
}

// readForTransaction serves request, which has no version, as transaction sees it. It returns an outcome instead if the
// snapshot decides the transaction. It indexes the mutations in writes, which must be empty.
func readForTransaction(
	ctx context.Context, session *frontend.Session, transaction *txn.Transaction, request txn.ReadRequest,
	writes *overlay.Index,
) (*txn.ReadResponse, *txn.Outcome, error) {
	keys := request.Keys
	request.ReadVersion, request.HasReadVersion = transaction.ReadVersion, transaction.HasReadVersion
	if len(transaction.IdempotencyKey) > 0 {
		request.Keys = append(slices.Clip(keys), transaction.IdempotencyKey)
	}
	response, err := session.Read(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	if len(request.Keys) > len(keys) {
		if item := response.Entries[len(keys)]; txn.IsIDText(item.Value) {
			return nil, &txn.Outcome{Status: txn.StatusDuplicate, Version: item.Version}, nil
		} else if item.Exists {
			return nil, nil, txn.NewIdempotencyKeyDataError(item.Key)
		}
		response.Entries = response.Entries[:len(keys)]
	}
	if len(transaction.Mutations) > 0 && len(keys) > 0 {
		writes.Update(transaction.Mutations)
		valueBytes := 0
		for index := range response.Entries {
			if failure := writes.ApplyTo(&response.Entries[index]); failure != nil {
				outcome, err := decideFailure(ctx, session, transaction, request.SnapshotID, failure)
				return nil, outcome, err
			}
			valueBytes += len(response.Entries[index].Value)
			if valueBytes > txn.MaxReadBytes {
				return nil, nil, errReplyTooLarge
			}
		}
	}
	return response, nil, nil
}

// serveNativeRead serves "SEQKV.READ count key... statement...".
func serveNativeRead(ctx context.Context, session *frontend.Session, arguments [][]byte, reply *encoder) error {
	parser := statementParser{arguments: arguments, name: []byte("SEQKV.READ")}
	keyCount := parser.takeUnsigned()
	if keyCount > uint64(len(parser.arguments)) {
		parser.fail("key count is %d, but %d arguments follow", keyCount, len(parser.arguments))
		return parser.err
	}
	keys := parser.arguments[:keyCount]
	parser.arguments = parser.arguments[keyCount:]
	var transaction txn.Transaction
	if err := parser.parseStatements(&transaction, nil); err != nil {
		return err
	}
	var writes overlay.Index
	request := txn.ReadRequest{Keys: keys, SnapshotID: parser.snapshotID, KeysOnly: parser.isKeysOnly}
	response, outcome, err := readForTransaction(ctx, session, &transaction, request, &writes)
	if response == nil {
		return reply.writeOutcomeUnlessError(outcome, err)
	}
	if err := reply.reserveItems(response.Entries); err != nil {
		return err
	}
	reply.writeArrayHeader(3 + countDeadlineElements(response, &writes))
	reply.writeVersion(response.ReadVersion)
	reply.writeID(response.TransactionID)
	reply.writeArrayHeader(2 * len(response.Entries))
	for index := range response.Entries {
		item := &response.Entries[index]
		reply.writeOptionalBulk(item.Value, item.Exists)
		reply.writeVersion(item.Version)
	}
	reply.writeDeadlines(response, &writes)
	return nil
}

// scanForTransaction is readForTransaction for one page of a range.
func scanForTransaction(
	ctx context.Context, session *frontend.Session, transaction *txn.Transaction, request txn.ScanRequest,
	writes *overlay.Index,
) (*txn.ScanResponse, *txn.Outcome, error) {
	keyRange, err := request.GetRange()
	if err != nil {
		return nil, nil, err
	}
	if len(transaction.IdempotencyKey) > 0 {
		response, outcome, err := readForTransaction(ctx, session, transaction, txn.ReadRequest{SnapshotID: request.SnapshotID}, writes)
		if response == nil {
			return nil, outcome, err
		}
		transaction.ReadVersion, transaction.HasReadVersion = response.ReadVersion, true
	}
	fetchPage := func(pageRange txn.Range, limit int) (*txn.ScanResponse, error) {
		page, err := session.Scan(ctx, txn.ScanRequest{
			Start: pageRange.Start, End: pageRange.End, Limit: limit, Reverse: request.Reverse,
			ReadVersion: transaction.ReadVersion, HasReadVersion: transaction.HasReadVersion,
			SnapshotID: request.SnapshotID, KeysOnly: request.KeysOnly,
		})
		if err == nil {
			transaction.ReadVersion, transaction.HasReadVersion = page.ReadVersion, true
		}
		return page, err
	}
	if len(transaction.Mutations) == 0 {
		page, err := fetchPage(keyRange, request.Limit)
		return page, nil, err
	}
	writes.Update(transaction.Mutations)
	page, failure, err := writes.Scan(fetchPage, keyRange, request.Limit, request.Reverse)
	if failure != nil {
		outcome, err := decideFailure(ctx, session, transaction, request.SnapshotID, failure)
		return nil, outcome, err
	}
	return page, nil, err
}

// skipScannedKeys limits request to the keys that follow the page with continueKey, unless that is empty.
func skipScannedKeys(request *txn.ScanRequest, continueKey []byte) error {
	keyRange, err := request.GetRange()
	if err != nil || len(continueKey) == 0 {
		return err
	}
	if !keyRange.Contains(continueKey) && !bytes.Equal(continueKey, keyRange.End) {
		return txn.ErrInvalidArgument.Withf("argument of CONTINUE is %.64q, expected a key in the range", continueKey)
	}
	request.Prefix, request.Start, request.End = nil, continueKey, keyRange.End
	if request.Reverse {
		request.Start, request.End = keyRange.Start, continueKey
	}
	return nil
}

// serveNativeScan serves "SEQKV.SCAN option... statement...".
func serveNativeScan(ctx context.Context, session *frontend.Session, arguments [][]byte, reply *encoder) error {
	var transaction txn.Transaction
	var request txn.ScanRequest
	parser := statementParser{arguments: arguments}
	if err := parser.parseStatements(&transaction, &request); err != nil {
		return err
	}
	request.SnapshotID, request.KeysOnly = parser.snapshotID, parser.isKeysOnly
	if err := skipScannedKeys(&request, parser.continueKey); err != nil {
		return err
	}
	var writes overlay.Index
	page, outcome, err := scanForTransaction(ctx, session, &transaction, request, &writes)
	if page == nil {
		return reply.writeOutcomeUnlessError(outcome, err)
	}
	if err := reply.reserveItems(page.Entries); err != nil {
		return err
	}
	reply.writeArrayHeader(6 + countDeadlineElements(&page.ReadResponse, &writes))
	reply.writeVersion(page.ReadVersion)
	reply.writeID(page.TransactionID)
	reply.writeArrayHeader(3 * len(page.Entries))
	for index := range page.Entries {
		item := &page.Entries[index]
		reply.writeBulk(item.Key)
		reply.writeBulk(item.Value)
		reply.writeVersion(item.Version)
	}
	reply.writeOptionalBulk(page.ContinueKey, page.More)
	reply.writeBulk(page.Covered.Start)
	reply.writeBulk(page.Covered.End)
	reply.writeDeadlines(&page.ReadResponse, &writes)
	return nil
}

// serveCommit serves "SEQKV.COMMIT id statement...".
func serveCommit(ctx context.Context, session *frontend.Session, arguments [][]byte, reply *encoder) error {
	id, err := txn.ParseID(string(arguments[0]))
	if err != nil {
		return err
	}
	transaction := &txn.Transaction{ID: id}
	parser := statementParser{arguments: arguments[1:]}
	if err := parser.parseStatements(transaction, nil); err != nil {
		return err
	}
	if parser.snapshotID != "" {
		return txn.ErrInvalidArgument.Withf("SNAPSHOT is not valid in a commit, because a long snapshot is read-only")
	} else if parser.isKeysOnly {
		return txn.ErrInvalidArgument.Withf("KEYS-ONLY is not valid in a commit")
	}
	if err := reply.charge.Add(frontend.GetDecodedBytes(transaction)); err != nil {
		return err
	}
	outcome, err := session.Commit(ctx, transaction)
	if err != nil && !isRefusal(err) && !errors.Is(err, txn.ErrIDExpired) && session.HasDatabase() {
		return newUnknownOutcomeError(id, err)
	}
	return reply.writeOutcomeUnlessError(outcome, err)
}

func serveGetOutcome(ctx context.Context, session *frontend.Session, arguments [][]byte, reply *encoder) error {
	id, err := txn.ParseID(string(arguments[0]))
	if err != nil {
		return err
	}
	return reply.writeOutcomeUnlessError(session.GetOutcome(ctx, id))
}

func serveLookupOutcome(ctx context.Context, session *frontend.Session, arguments [][]byte, reply *encoder) error {
	id, err := txn.ParseID(string(arguments[0]))
	if err != nil {
		return err
	}
	return reply.writeOutcomeUnlessError(session.LookupOutcome(ctx, id))
}

func serveNewID(_ context.Context, session *frontend.Session, _ [][]byte, reply *encoder) error {
	id, err := session.NewTransactionID()
	if err == nil {
		reply.writeID(*id)
	}
	return err
}
