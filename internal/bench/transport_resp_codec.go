package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

// respArenaBytes is the size of the allocations that the bulk strings of replies share.
const respArenaBytes = 8 << 10

func appendRESPLength(data []byte, marker byte, length int) []byte {
	return append(strconv.AppendInt(append(data, marker), int64(length), 10), '\r', '\n')
}

func appendRESPBulk[Bulk string | []byte](data []byte, bulk Bulk) []byte {
	return append(append(appendRESPLength(data, '$', len(bulk)), bulk...), '\r', '\n')
}

// respCommand is the arguments of a command, without their array header.
type respCommand struct {
	data          []byte
	argumentCount int
}

func (c *respCommand) add(name string, arguments ...[]byte) {
	c.data, c.argumentCount = appendRESPBulk(c.data, name), c.argumentCount+1+len(arguments)
	for _, argument := range arguments {
		c.data = appendRESPBulk(c.data, argument)
	}
}

func addRESPNumber[Number int32 | int64 | uint64](c *respCommand, name string, number *Number) {
	if number != nil {
		c.add(name)
		c.add(strconv.FormatInt(int64(*number), 10))
	}
}

func (c *respCommand) encodeRequest(method frontend.Method, request convert.Message) error {
	c.data, c.argumentCount = c.data[:0], 0
	switch request := request.(type) {
	case *seqkvv1.ReadRequest:
		c.add("SEQKV.READ")
		c.add(strconv.Itoa(len(request.Keys)), request.Keys...)
		addRESPNumber(c, "READ-VERSION", request.ReadVersion)
	case *seqkvv1.ScanRequest:
		c.add("SEQKV.SCAN")
		c.add("PREFIX", request.Prefix)
		c.add("RANGE", request.Start, request.End)
		addRESPNumber(c, "LIMIT", &request.Limit)
		addRESPNumber(c, "READ-VERSION", request.ReadVersion)
		if request.Reverse {
			c.add("REVERSE")
		}
	case *seqkvv1.CommitRequest:
		c.encodeCommit(request)
	case *seqkvv1.GetOutcomeRequest:
		c.add("SEQKV.GETOUTCOME", []byte(request.TransactionId))
	case *seqkvv1.LookupOutcomeRequest:
		c.add("SEQKV.LOOKUPOUTCOME", []byte(request.TransactionId))
	case *seqkvv1.NewTransactionIDRequest:
		c.add("SEQKV.NEWID")
	default:
		return txn.ErrInvalidArgument.Withf("--transport resp does not support %s", method)
	}
	return nil
}

func (c *respCommand) encodeCondition(condition *seqkvv1.Condition) {
	switch expected := condition.Expected.(type) {
	case *seqkvv1.Condition_Version:
		c.add("REQUIRE-VERSION", condition.Key, strconv.AppendUint(nil, expected.Version, 10))
	case *seqkvv1.Condition_Value:
		c.add("REQUIRE-VALUE", condition.Key, expected.Value)
	case *seqkvv1.Condition_Exists:
		if expected.Exists {
			c.add("REQUIRE-EXISTS", condition.Key)
		} else {
			c.add("REQUIRE-ABSENT", condition.Key)
		}
	}
}

