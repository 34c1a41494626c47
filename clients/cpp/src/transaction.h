// One attempt of a transaction.
#pragma once

#include <atomic>
#include <unordered_set>

#include "nodes.h"

namespace seqkv::internal {

class Attempt : public std::enable_shared_from_this<Attempt> {
 public:
  // on_end gets an outcome or an error, once, on the transport's thread.
  Attempt(std::shared_ptr<NodeSet> nodes, const TransactionOptions& options, Client::ResultCallback on_end);
  ~Attempt();

  // Runs the caller's code. An exception ends the attempt.
  void RunGuarded(const std::function<void()>& function);

 private:
  friend class seqkv::Transaction;

  // Reports whether the caller may use the attempt now. A use during a read ends it.
  bool CheckUsable();
  void End(Result result);
  void Read(Command command, bool sees_own_writes, std::function<void(std::vector<Reply>&)> on_fields);
  void Commit();
  Command BuildCommit() const;
  void SendCommit();
  // Ends the attempt with the outcome that command gets, which is a query or, with is_resend, the commit.
  void ResolveOutcome(Command command, bool is_resend);

  std::shared_ptr<NodeSet> nodes_;
  Client::ResultCallback on_end_;
  // is_closed_ is set by the first call that ends the attempt or starts its commit.
  std::atomic<bool> is_reading_ = false, is_closed_ = false;
  std::string id_;
  std::optional<std::int64_t> read_version_;
  Command idempotency_, reads_, conditions_, mutations_;
  std::unordered_set<std::string> read_keys_, written_keys_;
  bool deletes_range_ = false, has_add_ = false;
};

}  // namespace seqkv::internal
