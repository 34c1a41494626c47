package wire

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/tlsgate"
)

// Adopt returns a Conn on conn, whose handshake another protocol has completed. service and peerName
// appear in metrics and errors.
func Adopt(conn net.Conn, service, peerName string) *Conn {
	socket, stream := adoptSocket(conn)
	adopted := newConn(socket, stream)
	adopted.service, adopted.Peer = service, &pb.Hello{Name: peerName}
	_ = socket.SetDeadline(time.Time{})
	return adopted
}

// adoptSocket puts the socket below TLS where it can. Above it, every write needs a goroutine.
func adoptSocket(conn net.Conn) (*socket, net.Conn) {
	if secured, ok := conn.(*tls.Conn); ok {
		if raw, ok := tlsgate.UnwrapConn(secured.NetConn()).(*rawConn); ok {
			return raw.redirectWrites(), secured
		}
	}
	socket := newSocket(conn)
	return socket, socket
}

// ReceiveLimited returns the next frame of a peer that is not trusted. It does not answer pings. An
// error, such as that of a frame of more than maxBytes, closes the connection.
func (c *Conn) ReceiveLimited(maxBytes int) (Frame, error) {
	frame, err := c.reader.readFrame(maxBytes)
	if err != nil {
		c.closeWithError(err)
	}
	return frame, err
}

// WaitUntilSent blocks until the kernel has accepted all flushed bytes.
func (c *Conn) WaitUntilSent(ctx context.Context) error { return c.socket.waitForBacklog(ctx, 0) }

// SetPartialReadHandler makes Receive call handler whenever bytes of a frame have arrived and more are awaited.
// Call it before Receive. ReceiveWithin replaces handler.
func (c *Conn) SetPartialReadHandler(handler func(byteCount int)) { c.reader.onPartialRead = handler }
