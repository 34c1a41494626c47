// This file is added to package process.

package process

import (
	"net"
	"runtime"
)

func init() {
	scheduler = runtime.Simulator{}
	installNetwork = func(network Network) { net.SimulatedNetwork = network }
}
