package tableindex

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// version5FilterProperty is the table property in which releases of protocol 5 stored a filter of key prefixes. Their
// tables remain until a compaction rewrites them.
const version5FilterProperty = "seqkv.prefixes.1"

// version5Filter is empty if the table has none.
type version5Filter []byte

// decodeVersion5Filter omits the first byte of property, which is Pebble's number for it.
func decodeVersion5Filter(property []byte) version5Filter {
	return bytes.Clone(property[min(1, len(property)):])
}

func (f version5Filter) mayMatch(q *query) bool {
	return len(f) == 0 || len(q.prefix) == 0 || bloom.FilterPolicy(10).MayContain(pebble.TableFilter, f, q.prefix)
}
