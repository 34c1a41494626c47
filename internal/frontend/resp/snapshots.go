package resp

import (
	"context"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/txn"
)

// serveCreateSnapshot serves "SEQKV.CREATESNAPSHOT". It answers [version, snapshot ID]. The snapshot does not belong
// to the connection, so that its reads can continue on another node.
func serveCreateSnapshot(ctx context.Context, session *frontend.Session, _ [][]byte, reply *encoder) error {
	id, err := session.CreateSnapshot(ctx)
	if err == nil {
		reply.writeArrayHeader(2)
		reply.writeVersion(id.Version)
		reply.writeString(id.String())
	}
	return err
}

// serveReleaseSnapshot serves "SEQKV.RELEASESNAPSHOT id".
func serveReleaseSnapshot(ctx context.Context, session *frontend.Session, arguments [][]byte, reply *encoder) error {
	id, err := txn.ParseSnapshotID(string(arguments[0]))
	if err == nil {
		err = session.ReleaseSnapshot(ctx, id)
	}
	if err == nil {
		reply.writeStatus("OK")
	}
	return err
}

// takeSnapshot consumes the ID of a long snapshot, which also determines the read version of transaction.
func (p *statementParser) takeSnapshot(transaction *txn.Transaction) {
	if transaction.HasReadVersion {
		p.fail("%q cannot be combined with READ-VERSION or another SNAPSHOT", p.name)
	}
	p.snapshotID = string(p.takeBytes())
	id, err := txn.ParseSnapshotID(p.snapshotID)
	if err != nil {
		p.fail("%w", err)
	}
	transaction.ReadVersion, transaction.HasReadVersion = id.Version, true
}
