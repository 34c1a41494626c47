package txn

import "encoding/binary"

// Reader consumes the primitives of the flat encodings. After the first malformed field every
// method returns zero and Failed reports true.
type Reader struct {
	data   []byte
	failed bool
}

// NewReader returns a Reader over data. Returned slices alias data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Failed reports whether a field was malformed or truncated.
func (r *Reader) Failed() bool { return r.failed }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

func (r *Reader) fail() { r.data, r.failed = nil, true }

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if len(r.data) == 0 {
		r.fail()
		return 0
	}
	value := r.data[0]
	r.data = r.data[1:]
	return value
}

// ReadUvarint reads an unsigned variable-length integer.
func (r *Reader) ReadUvarint() uint64 {
	if data := r.data; len(data) > 0 && data[0] < 0x80 {
		r.data = data[1:]
		return uint64(data[0])
	}
	value, size := binary.Uvarint(r.data)
	if size <= 0 {
		r.fail()
		return 0
	}
	r.data = r.data[size:]
	return value
}

// ReadVarint reads a zigzag variable-length integer.
func (r *Reader) ReadVarint() int64 {
	value := r.ReadUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadFixed reads size bytes.
func (r *Reader) ReadFixed(size uint64) []byte {
	if size > uint64(len(r.data)) {
		r.fail()
		return nil
	}
	value := r.data[:size:size]
	r.data = r.data[size:]
	return value
}

// ReadBytes reads a field written by AppendBytes.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadUvarint()) }

// ReadPrefixOf reads a length and returns that much of source.
func (r *Reader) ReadPrefixOf(source []byte) []byte {
	length := r.ReadUvarint()
	if length > uint64(len(source)) {
		r.fail()
		return nil
	}
	return source[:length]
}

// readCount reads the length of a list whose elements take at least one byte each.
func (r *Reader) readCount() int {
	count := r.ReadUvarint()
	if count > MaxOperations || count > uint64(len(r.data)) {
		r.fail()
		return 0
	}
	return int(count)
}

// AppendBytes appends value with a length prefix.
func AppendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}