// encodeCommit has the statements that workloads use, which give no key a deadline.
func (c *respCommand) encodeCommit(request *seqkvv1.CommitRequest) {
	c.add("SEQKV.COMMIT")
	c.add(request.TransactionId)
	addRESPNumber(c, "READ-VERSION", request.ReadVersion)
	if len(request.IdempotencyKey) > 0 {
		c.add("IDEMPOTENCY-KEY", request.IdempotencyKey)
	}
	for _, key := range request.ReadKeys {
		c.add("READ-KEY", key)
	}
	for _, keyRange := range request.ReadRanges {
		c.add("READ-RANGE", keyRange.Start, keyRange.End)
	}
	for _, condition := range request.Conditions {
		c.encodeCondition(condition)
	}
	for _, mutation := range request.Mutations {
		switch operation := mutation.Operation.(type) {
		case *seqkvv1.Mutation_Put:
			c.add("PUT", operation.Put.Key, operation.Put.Value)
		case *seqkvv1.Mutation_Delete:
			c.add("DELETE", operation.Delete.Key)
		case *seqkvv1.Mutation_DeleteRange:
			c.add("DELETE-RANGE", operation.DeleteRange.Start, operation.DeleteRange.End)
		case *seqkvv1.Mutation_Add:
			c.add("ADD", operation.Add.Key, strconv.AppendInt(nil, operation.Add.Delta, 10))
			addRESPNumber(c, "MIN", operation.Add.Min)
			addRESPNumber(c, "MAX", operation.Add.Max)
			if operation.Add.Clamp {
				c.add("CLAMP")
			}
		case *seqkvv1.Mutation_Script:
			c.add("SCRIPT", []byte(operation.Script.Source))
			for _, elements := range [][][]byte{operation.Script.Keys, operation.Script.Arguments} {
				c.add(strconv.Itoa(len(elements)), elements...)
			}
		}
	}
}

// copyReadKeys completes the reply to a read, which does not repeat the keys.
func copyReadKeys(request, response convert.Message) {
	if read, ok := response.(*seqkvv1.ReadResponse); ok {
		keys := request.(*seqkvv1.ReadRequest).Keys
		for index := range min(len(keys), len(read.Entries)) {
			read.Entries[index].Key = keys[index]
		}
	}
}

// respDecoder reads RESP2. After the first error, which it keeps, its methods return zero.
type respDecoder struct {
	reader *bufio.Reader
	arena  []byte
	err    error
}

// readLine returns the next line without its marker.
func (d *respDecoder) readLine() []byte {
	var line []byte
	if d.err == nil {
		line, d.err = d.reader.ReadSlice('\n')
	}
	if d.err != nil {
		return nil
	}
	return bytes.TrimSuffix(line[1:], []byte("\r\n"))
}

// readNumber reads an integer, or the length of an array or a bulk string, which is -1 for null.
func (d *respDecoder) readNumber() int64 {
	number, err := strconv.ParseInt(string(d.readLine()), 10, 64)
	d.err = cmp.Or(d.err, err)
	return number
}

// readBulk returns nil for null.
func (d *respDecoder) readBulk() []byte {
	length := int(d.readNumber())
	if length < 0 || d.err != nil {
		return nil
	}
	if len(d.arena) < length+2 {
		d.arena = make([]byte, max(length+2, respArenaBytes))
	}
	bulk := d.arena[:length:length]
	_, d.err = io.ReadFull(d.reader, d.arena[:length+2])
	d.arena = d.arena[length:]
	return bulk
}

func (d *respDecoder) peekMarker() byte {
	var marker []byte
	if d.err == nil {
		marker, d.err = d.reader.Peek(1)
	}
	if d.err != nil {
		return 0
	}
	return marker[0]
}

func (d *respDecoder) skipReply() {
	switch d.peekMarker() {
	case '$':
		d.readBulk()
	case '*':
		for range d.readNumber() {
			d.skipReply()
		}
	default:
		d.readLine()
	}
}

// respErrors has the errors after which a call is not repeated on another node.
var respErrors = []*txn.Error{
	txn.ErrInvalidArgument, txn.ErrIDReused, txn.ErrIDExpired, txn.ErrSnapshotExpired, txn.ErrSnapshotUnknown,
	txn.ErrOverloaded, txn.ErrDiskFull, txn.ErrUnauthenticated, txn.ErrPermissionDenied,
}

// readError consumes the next reply if it is an error.
func (d *respDecoder) readError() error {
	if d.peekMarker() != '-' {
		return d.err
	}
	reason, message, _ := strings.Cut(string(d.readLine()), " ")
	for _, known := range respErrors {
		if known.Reason == reason {
			return known.Withf("%s", message)
		}
	}
	return cmp.Or(d.err, fmt.Errorf("%s: %s", reason, message))
}

