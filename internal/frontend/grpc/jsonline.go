package grpc

import (
	"bytes"
	"io"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/lane"
)

// emptyChanges cannot occur inside a JSON string, whose quotes are escaped.
const emptyChanges = `"changes":[]`

// writeEventLine writes event as one line of JSON, and may modify it. A large event is encoded one change at a time,
// because encoding it whole allocates several times its size in each watch.
func writeEventLine(output io.Writer, event *seqkvv1.WatchResponse) error {
	var changes []*seqkvv1.Change
	if event.SizeVT() > lane.MaxSmallBytes {
		changes, event.Changes = event.Changes, nil
	}
	line, err := jsonCodec{}.Marshal(&envelope{message: event})
	if err != nil {
		return err
	}
	if len(changes) > 0 {
		splitIndex := bytes.Index(line, []byte(emptyChanges)) + len(emptyChanges) - 1
		prefix := line[:splitIndex]
		for _, change := range changes {
			encoded, err := jsonCodec{}.Marshal(&envelope{message: change})
			if err == nil {
				_, err = output.Write(prefix)
			}
			if err == nil {
				_, err = output.Write(encoded)
			}
			if err != nil {
				return err
			}
			prefix = []byte(",")
		}
		line = line[splitIndex:]
	}
	_, err = output.Write(append(line, '\n'))
	return err
}
