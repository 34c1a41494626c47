package h2

import (
	"errors"
	"slices"

	"golang.org/x/net/http2"
)

const (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// receiveFrame handles the next frame. An error ends the connection.
func (c *connection) receiveFrame() error {
	header, err := c.reader.ReadFrameHeader()
	if err != nil {
		return err
	}
	frame, err := c.reader.ReadFrameForHeader(header)
	if header.Type == http2.FrameHeaders {
		c.paceStream(frame)
		c.acquireSlot()
		// A new stream keeps the slot.
		defer func(previousCount int) {
			if len(c.unstarted) == previousCount {
				<-c.slots
			}
		}(len(c.unstarted))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return errStreamClosed
	}
	if err == nil {
		err = c.handleFrame(frame)
	}
	if streamErr, ok := errors.AsType[http2.StreamError](err); ok {
		if header.Type == http2.FrameHeaders {
			c.lastStreamID = max(c.lastStreamID, header.StreamID)
		}
		c.writeReset(streamErr.StreamID, streamErr.Code)
		c.streams[streamErr.StreamID].abort()
		return nil
	}
	return err
}

func (c *connection) handleFrame(frame http2.Frame) error {
	id := frame.Header().StreamID
	switch frame.(type) {
	case *http2.DataFrame, *http2.RSTStreamFrame, *http2.WindowUpdateFrame:
		if id > c.lastStreamID {
			return errProtocol
		}
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(frame)
	case *http2.DataFrame:
		return c.handleData(frame)
	case *http2.RSTStreamFrame:
		c.streams[id].abort()
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdate(id, int64(frame.Increment))
	case *http2.SettingsFrame:
		return c.handleSettings(frame)
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.writer.WritePing(true, frame.Data)
		}
		if c.isDrainAnnounced && frame.Data == drainPing {
			c.refuseFurtherStreams()
		}
	case *http2.PriorityFrame:
		// The stream may be idle, and then must not be reset.
		if frame.StreamDep == id {
			return errProtocol
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	previousWindow := c.initialSendWindow
	if err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingHeaderTableSize:
			c.encoder.SetMaxDynamicTableSize(setting.Val)
		case http2.SettingInitialWindowSize:
			c.initialSendWindow = int64(setting.Val)
		}
		return setting.Valid()
	}); err != nil {
		return err
	}
	for _, s := range c.streams {
		s.sendWindow += c.initialSendWindow - previousWindow
		if s.sendWindow > maxWindowBytes {
			return errFlowControl
		}
	}
	c.wakeWriters()
	return c.writer.WriteSettingsAck()
}

func (c *connection) handleWindowUpdate(id uint32, increment int64) error {
	if id == 0 {
		wasEmpty := c.sendWindow <= 0
		if c.sendWindow += increment; wasEmpty {
			c.wakeWriters()
		}
		if c.sendWindow > maxWindowBytes {
			return errFlowControl
		}
	} else if s := c.streams[id]; s != nil {
		s.sendWindow += increment
		s.changed.Broadcast()
		if s.sendWindow > maxWindowBytes {
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeFlowControl}
		}
	}
	return nil
}

func (c *connection) handleHeaders(frame *http2.MetaHeadersFrame) error {
	id := frame.StreamID
	s := c.streams[id]
	switch {
	case id%2 == 0:
		return errProtocol
	case frame.Priority.StreamDep == id:
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	case s != nil && (s.hasRequestEnded || s.isAborted):
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeStreamClosed}
	case s != nil && (!frame.StreamEnded() || len(frame.PseudoFields()) > 0):
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	case s != nil:
		return s.receiveBody(nil, true)
	case id <= c.lastStreamID && frame.PseudoValue("method") == "":
		// These are the trailers of a request that was answered early.
		return nil
	case id <= c.lastStreamID:
		return errProtocol
	}
	c.lastStreamID = id
	if c.isDraining || len(c.streams) >= c.limits.MaxStreams {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	s = newStream(c, frame)
	if s == nil {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	}
	c.streams[id], c.unstarted = s, append(c.unstarted, s)
	return s.receiveBody(nil, frame.StreamEnded())
}

func (c *connection) handleData(frame *http2.DataFrame) error {
	// The window of the connection bounds the buffered bytes, so those of the streams need no check.
	length, data := int(frame.Length), frame.Data()
	c.receiveWindow -= length
	if c.receiveWindow < 0 {
		return errFlowControl
	}
	s := c.streams[frame.StreamID]
	if s == nil || s.isAborted || s.hasRequestEnded {
		c.returnWindow(0, &c.unreturnedBytes, length)
		if slices.Contains(c.recentResets, frame.StreamID) {
			return nil
		}
		return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeStreamClosed}
	}
	s.returnWindows(length - len(data))
	return s.receiveBody(data, frame.StreamEnded())
}

// returnWindow records that count bytes of a stream, or of the connection for id 0, have been consumed.
// It writes an update once a quarter of the window is unreturned.
func (c *connection) returnWindow(id uint32, unreturnedBytes *int, count int) {
	*unreturnedBytes += count
	if *unreturnedBytes < c.limits.ReceiveWindowBytes/4 {
		return
	}
	if id == 0 {
		c.receiveWindow += *unreturnedBytes
	}
	_ = c.writer.WriteWindowUpdate(id, uint32(*unreturnedBytes))
	*unreturnedBytes = 0
}