func (d *respDecoder) decodeResponse(response convert.Message) error {
	if err := d.readError(); err != nil {
		return err
	}
	switch response := response.(type) {
	case *seqkvv1.ReadResponse:
		response.ReadVersion, response.TransactionId, response.Entries = d.readEntries(false)
	case *seqkvv1.ScanResponse:
		response.ReadVersion, response.TransactionId, response.Entries = d.readEntries(true)
		response.ContinueKey = d.readBulk()
		response.More = response.ContinueKey != nil
		response.Covered = &seqkvv1.Range{Start: d.readBulk(), End: d.readBulk()}
	case *seqkvv1.CommitResponse:
		response.Outcome = d.readOutcome()
	case *seqkvv1.GetOutcomeResponse:
		response.Outcome = d.readOutcome()
	case *seqkvv1.LookupOutcomeResponse:
		response.Outcome = d.readOutcome()
	case *seqkvv1.NewTransactionIDResponse:
		response.TransactionId = string(d.readBulk())
	}
	return d.err
}

func (d *respDecoder) readEntries(hasKeys bool) (readVersion uint64, id string, pointers []*seqkvv1.Entry) {
	d.readNumber()
	readVersion, id = uint64(d.readNumber()), string(d.readBulk())
	fieldCount := int64(2)
	if hasKeys {
		fieldCount = 3
	}
	entries := make([]seqkvv1.Entry, d.readNumber()/fieldCount)
	pointers = make([]*seqkvv1.Entry, len(entries))
	for index := range entries {
		entry := &entries[index]
		if hasKeys {
			entry.Key = d.readBulk()
		}
		entry.Value, entry.Version = d.readBulk(), uint64(d.readNumber())
		entry.Exists, pointers[index] = entry.Value != nil, entry
	}
	return readVersion, id, pointers
}

func (d *respDecoder) readEnum(values map[string]int32, prefix string) int32 {
	return values[prefix+string(d.readBulk())]
}

func (d *respDecoder) readOutcome() *seqkvv1.Outcome {
	const scriptResultIndex = 7
	elementCount := d.readNumber()
	if elementCount < 0 {
		return nil
	}
	outcome := &seqkvv1.Outcome{
		Status: seqkvv1.Status(d.readEnum(seqkvv1.Status_value, "STATUS_")), TransactionId: string(d.readBulk()),
		Version: uint64(d.readNumber()), CommitTime: timestamppb.New(time.UnixMicro(d.readNumber())),
	}
	for range d.readNumber() {
		d.readNumber()
		result := &seqkvv1.AddResult{Index: uint32(d.readNumber()), Number: d.readNumber()}
		outcome.AddResults = append(outcome.AddResults, result)
	}
	if d.readNumber() > 0 {
		outcome.Conflict = &seqkvv1.Conflict{
			Reason: seqkvv1.Conflict_Reason(d.readEnum(seqkvv1.Conflict_Reason_value, "REASON_")),
			Key:    d.readBulk(), Range: &seqkvv1.Range{Start: d.readBulk(), End: d.readBulk()},
			Version: uint64(d.readNumber()), WinnerTransactionId: string(d.readBulk()),
		}
	}
	for range d.readNumber() {
		d.readNumber()
		outcome.Failures = append(outcome.Failures, &seqkvv1.Failure{
			Reason: seqkvv1.Failure_Reason(d.readEnum(seqkvv1.Failure_Reason_value, "REASON_")),
			Index:  uint32(d.readNumber()), Key: d.readBulk(), Version: uint64(d.readNumber()), Number: d.readNumber(),
		})
	}
	if elementCount > scriptResultIndex {
		outcome.Script = &seqkvv1.ScriptOutcome{Result: d.readBulk()}
	}
	return outcome
}
