// Package wire implements the internal links: frames, the handshake, and connections with
// coalesced, non-blocking writes.
package wire

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// The range of protocol versions that this release speaks.
const (
	MinVersion = 5
	MaxVersion = 7
)

// ClusterVersion6 is the pb.State.ClusterVersion from which no process of protocol version 5 can be in the cluster.
// Below it, only what such a process reads may be stored.
const ClusterVersion6 = 6

// ClusterVersion7 is ClusterVersion6 for the processes of protocol version 6.
const ClusterVersion7 = 7

// Type identifies the body of a frame.
type Type uint8

// Frame types that every service shares. A service numbers its own from FirstServiceType.
const (
	TypeHello Type = iota + 1
	// TypeError answers RequestID or IDs with a pb.Error.
	TypeError
	// TypeReply answers RequestID.
	TypeReply
	// TypePing is answered with an empty TypeReply by Conn.Receive.
	TypePing
	// TypeCompressed has another frame as one S2 block. Conn.Receive returns that frame.
	TypeCompressed
	// TypeFragment has the next bytes of a large frame, and is answered with TypeAcknowledgement.
	// TypeReserve has the request ID and the size of a large request, and is answered once that may be
	// sent. All three are handled by Conn.Receive.
	TypeFragment
	TypeAcknowledgement
	TypeReserve

	FirstServiceType Type = 16
)

const (
	headerBytes = 16
	idBytes     = len(txn.ID{})
	// MaxFrameBytes limits the IDs and the body of one frame.
	MaxFrameBytes = 64 << 20
	// allocationStep is the most memory that a length prefix reserves before its bytes arrive.
	allocationStep = 1 << 20
)

// Frame is one message. Its envelope is frozen for all protocol versions, in little endian:
//
//	length of IDs and body (4) | type (1) | version (1) | ID count (2) | request ID (8) | IDs | body
//
// A receiver that cannot parse the body therefore still knows whom the frame was for.
type Frame struct {
	Type Type
	// Version is the protocol version of Body. Conn.Write sets it.
	Version   uint8
	RequestID uint64
	IDs       []txn.ID
	Body      []byte

	reservation *reservation
}

// Message is a protobuf message with generated marshalling code.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// AppendFrame appends the encoding of frame. A non-nil message is appended to the body.
func AppendFrame(buffer []byte, frame Frame, message Message) []byte {
	messageSize := 0
	if message != nil {
		messageSize = message.SizeVT()
	}
	length := len(frame.IDs)*idBytes + len(frame.Body) + messageSize
	buffer = binary.LittleEndian.AppendUint32(slices.Grow(buffer, headerBytes+length), uint32(length))
	buffer = append(buffer, byte(frame.Type), frame.Version)
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(frame.IDs)))
	buffer = binary.LittleEndian.AppendUint64(buffer, frame.RequestID)
	for index := range frame.IDs {
		buffer = append(buffer, frame.IDs[index][:]...)
	}
	buffer = append(buffer, frame.Body...)
	if message != nil {
		start := len(buffer)
		buffer = buffer[:start+messageSize]
		// Marshalling fails only for proto2 required fields, which no message has.
		_, _ = message.MarshalToSizedBufferVT(buffer[start:])
	}
	return buffer
}

// frameReader decodes the frames of a stream. After errWouldBlock it resumes within a frame.
type frameReader struct {
	*bufio.Reader
	// source is what Reader reads, for as long as its buffer may still grow.
	source io.Reader
	// While isPartial is set, frame has the header, and frame.Body the IDs and body so far.
	isPartial       bool
	frame           Frame
	length, idCount int
	// largeProgress is when a fragment, or a part of a frame of more than allocationStep, last arrived, or nil.
	largeProgress atomic.Pointer[time.Time]
	// isLargePartial says that the frame of largeProgress is incomplete.
	isLargePartial atomic.Bool
	// onPartialRead, if not nil, is called when bytes of a frame have arrived and more are awaited.
	onPartialRead func(byteCount int)
}

func (r *frameReader) recordLargeProgress(isPartial bool) {
	r.largeProgress.Store(new(time.Now()))
	r.isLargePartial.Store(isPartial)
}

// ReadFrame reads one frame of at most maxBytes. The caller owns its IDs and Body.
func ReadFrame(reader *bufio.Reader, maxBytes int) (Frame, error) {
	return (&frameReader{Reader: reader}).readFrame(maxBytes)
}

