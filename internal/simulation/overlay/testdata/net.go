// This file is added to package net.

package net

import "context"

// SimulatedNetwork receives every TCP dial and listen of the program.
var SimulatedNetwork interface {
	Dial(ctx context.Context, network, address string) (Conn, error)
	Listen(network, address string) (Listener, error)
}
