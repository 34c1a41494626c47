package admin

import "github.com/seqkv/seqkv/internal/wire"

// requiresMesh reports whether a process may expect the reports of all others, and send nodes to all of them.
func (c *Controller) requiresMesh() bool {
	return c.config.Cluster.GetState().GetClusterVersion() < wire.ClusterVersion6
}
