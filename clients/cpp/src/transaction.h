// One attempt of a transaction.
#pragma once

#include <atomic>
#include <unordered_set>

#include "mutations.h"
#include "nodes.h"

namespace seqkv::internal {

class Attempt : public std::enable_shared_from_this<Attempt> {
 public:
  // on_end gets an outcome or an error, once, on the transport's thread. start_time precedes the first attempt.
  Attempt(std::shared_ptr<NodeSet> nodes, const TransactionOptions& options, Clock::time_point start_time,
          Client::ResultCallback on_end);
  ~Attempt();

  // Runs the caller's code. An exception ends the attempt.
  void RunGuarded(const std::function<void()>& function);

 private:
  friend class seqkv::Transaction;

  // Reports whether the caller may use the attempt now. A use during a read ends it.
  bool CheckUsable();
  void End(Result result);
  void Read(Command command, MutationList::Indexes mutation_indexes,
            std::function<void(std::vector<Reply>&)> on_fields);
  // Records the items that expired before start_time_. With a later cutoff, retries might not end.
  // fields has the expiry clock at clock_index, and then the versions of the stored rows under the adds, if any.
  void RecordExpired(const std::vector<Item>& items, const std::vector<Reply>& fields, std::size_t clock_index);
  void Commit();
  Command BuildCommit() const;
  void SendCommit();
  // Ends the attempt with the outcome that command gets, which is a query or, with is_resend, the commit.
  void ResolveOutcome(Command command, bool is_resend);

  std::shared_ptr<NodeSet> nodes_;
  Clock::time_point start_time_;
  // Only the transport's thread uses the items, which have no values.
  std::shared_ptr<std::vector<Item>> expired_items_ = std::make_shared<std::vector<Item>>();
  Client::ResultCallback on_end_;
  // is_closed_ is set by the first call that ends the attempt or starts its commit.
  std::atomic<bool> is_reading_ = false, is_closed_ = false;
  std::string id_;
  std::optional<std::int64_t> read_version_;
  Command idempotency_, label_, reads_, conditions_, script_;
  MutationList mutations_;
  std::unordered_set<std::string> read_keys_;
  bool has_add_ = false;
};

}  // namespace seqkv::internal
