package txn

import "crypto/sha256"

// digestBytes is one more than the longest value kept verbatim, so that a digest never equals
// a short value and never parses as an integer.
const digestBytes = maxIntegerBytes + 1

// AppendValueSummary appends value if it has at most 20 bytes, and otherwise the first 21 bytes of
// its SHA-256. Summaries are all that the sequencer needs to evaluate conditions and adds.
func AppendValueSummary(buffer, value []byte) []byte {
	if len(value) <= maxIntegerBytes {
		return append(buffer, value...)
	}
	digest := sha256.Sum256(value)
	return append(buffer, digest[:digestBytes]...)
}

// Summarizer converts entries to summary form, in which each value of a put or a condition is
// replaced by its summary. The zero Summarizer is ready to use. It is not safe for concurrent use.
type Summarizer struct {
	decoder     Decoder
	transaction Transaction
}

// AppendSummary appends the summary form of entry, which must not be in summary form already.
func (s *Summarizer) AppendSummary(buffer []byte, entry Entry) ([]byte, error) {
	s.decoder.Reset()
	if err := s.decoder.DecodeWithoutKeys(entry, &s.transaction); err != nil {
		return buffer, err
	}
	// Everything between the long values is copied, because a key refers only to the previous key.
	start := 0
	for _, field := range s.decoder.longValues {
		buffer = append(append(buffer, entry[start:len(entry)-field.startOffset]...), digestBytes)
		buffer, start = AppendValueSummary(buffer, field.value), len(entry)-field.endOffset
	}
	return append(buffer, entry[start:]...), nil
}
