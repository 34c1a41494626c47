package node

import (
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// checkScriptSupport refuses a script while a process may be unable to decode it.
func (n *Node) checkScriptSupport(transaction *txn.Transaction) error {
	if transaction.Script == nil {
		return nil
	}
	if version := n.store.GetView().GetState().GetClusterVersion(); version < wire.ClusterVersion6 {
		return txn.ErrInvalidArgument.Withf("a script requires cluster version %d, but the cluster has version %d; "+
			"run 'seqkv upgrade finalize'", wire.ClusterVersion6, version)
	}
	return nil
}

// supportsJobEntries reports whether every process accepts an entry with txn.Entry.SetJobCost.
func (n *Node) supportsJobEntries() bool {
	return n.store.GetView().GetState().GetClusterVersion() >= wire.ClusterVersion6
}

// addLabel drops label while a process may be unable to decode it, so that no commit fails for its label.
func (n *Node) addLabel(entry txn.Entry, label string) txn.Entry {
	if label == "" || n.store.GetView().GetState().GetClusterVersion() < wire.ClusterVersion7 {
		return entry
	}
	return entry.InsertLabel(label)
}