// decodeHeader returns a frame without IDs and body, their length, and the number of IDs.
func decodeHeader(header []byte, maxBytes int) (frame Frame, length, idCount int, err error) {
	length, idCount = int(binary.LittleEndian.Uint32(header)), int(binary.LittleEndian.Uint16(header[6:]))
	frame = Frame{Type: Type(header[4]), Version: header[5], RequestID: binary.LittleEndian.Uint64(header[8:])}
	if length > maxBytes || idCount*idBytes > length {
		err = txn.ErrMalformed.Withf("frame has %d bytes and %d IDs, limit is %d bytes", length, idCount, maxBytes)
	}
	return frame, length, idCount, err
}

// decodeFrame is the inverse of AppendFrame. The body aliases encoded.
func decodeFrame(encoded []byte) (Frame, error) {
	if len(encoded) >= headerBytes {
		frame, length, idCount, err := decodeHeader(encoded, MaxFrameBytes)
		frame.Body = encoded[headerBytes:]
		if err == nil && length == len(frame.Body) {
			return frame.splitIDs(idCount), nil
		}
	}
	return Frame{}, txn.ErrMalformed.Withf("inner frame of %d bytes has an invalid header", len(encoded))
}

// splitIDs moves idCount IDs from the start of the body to IDs.
func (f Frame) splitIDs(idCount int) Frame {
	if idCount > 0 {
		f.IDs = make([]txn.ID, idCount)
	}
	for index := range f.IDs {
		f.IDs[index], f.Body = txn.ID(f.Body), f.Body[idBytes:]
	}
	if len(f.Body) == 0 {
		f.Body = nil
	}
	return f
}

// growBuffer returns a copy of buffer with more capacity, up to length.
func growBuffer(buffer []byte, length int) []byte {
	return append(make([]byte, 0, min(length, len(buffer)+max(allocationStep, 4*len(buffer)))), buffer...)
}

// growReadBuffer moves the buffered bytes to a buffer of readBufferBytes.
func (r *frameReader) growReadBuffer() {
	buffered, _ := r.Peek(r.Buffered())
	r.Reader, r.source = bufio.NewReaderSize(io.MultiReader(bytes.NewReader(buffered), r.source), readBufferBytes), nil
	_, _ = r.Peek(len(buffered))
}

func (r *frameReader) readHeader(maxBytes int) error {
	header, err := r.Peek(headerBytes)
	if err != nil {
		return err
	}
	if r.source != nil && r.Buffered() == r.Size() {
		r.growReadBuffer()
	}
	if r.frame, r.length, r.idCount, err = decodeHeader(header, maxBytes); err != nil {
		return err
	}
	_, _ = r.Discard(headerBytes)
	r.isPartial = true
	return nil
}

func (r *frameReader) readFrame(maxBytes int) (Frame, error) {
	if !r.isPartial {
		if err := r.readHeader(maxBytes); err != nil {
			return r.frame, err
		}
	}
	for payload := &r.frame.Body; len(*payload) < r.length; {
		start := len(*payload)
		if start == cap(*payload) {
			*payload = growBuffer(*payload, r.length)
		}
		count, err := r.Read((*payload)[start:cap(*payload)])
		if count > 0 && r.length > allocationStep {
			r.recordLargeProgress(start+count < r.length)
		}
		*payload = (*payload)[:start+count]
		if err != nil && len(*payload) < r.length {
			return r.frame, err
		}
		if r.onPartialRead != nil && len(*payload) < r.length {
			r.onPartialRead(count)
		}
	}
	frame := r.frame
	r.frame, r.isPartial = Frame{}, false
	return frame.splitIDs(r.idCount), nil
}

// EncodeError converts err to its wire form. It returns nil for nil.
func EncodeError(err error) *pb.Error {
	if err == nil {
		return nil
	}
	classified := txn.AsError(err)
	return &pb.Error{
		Code: uint32(classified.Code), Reason: classified.Reason, Message: classified.Message,
		IsResultTooLarge: txn.IsResultTooLarge(err),
	}
}

// DecodeError is the inverse of EncodeError.
func DecodeError(encoded *pb.Error) error {
	if encoded == nil {
		return nil
	}
	err := &txn.Error{Code: txn.Code(encoded.Code), Reason: encoded.Reason, Message: encoded.Message}
	if encoded.IsResultTooLarge {
		return txn.MarkResultTooLarge(err)
	}
	return err
}

// GetError returns the error in a TypeError frame, and nil for other types.
func (f *Frame) GetError() error {
	if f.Type != TypeError {
		return nil
	}
	var encoded pb.Error
	if err := encoded.UnmarshalVT(f.Body); err != nil {
		return txn.ErrMalformed.Withf("error frame: %w", err)
	}
	return DecodeError(&encoded)
}
