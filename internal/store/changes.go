package store

import (
	"strconv"
	"unsafe"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// StatusSkipped is the result of an entry that creates no outcome: its ID has one or is expired, or
// the entry is deferred.
const StatusSkipped txn.Status = 0

const (
	resultHasDetail       = 0x80
	resultHasScriptWrites = 0x10
)

// AppendResult appends the result of one entry to Batch.Results. detail is from txn.AppendDetail.
func AppendResult(results []byte, status txn.Status, detail []byte) []byte {
	if len(detail) == 0 {
		return append(results, byte(status))
	}
	return txn.AppendBytes(append(results, byte(status)|resultHasDetail), detail)
}

// AppendScriptResult is AppendResult for an entry that may have a script. scriptWrites, from txn.AppendScriptWrites, is
// not part of the outcome.
func AppendScriptResult(results []byte, status txn.Status, detail, scriptWrites []byte) []byte {
	if len(scriptWrites) == 0 {
		return AppendResult(results, status, detail)
	}
	return txn.AppendBytes(AppendResult(results, status|resultHasScriptWrites, detail), scriptWrites)
}

// ReadResult is ReadScriptResult without the writes.
func ReadResult(reader *txn.Reader) (status txn.Status, detail []byte) {
	status, detail, _ = ReadScriptResult(reader)
	return status, detail
}

// ReadScriptResult reads one record written by AppendResult or AppendScriptResult.
func ReadScriptResult(reader *txn.Reader) (status txn.Status, detail, scriptWrites []byte) {
	tag := reader.ReadUint8()
	if tag&resultHasDetail != 0 {
		detail = reader.ReadBytes()
	}
	if tag&resultHasScriptWrites != 0 {
		scriptWrites = reader.ReadBytes()
	}
	return txn.Status(tag &^ (resultHasDetail | resultHasScriptWrites)), detail, scriptWrites
}

// Write is a put, a delete or a range delete. An add appears as the put of its result.
type Write struct {
	Key []byte
	// Value is the value of a put or the exclusive end of a range delete.
	Value   []byte
	Version uint64
	// ExpireTime is the deadline of a put, or 0.
	ExpireTime int64
	Kind       txn.MutationKind
}

// Changes is the effect of one batch. The zero value is ready for Expand.
type Changes struct {
	Batch *pb.Batch
	// Writes are in version order and then in mutation order, with those of a script last. A later write to a key wins.
	// The deletes of Batch.ExpiredKeys come first, and their version has no outcome.
	Writes   []Write
	Outcomes []txn.Record

	// labels are in version order.
	labels []commitLabel
	// replicatedPrevious is Batch.PreviousValues for a batch of a standby.
	replicatedPrevious []byte
	// decompressedBytes is the size of the buffer that the writes of a batch of a standby alias.
	decompressedBytes int
	decoder           txn.Decoder
	transaction       txn.Transaction
	event             txn.Event
	buffer            []byte
	addExpiries       AddExpiries
}

// Expand replaces the content of c with the effect of batch, reusing its memory. entries are the
// queue entries of batch.Spans in order. A nil entry contributes only the writes of its script, and an
// entry may omit mutations other than adds; this lets a shard expand its own part.
func (c *Changes) Expand(batch *pb.Batch, entries []txn.Entry) error {
	c.Batch, c.Writes, c.Outcomes, c.buffer = batch, c.Writes[:0], c.Outcomes[:0], c.buffer[:0]
	c.labels, c.replicatedPrevious, c.decompressedBytes = c.labels[:0], c.replicatedPrevious[:0], 0
	c.decoder.Reset()
	if batch.Restore != nil {
		for _, deletion := range batch.Restore.Deletions {
			write := Write{Kind: txn.MutationDelete, Key: deletion.Key, Version: batch.LastVersion}
			if len(deletion.End) > 0 {
				write.Kind, write.Value = txn.MutationDeleteRange, deletion.End
			}
			c.Writes = append(c.Writes, write)
		}
		for row := range ListRows(batch.Restore) {
			c.Writes = append(c.Writes, Write{
				Kind: txn.MutationPut, Key: row.Key, Value: row.Value, Version: row.Version, ExpireTime: row.ExpireTime,
			})
		}
		for _, record := range batch.Restore.Outcomes {
			c.Outcomes = append(c.Outcomes, record)
		}
	}
	if batch.Restore != nil || batch.Replicated != nil {
		return c.appendReplicated()
	}
	results := txn.NewReader(batch.Results)
	for _, key := range batch.ExpiredKeys {
		c.Writes = append(c.Writes, Write{Kind: txn.MutationDelete, Key: key, Version: batch.FirstVersion})
	}
	version := GetFirstWinnerVersion(batch) - 1
	c.addExpiries = batch.AddExpiries
	for _, entry := range entries {
		status, detail, scriptWrites := ReadScriptResult(&results)
		if status == txn.StatusCommitted {
			version++
		}
		if entry == nil && len(scriptWrites) > 0 {
			if err := c.appendScriptWrites(scriptWrites, version); err != nil {
				return err
			}
		}
		if entry == nil || status == StatusSkipped {
			continue
		}
		if err := entry.CheckHeader(); err != nil {
			return err
		}
		extended := txn.AppendRecord(c.buffer, entry.ID(), entry.Hash(), status, version, GetCommitTime(batch), detail)
		c.Outcomes = append(c.Outcomes, c.extendBuffer(extended))
		if status == txn.StatusCommitted {
			if err := c.appendWrites(entry, version, detail, scriptWrites); err != nil {
				return err
			}
		}
	}
	if results.Failed() || results.Len() > 0 || version != batch.LastVersion {
		return txn.ErrMalformed.Withf("results of batch %d do not match %d entries and versions %d to %d",
			batch.Sequence, len(entries), batch.FirstVersion, batch.LastVersion)
	}
	return nil
}

// GetMemoryBytes returns the memory that c.Writes take in addition to their entries. Keys are prefix-compressed in an
// entry, so this can be hundreds of times the size of the entries.
func (c *Changes) GetMemoryBytes() int {
	byteCount := c.decompressedBytes + len(c.Writes)*int(unsafe.Sizeof(Write{})+unsafe.Sizeof(txn.Mutation{}))
	for index := range c.Writes {
		write := &c.Writes[index]
		byteCount += len(write.Key)
		if write.Kind == txn.MutationDeleteRange {
			byteCount += len(write.Value)
		}
	}
	return byteCount
}

// extendBuffer adopts extended, the result of an append to c.buffer, and returns the new bytes.
func (c *Changes) extendBuffer(extended []byte) []byte {
	start := len(c.buffer)
	c.buffer = extended
	return extended[start:len(extended):len(extended)]
}

func (c *Changes) appendScriptWrites(encoded []byte, version uint64) error {
	mutations, err := c.decoder.DecodeScriptWrites(encoded)
	for index := range mutations {
		mutation := &mutations[index]
		c.Writes = append(c.Writes, Write{
			Kind: mutation.Kind, Key: mutation.Key, Value: mutation.Value, Version: version,
			ExpireTime: GetExpireTime(c.Batch, mutation.TTL, mutation.ExpireTime),
		})
	}
	return err
}

func (c *Changes) appendWrites(entry txn.Entry, version uint64, detail, scriptWrites []byte) error {
	t := &c.transaction
	if err := c.decoder.DecodeWrites(entry, t); err != nil {
		return err
	}
	c.addLabel(version, entry.GetLabel())
	addResults := txn.NewAddResultReader(detail)
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		write := Write{Kind: mutation.Kind, Key: mutation.Key, Value: mutation.Value, Version: version}
		switch mutation.Kind {
		case txn.MutationPut:
			write.ExpireTime = GetExpireTime(c.Batch, mutation.TTL, mutation.ExpireTime)
		case txn.MutationDeleteRange:
			write.Value = mutation.End
		case txn.MutationAdd:
			result := addResults.ReadAddResult()
			write.Kind, write.ExpireTime = txn.MutationPut, c.addExpiries.TakeExpireTime(version, result.Index)
			write.Value = c.extendBuffer(strconv.AppendInt(c.buffer, result.Number, 10))
		}
		c.Writes = append(c.Writes, write)
	}
	if addResults.Failed() || addResults.Len() > 0 {
		// Not every leader has the entries for ValidateAddResults. Leaving the writes out would lose a
		// reported commit.
		return txn.ErrMalformed.Withf("add results of transaction %s do not match its mutations", t.ID)
	}
	if err := c.appendScriptWrites(scriptWrites, version); err != nil {
		return err
	}
	if len(t.IdempotencyKey) > 0 {
		value := c.extendBuffer(append(c.buffer, t.ID.String()...))
		c.Writes = append(c.Writes, Write{
			Kind: txn.MutationPut, Key: t.IdempotencyKey, Value: value, Version: version,
			ExpireTime: GetExpireTime(c.Batch, t.IdempotencyTTL, 0),
		})
	}
	return nil
}
