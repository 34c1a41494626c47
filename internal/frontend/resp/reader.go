package resp

import (
	"bytes"
	"fmt"
	"net"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// The input buffer doubles from minChunkBytes while reads fill it, so a long pipeline is
	// executed in few transactions and an idle connection stays small.
	minChunkBytes = 8 << 10
	maxChunkBytes = 128 << 10
	// minReadBytes is the least free space for which a chunk is used again.
	minReadBytes = 2 << 10
	// maxLineBytes limits an inline command and the header of an array or a bulk string.
	maxLineBytes = 16 << 10
	// argumentOverheadBytes is the memory of an argument besides its content.
	argumentOverheadBytes = 24
	// maxLengthDigits keeps a length within an int32.
	maxLengthDigits = 9
	// maxInitialArguments limits the allocation that an array header alone can cause.
	maxInitialArguments = 128
)

// protocolError is input after which the start of the next command is unknown.
type protocolError string

func (e protocolError) Error() string { return "Protocol error: " + string(e) }

// command is one request. It has at least one argument, unless err is set.
type command struct {
	arguments [][]byte
	charge    budget.Charge
	// err is set if the command exceeded a limit. The arguments from there on were discarded.
	err error
}

// copyArguments is for a command that outlives later input. Its charge does not cover the chunks that it aliases.
func (c *command) copyArguments() {
	data := bytes.Join(c.arguments, nil)
	for index, argument := range c.arguments {
		c.arguments[index], data = data[:len(argument):len(argument)], data[len(argument):]
	}
}

// commandReader parses commands. It never overwrites a chunk of input, so arguments stay valid.
type commandReader struct {
	budget *budget.Budget
	// current is the command that is being parsed.
	current command
	// read receives more input. isPartial tells whether a command has begun.
	read func(buffer []byte, isPartial bool) (int, error)
	// maxCommandBytes limits the memory of one command, and errTooLarge answers a larger one.
	maxCommandBytes int64
	errTooLarge     error

	// unread is the input that is not parsed yet. Its spare capacity receives the next read.
	unread     []byte
	chunkBytes int
	isPartial  bool
}

// fill reads once, into a chunk that can hold at least requiredBytes of unread input.
func (r *commandReader) fill(requiredBytes int) error {
	chunkBytes := max(r.chunkBytes, minChunkBytes)
	isOversized := len(r.unread) == 0 && cap(r.unread) > chunkBytes
	if cap(r.unread) < max(requiredBytes, len(r.unread)+minReadBytes) || isOversized {
		r.unread = append(make([]byte, 0, max(requiredBytes, len(r.unread))+chunkBytes), r.unread...)
	}
	free := r.unread[len(r.unread):cap(r.unread)]
	count, err := r.read(free, r.isPartial || len(r.unread) > 0)
	r.unread = r.unread[:len(r.unread)+count]
	if count == len(free) && count >= chunkBytes {
		r.chunkBytes = min(2*chunkBytes, maxChunkBytes, int(r.maxCommandBytes))
	} else if count < len(free) {
		r.chunkBytes = chunkBytes / 2
	}
	if count > 0 {
		return nil
	}
	return err
}

// readLine returns the next line without its LF or CRLF.
func (r *commandReader) readLine() ([]byte, error) {
	for searchedBytes := 0; ; {
		limit := min(len(r.unread), maxLineBytes)
		if index := bytes.IndexByte(r.unread[searchedBytes:limit], '\n'); index >= 0 {
			line := r.unread[:searchedBytes+index]
			r.unread = r.unread[len(line)+1:]
			return bytes.TrimSuffix(line, []byte{'\r'}), nil
		}
		if limit == maxLineBytes {
			return nil, protocolError(fmt.Sprintf("line exceeds the limit of %d bytes", maxLineBytes))
		}
		searchedBytes = limit
		if err := r.fill(0); err != nil {
			return nil, err
		}
	}
}

