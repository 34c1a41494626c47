// Package archive writes a backup file, or a continuous archive of bases and the log, and restores
// either into a new cluster. It works on any backend.
//
// A backup file is a preamble and frames, in little endian:
//
//	preamble: "seqkvbak" | format version (4)
//	frame:    payload length (4) | payload | CRC-32C of the preamble and all lengths and payloads so far (4)
//
// The first payload is the cluster time of the backup (8) and the cluster ID. Each other one is a
// pb.Dump, and the one with Last set ends the file. Because the checksum is cumulative, it also
// detects a frame that is missing, repeated or out of order.
package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	magic         = "seqkvbak"
	formatVersion = 1
	// maxPayloadBytes is the largest chunk that a store can send.
	maxPayloadBytes  = wire.MaxFrameBytes
	timeBytes        = 8
	frameLengthBytes = 4
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ErrDamaged is in the chain of every error about the content of a file.
var ErrDamaged = errors.New("backup or archive is damaged or incomplete")

// Summary describes a backup.
type Summary struct {
	ClusterID string
	// Time is the cluster time at which the backup began.
	Time int64
	// Version is the last commit in the backup.
	Version uint64
	// ExpiryClockLag is cluster time minus the expiry clock. A restore keeps it, so that no TTL is shortened.
	ExpiryClockLag int64
	// Horizon is the time before which IDs had expired.
	Horizon                           int64
	RowCount, OutcomeCount, ByteCount int64
}

func (s *Summary) addChunk(dump *pb.Dump) {
	s.Version, s.Horizon, s.ExpiryClockLag = dump.Version, dump.Horizon, dump.ExpiryClockLag
	s.RowCount, s.OutcomeCount = s.RowCount+int64(len(dump.Rows)), s.OutcomeCount+int64(len(dump.Outcomes))
}

type encoder struct {
	output   io.Writer
	summary  Summary
	checksum uint32
	buffer   []byte
}

func newEncoder(output io.Writer, clusterID string, clusterTime int64) (*encoder, error) {
	e := &encoder{output: output, summary: Summary{ClusterID: clusterID, Time: clusterTime}}
	e.buffer = binary.LittleEndian.AppendUint32([]byte(magic), formatVersion)
	return e, e.writeFrame(append(binary.LittleEndian.AppendUint64(nil, uint64(clusterTime)), clusterID...))
}

// writeFrame writes what is in e.buffer, followed by a frame.
func (e *encoder) writeFrame(payload []byte) error {
	frame := append(binary.LittleEndian.AppendUint32(e.buffer, uint32(len(payload))), payload...)
	e.checksum = crc32.Update(e.checksum, checksumTable, frame)
	frame = binary.LittleEndian.AppendUint32(frame, e.checksum)
	e.buffer, e.summary.ByteCount = frame[:0], e.summary.ByteCount+int64(len(frame))
	_, err := e.output.Write(frame)
	return err
}

func (e *encoder) writeChunk(dump *pb.Dump) error {
	dump.ResumeKey = nil
	payload, err := dump.MarshalVT()
	if err != nil {
		return err
	}
	e.summary.addChunk(dump)
	return e.writeFrame(payload)
}

type decoder struct {
	input    io.Reader
	summary  Summary
	checksum uint32
	buffer   bytes.Buffer
}

// read returns size bytes, which are valid until the next call. Memory grows only as they arrive.
func (d *decoder) read(size int64) ([]byte, error) {
	d.buffer.Reset()
	count, err := io.CopyN(&d.buffer, d.input, size)
	d.summary.ByteCount += count
	if errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: it ends at byte %d without the end marker", ErrDamaged, d.summary.ByteCount)
	}
	return d.buffer.Bytes(), err
}

func (d *decoder) readFrame() ([]byte, error) {
	offset := d.summary.ByteCount
	prefix, err := d.read(frameLengthBytes)
	if err != nil {
		return nil, err
	}
	d.checksum = crc32.Update(d.checksum, checksumTable, prefix)
	length := int64(binary.LittleEndian.Uint32(prefix))
	if length > maxPayloadBytes {
		return nil, fmt.Errorf("%w: frame at byte %d has length %d, limit is %d", ErrDamaged, offset,
			length, maxPayloadBytes)
	}
	rest, err := d.read(length + 4)
	if err != nil {
		return nil, err
	}
	if d.checksum = crc32.Update(
		d.checksum,
		checksumTable,
		rest[:length],
	); d.checksum != binary.LittleEndian.Uint32(
		rest[length:],
	) {
		return nil, fmt.Errorf("%w: frame at byte %d has a wrong checksum", ErrDamaged, offset)
	}
	return rest[:length], nil
}

