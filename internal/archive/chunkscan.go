package archive

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seqkv/seqkv/internal/pb"
)

// A bulk restore reads each row twice. An allocation for each would be half of its CPU time.

// rowsField is the number of pb.Dump.Rows.
const rowsField = 1

// scanChunk passes the rows of encoded, which is a pb.Dump, to visit, and sets the other fields in rest. Either may be nil.
// A row is valid until the next one, but its key and value alias encoded, as rest does.
func scanChunk(encoded []byte, rest *pb.Dump, visit func(*pb.Row) error) (err error) {
	var row pb.Row
	for len(encoded) > 0 && err == nil {
		number, kind, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return protowire.ParseError(length)
		}
		field := encoded[:length]
		encoded = encoded[length:]
		if isRow := number == rowsField && kind == protowire.BytesType; isRow && visit != nil {
			_, _, tagLength := protowire.ConsumeTag(field)
			content, _ := protowire.ConsumeBytes(field[tagLength:])
			row.Key, row.Value, row.Version, row.ExpireTime = nil, nil, 0, 0
			if err = row.UnmarshalVTUnsafe(content); err == nil {
				err = visit(&row)
			}
		} else if !isRow && rest != nil {
			err = rest.UnmarshalVTUnsafe(field)
		}
	}
	return err
}

// addChunk checks encoded, which is the next pb.Dump of s, and returns it without its rows. s does not retain it.
func (s *section) addChunk(encoded []byte) (rest *pb.Dump, rowCount int64, err error) {
	rest = &pb.Dump{}
	if err = scanChunk(encoded, rest, nil); err == nil {
		err = checkChunk(rest)
	}
	if err != nil {
		return nil, 0, err
	}
	err = scanChunk(encoded, nil, func(row *pb.Row) error {
		if s.FirstKey == nil {
			s.FirstKey = bytes.Clone(row.Key)
		}
		s.isUnsorted = s.isUnsorted || bytes.Compare(row.Key, s.LastKey) <= 0
		s.LastKey, s.RowBytes = row.Key, s.RowBytes+int64(len(row.Key)+len(row.Value))
		s.MaxExpireTime, rowCount = max(s.MaxExpireTime, row.ExpireTime), rowCount+1
		return checkRow(row, rest.Version)
	})
	s.LastKey, s.HasOutcomes = bytes.Clone(s.LastKey), s.HasOutcomes || len(rest.Outcomes) > 0
	return rest, rowCount, err
}
