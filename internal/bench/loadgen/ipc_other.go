//go:build !unix

package loadgen

import (
	"errors"
	"net"
	"os"
)

var errUnsupportedPlatform = errors.New("load generators inherit file descriptors, which needs Linux or macOS")

func mapFile(*os.File, int) ([]byte, error) { return nil, errUnsupportedPlatform }

func unmapFile([]byte) {}

func createSocketPair() (net.Conn, *os.File, error) { return nil, nil, errUnsupportedPlatform }
