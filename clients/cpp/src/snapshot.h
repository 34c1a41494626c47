// The long snapshots of one client.
#pragma once

#include <set>

#include "nodes.h"

namespace seqkv::internal {

// Renews each snapshot until it is released. Any thread may call its methods.
class SnapshotSet : public std::enable_shared_from_this<SnapshotSet> {
 public:
  // A snapshot expires after 5 minutes without a read, so several renewals can fail.
  explicit SnapshotSet(std::shared_ptr<NodeSet> nodes, Clock::duration renewal_interval = std::chrono::minutes(1))
      : nodes_(std::move(nodes)), renewal_interval_(renewal_interval) {}

  NodeSet& GetNodes() { return *nodes_; }
  void Open(std::function<void(Snapshot)> on_snapshot, Client::ErrorCallback on_error);
  // After an error the snapshot expires by itself.
  void Release(const std::string& id);
  // Waits for the replies, so it must not be called on the transport's thread.
  void ReleaseAll();

 private:
  void ScheduleRenewal(const std::string& id);

  std::shared_ptr<NodeSet> nodes_;
  Clock::duration renewal_interval_;
  // The snapshots whose release has not been answered. Only the transport's thread uses it.
  std::set<std::string> open_ids_;
};

}  // namespace seqkv::internal