// readLength parses a line that consists of marker and a decimal length. As in Redis, an array with a
// negative length is empty.
func (r *commandReader) readLength(marker byte) (int, error) {
	line, err := r.readLine()
	if err != nil {
		return 0, err
	}
	firstIndex := 1
	if marker == '*' && bytes.HasPrefix(line, []byte("*-")) {
		firstIndex++
	}
	length, isValid := 0, len(line) > firstIndex && len(line) <= firstIndex+maxLengthDigits && line[0] == marker
	for index := firstIndex; isValid && index < len(line); index++ {
		digit := line[index] - '0'
		length, isValid = 10*length+int(digit), digit <= 9
	}
	if !isValid {
		return 0, protocolError(fmt.Sprintf("found %.32q, expected '%c' and a length", line, marker))
	}
	if firstIndex > 1 {
		return 0, nil
	}
	return length, nil
}

// readBulk returns the next length bytes and consumes the CRLF after them.
func (r *commandReader) readBulk(length int) ([]byte, error) {
	for len(r.unread) < length+2 {
		if err := r.fill(length + 2); err != nil {
			return nil, err
		}
	}
	if r.unread[length] != '\r' || r.unread[length+1] != '\n' {
		return nil, protocolError("bulk string is not followed by CRLF")
	}
	bulk := r.unread[:length:length]
	r.unread = r.unread[length+2:]
	return bulk, nil
}

func (r *commandReader) discardBulk(length int) error {
	for length > len(r.unread) {
		length -= len(r.unread)
		r.unread = r.unread[len(r.unread):]
		if err := r.fill(0); err != nil {
			return err
		}
	}
	_, err := r.readBulk(length)
	return err
}

// readCommand returns the next command, whose charge the caller releases.
func (r *commandReader) readCommand() (command, error) {
	for {
		r.isPartial = false
		for len(r.unread) == 0 {
			if err := r.fill(0); err != nil {
				return command{}, err
			}
		}
		r.isPartial = true
		r.current = command{charge: r.budget.NewCharge()}
		var err error
		if r.unread[0] == '*' {
			err = r.readArray(&r.current)
		} else {
			err = r.readInline(&r.current)
		}
		parsed := r.current
		r.current = command{}
		if err == nil && !parsed.charge.EndWait() {
			err = net.ErrClosed
		}
		if err != nil || parsed.err != nil {
			parsed.charge.Release()
			return parsed, err
		}
		if len(parsed.arguments) > 0 {
			return parsed, nil
		}
		parsed.charge.Release()
	}
}

func (r *commandReader) readArray(parsed *command) error {
	count, err := r.readLength('*')
	if err != nil {
		return err
	}
	parsed.arguments = make([][]byte, 0, min(count, maxInitialArguments))
	for index := range count {
		length, err := r.readLength('$')
		if err != nil {
			return err
		}
		switch {
		case parsed.err != nil:
		case length > txn.MaxValueBytes:
			parsed.err = txn.ErrInvalidArgument.Withf("argument %d has %d bytes, limit is %d",
				index, length, txn.MaxValueBytes)
		case parsed.charge.Bytes+int64(length+argumentOverheadBytes) > r.maxCommandBytes:
			parsed.err = r.errTooLarge
		default:
			parsed.err = parsed.charge.Add(length + argumentOverheadBytes)
		}
		if parsed.err != nil {
			err = r.discardBulk(length)
		} else {
			var argument []byte
			argument, err = r.readBulk(length)
			parsed.arguments = append(parsed.arguments, argument)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readInline parses a line of words. A web page can send chosen lines to any port, but only after
// an HTTP request line or a binary handshake. Both end the connection here.
func (r *commandReader) readInline(parsed *command) error {
	first := r.unread[0]
	if letter := first | 0x20; (letter < 'a' || letter > 'z') && first != '\r' && first != '\n' && first != ' ' {
		return protocolError(fmt.Sprintf("command starts with byte %#02x, expected '*' or a letter; "+
			"check that client and node agree on TLS", first))
	}
	line, err := r.readLine()
	switch {
	case err != nil:
		return err
	case bytes.Contains(line, []byte(" HTTP/")):
		return protocolError("this port serves RESP, not HTTP")
	case bytes.ContainsAny(line, `"'`):
		return protocolError("inline commands cannot contain quotes; send an array of bulk strings")
	}
	parsed.arguments = bytes.FieldsFunc(line, func(letter rune) bool { return letter == ' ' || letter == '\t' })
	parsed.err = parsed.charge.Add(len(line) + argumentOverheadBytes*len(parsed.arguments))
	return nil
}
