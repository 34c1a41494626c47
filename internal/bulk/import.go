package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxChunkConflicts attempts of a chunk each read another key. The next one of the last chunk reads none.
	maxChunkConflicts = 4
	// Any other chunk then keeps each key for attemptsPerReadKey attempts, so that the sequencer reserves it for the retry.
	attemptsPerReadKey = 6
	// targetCommitDuration limits the transactions in flight, because each must arrive within the 5 s of a call and of
	// its read version. Rounding their number can exceed it by a third.
	targetCommitDuration = 3 * time.Second
)

// ImportOptions configures Import.
type ImportOptions struct {
	// SkippedLineCount lines at the start are neither checked nor imported.
	SkippedLineCount int64
	// Concurrency limits the transactions in flight. It must be positive.
	Concurrency int
	// OnProgress is called, on the caller's goroutine, when the summary has grown.
	OnProgress func(Summary)
}

// Summary is the work that is complete.
type Summary struct {
	// LineCount is the number of lines, skipped ones included, before which none is missing.
	LineCount int64
	// KeyCount and ByteCount are the keys in the other lines, and their size with their values.
	KeyCount, ByteCount int64
	// ExpiredKeyCount is the number of further keys, which were left out because their deadline had passed.
	ExpiredKeyCount int64
}

// Import puts the entry of each line of input, unless its deadline has passed. Of lines with the same key, the last
// wins. With a nil db it only checks the lines.
//
// After an InputError, exactly the lines before it are imported. After another error, some lines beyond the summary may
// be too. In both cases a call that skips Summary.LineCount lines gives the result of an uninterrupted one. If ctx
// ends, a blocked read of input may outlast the call.
func Import(ctx context.Context, db Database, input io.Reader, options ImportOptions) (Summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chunks := make(chan *chunk, options.Concurrency)
	go readChunks(ctx, newChunkReader(input), options.SkippedLineCount, chunks)
	summary := Summary{LineCount: options.SkippedLineCount}
	var inFlight []*chunk
	var inputErr error
	maxInFlight := 1
	for inputErr == nil || len(inFlight) > 0 {
		next, oldestFinished := chunks, (chan struct{})(nil)
		if inputErr != nil || len(inFlight) >= maxInFlight {
			next = nil
		}
		if len(inFlight) > 0 {
			oldestFinished = inFlight[0].finished
		}
		select {
		case c := <-next:
			<-c.parsed
			go c.commit(ctx, db, slices.Clone(inFlight))
			inFlight, inputErr = append(inFlight, c), c.inputErr
		case <-oldestFinished:
			c := inFlight[0]
			inFlight = inFlight[1:]
			if c.commitErr != nil {
				return summary, fmt.Errorf("lines %d to %d: %w", c.firstLine, c.firstLine+c.lineCount-1, c.commitErr)
			}
			if len(c.puts) > 0 {
				maxInFlight = min(c.estimateMaxInFlight(), maxInFlight+1, options.Concurrency)
			}
			summary.LineCount += c.lineCount
			summary.KeyCount += int64(len(c.puts)) - c.expiredKeyCount
			summary.ByteCount += c.byteCount - c.expiredBytes
			summary.ExpiredKeyCount += c.expiredKeyCount
			options.OnProgress(summary)
		case <-ctx.Done():
			return summary, ctx.Err()
		}
	}
	if errors.Is(inputErr, io.EOF) {
		return summary, nil
	}
	return summary, inputErr
}

// readChunks sends chunks in input order, each of which another goroutine parses.
func readChunks(ctx context.Context, reader *chunkReader, skippedLineCount int64, chunks chan<- *chunk) {
	var err error
	for err == nil && reader.lineCount < skippedLineCount {
		if _, err = reader.readLine(); errors.Is(err, io.EOF) {
			err = &InputError{skippedLineCount, fmt.Errorf("cannot skip it: the input has %d lines", reader.lineCount)}
		}
	}
	for isLast := false; !isLast; {
		c := &chunk{inputErr: err, parsed: make(chan struct{}), finished: make(chan struct{})}
		if err == nil {
			c = reader.readChunk()
		}
		isLast = c.inputErr != nil
		go c.parse()
		select {
		case chunks <- c:
		case <-ctx.Done():
			return
		}
	}
}

// commit waits for the elements of earlier that have one of its keys.
func (c *chunk) commit(ctx context.Context, db Database, earlier []*chunk) {
	c.inFlightCount = len(earlier) + 1
	defer close(c.finished)
	if db == nil || len(c.puts) == 0 {
		return
	}
	for _, other := range earlier {
		if c.mayShareKey(other) {
			<-other.finished
			c.commitErr = other.commitErr
			if c.commitErr != nil {
				return
			}
		}
	}
	startTime := time.Now()
	c.commitErr = c.commitPuts(ctx, db)
	c.commitDuration = time.Since(startTime)
}

// estimateMaxInFlight returns how many chunks meet targetCommitDuration if their number has caused all of c's duration.
func (c *chunk) estimateMaxInFlight() int {
	duration := max(c.commitDuration, time.Millisecond)
	return max(int((time.Duration(c.inFlightCount)*targetCommitDuration+duration/2)/duration), 1)
}

// commitPuts declares a read of one of the keys that it writes. A request that is delayed until a resumed import has
// written c again then conflicts, instead of overwriting later lines. Only the last chunk may give up that read.
func (c *chunk) commitPuts(ctx context.Context, db Database) error {
	deadline, readIndex := time.Now().Add(transientTimeout), 0
	for conflictCount := 0; ; conflictCount++ {
		response, err := RetryTransient(ctx, func() (*seqkv.ReadResponse, error) {
			return db.Read(ctx, seqkv.ReadRequest{})
		})
		if err != nil {
			return err
		}
		puts := c.selectUnexpired(response)
		switch {
		case len(puts) == 0:
			return nil
		case conflictCount < maxChunkConflicts:
			readIndex = conflictCount * len(puts) / maxChunkConflicts
		case errors.Is(c.inputErr, io.EOF):
			return CommitMutations(ctx, db, puts)
		case (conflictCount-maxChunkConflicts)%attemptsPerReadKey == 0:
			readIndex = rand.N(len(puts))
		}
		err = commitTransaction(ctx, db, seqkv.Transaction{
			ReadVersion: response.ReadVersion, HasReadVersion: true, Mutations: puts,
			ReadKeys: [][]byte{puts[readIndex%len(puts)].Key},
		})
		if !errors.Is(err, seqkv.ErrConflict) {
			return err
		} else if time.Now().After(deadline) {
			return fmt.Errorf("other clients kept changing their keys for %s: %w", transientTimeout, err)
		}
	}
}

// selectUnexpired returns the puts whose deadline has not passed at response. Any other would delete the existing key.
func (c *chunk) selectUnexpired(response *seqkv.ReadResponse) []seqkv.Mutation {
	puts, expiryClock := make([]seqkv.Mutation, 0, len(c.puts)), response.GetExpiryClock()
	c.expiredKeyCount, c.expiredBytes = 0, 0
	for _, put := range c.puts {
		if put.HasExpiry() && put.expiryClockLag > 0 {
			// An expiry clock that lags less than the exported one must not shorten the remaining TTL.
			put.ExpireTime = min(put.ExpireTime+max(put.expiryClockLag-response.ExpiryClockLag, 0), txn.MaxExpireTime)
		}
		if put.HasExpiry() && put.ExpireTime <= expiryClock {
			c.expiredKeyCount++
			c.expiredBytes += int64(len(put.Key) + len(put.Value))
		} else {
			puts = append(puts, put.Mutation)
		}
	}
	return puts
}