func (d *decoder) readHeader() error {
	preamble, err := d.read(int64(len(magic)) + 4)
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(preamble, []byte(magic)) {
		return fmt.Errorf("%w: it starts with %q, expected %q", ErrDamaged, preamble[:len(magic)], magic)
	}
	if version := binary.LittleEndian.Uint32(preamble[len(magic):]); version != formatVersion {
		return fmt.Errorf(
			"%w: it has format version %d, and this release reads version %d",
			ErrDamaged,
			version,
			formatVersion,
		)
	}
	d.checksum = crc32.Checksum(preamble, checksumTable)
	header, err := d.readFrame()
	if err != nil {
		return err
	}
	if len(header) < timeBytes {
		return fmt.Errorf("%w: header has %d bytes, minimum is %d", ErrDamaged, len(header), timeBytes)
	}
	d.summary.Time, d.summary.ClusterID = int64(binary.LittleEndian.Uint64(header)), string(header[timeBytes:])
	return nil
}

// checkRow checks a row of the snapshot at version.
func checkRow(row *pb.Row, version uint64) error {
	if len(row.Key) == 0 || len(row.Key) > txn.MaxKeyBytes || len(row.Value) > txn.MaxValueBytes || row.Version == 0 ||
		row.Version > version {
		return fmt.Errorf("row has a key of %d bytes, a value of %d bytes and version %d in a snapshot at version %d",
			len(row.Key), len(row.Value), row.Version, version)
	} else if row.ExpireTime < 0 || row.ExpireTime > txn.MaxExpireTime {
		return fmt.Errorf("row has expire_time %d, expected 0 to %d", row.ExpireTime, txn.MaxExpireTime)
	}
	return nil
}

func checkChunk(dump *pb.Dump) error {
	for _, row := range dump.Rows {
		if err := checkRow(row, dump.Version); err != nil {
			return err
		}
	}
	for _, record := range dump.Outcomes {
		if _, err := txn.Record(record).Decode(); err != nil {
			return err
		}
	}
	return nil
}

func newFrameError(offset int64, cause error) error {
	return fmt.Errorf("%w: frame at byte %d: %s", ErrDamaged, offset, cause.Error())
}

// decodeChunk returns the checked content of the frame at offset, which aliases payload.
func decodeChunk(payload []byte, offset int64) (*pb.Dump, error) {
	dump := &pb.Dump{}
	err := dump.UnmarshalVTUnsafe(payload)
	if err == nil {
		err = checkChunk(dump)
	}
	if err != nil {
		return nil, newFrameError(offset, err)
	}
	return dump, nil
}

// Read checks the backup in input and passes each chunk, with its size in the file, to visit, which
// may retain it. It passes the last chunk only if the whole file is sound.
func Read(input io.Reader, visit func(dump *pb.Dump, byteCount int) error) (Summary, error) {
	d := &decoder{input: input}
	if err := d.readHeader(); err != nil {
		return Summary{}, err
	}
	for visitedBytes := int64(0); ; visitedBytes = d.summary.ByteCount {
		offset := d.summary.ByteCount
		payload, err := d.readFrame()
		if err != nil {
			return Summary{}, err
		}
		dump, err := decodeChunk(bytes.Clone(payload), offset)
		if err != nil {
			return Summary{}, err
		}
		if dump.Last {
			if count, err := io.ReadFull(input, make([]byte, 1)); count > 0 {
				return Summary{}, fmt.Errorf("%w: data follows the end marker at byte %d", ErrDamaged,
					d.summary.ByteCount)
			} else if !errors.Is(err, io.EOF) {
				return Summary{}, err
			}
		}
		d.summary.addChunk(dump)
		if err := visit(dump, int(d.summary.ByteCount-visitedBytes)); err != nil || dump.Last {
			return d.summary, err
		}
	}
}
