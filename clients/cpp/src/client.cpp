#include <new>

#include "callbacks.h"
#include "snapshot.h"
#include "transaction.h"

namespace seqkv {
namespace {

using internal::Clock;
using internal::Command;
using internal::NodeSet;

// The attempts of one transaction.
class Run : public std::enable_shared_from_this<Run> {
 public:
  Run(std::shared_ptr<NodeSet> nodes, Client::TransactionFunction function, TransactionOptions options,
      Client::ResultCallback on_result)
      : nodes_(std::move(nodes)),
        function_(std::move(function)),
        options_(std::move(options)),
        on_result_(std::move(on_result)) {}

  void StartAttempt() {
    ++attempt_count_;
    auto on_end = [self = shared_from_this()](Result result) { self->EndAttempt(std::move(result)); };
    auto attempt = std::make_shared<internal::Attempt>(nodes_, options_, start_time_, on_end);
    attempt->RunGuarded([&] { function_(Transaction(attempt)); });
  }

 private:
  void EndAttempt(Result result) {
    if (result.outcome && result.outcome->status != Status::kCommitted &&
        result.outcome->status != Status::kDuplicate) {
      result.error = {std::string(GetStatusName(result.outcome->status)), "transaction had no effect", {}};
    }
    std::string_view reason = result.error ? result.error->reason : std::string_view();
    if ((reason != "CONFLICT" && reason != "ABORTED" && reason != "SNAPSHOT_EXPIRED") ||
        attempt_count_ == options_.max_attempts) {
      return on_result_(std::move(result));
    }
    if (attempt_count_ == 1) first_loss_time_ = Clock::now();
    // A large retry_timeout would overflow in the unit of Clock.
    auto elapsed = std::chrono::duration_cast<std::chrono::milliseconds>(Clock::now() - first_loss_time_);
    if (elapsed >= options_.retry_timeout) return on_result_(std::move(result));
    // There is no backoff, because the sequencer orders the retries of conflicting transactions.
    StartAttempt();
  }

  std::shared_ptr<NodeSet> nodes_;
  Client::TransactionFunction function_;
  TransactionOptions options_;
  Client::ResultCallback on_result_;
  int attempt_count_ = 0;
  Clock::time_point start_time_ = Clock::now(), first_loss_time_;
};

void QueryOutcome(NodeSet& nodes, Command command, Client::ResultCallback on_result) {
  nodes.Call(std::move(command),
             [on_result = internal::GuardCallback(std::move(on_result))](const internal::Response& response) {
               on_result(internal::DecodeResult(response));
             });
}

Client::TransactionFunction NewScriptFunction(Script script) {
  return [script = std::move(script)](const Transaction& transaction) {
    transaction.SetScript(script);
    transaction.Commit();
  };
}

}  // namespace

Client::Client(const ClientOptions& options)
    : nodes_(std::make_shared<NodeSet>(options)), snapshots_(std::make_shared<internal::SnapshotSet>(nodes_)) {}

Client::~Client() {
  if (!nodes_->CheckProcess()) {
    snapshots_->ReleaseAll();
    nodes_->Stop();
    return;
  }
  // A forked child leaks the transport, whose destructor would join a missing thread and change the parent's epoll set.
  new (std::nothrow) std::shared_ptr<NodeSet>(std::move(nodes_));
}  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks)

void Client::RunTransaction(TransactionFunction function, TransactionOptions options, ResultCallback on_result) {
  on_result = internal::GuardCallback(std::move(on_result));
  if (std::optional<Error> error = nodes_->CheckProcess()) return on_result({{}, error});
  auto run = std::make_shared<Run>(nodes_, std::move(function), std::move(options), std::move(on_result));
  nodes_->GetTransport().Post([run] { run->StartAttempt(); });
}

std::future<Result> Client::RunTransaction(TransactionFunction function, TransactionOptions options) {
  auto promise = std::make_shared<std::promise<Result>>();
  std::future<Result> future = promise->get_future();
  RunTransaction(std::move(function), std::move(options),
                 [promise](Result result) { promise->set_value(std::move(result)); });
  return future;
}

void Client::RunScript(Script script, TransactionOptions options, ResultCallback on_result) {
  RunTransaction(NewScriptFunction(std::move(script)), std::move(options), std::move(on_result));
}

std::future<Result> Client::RunScript(Script script, TransactionOptions options) {
  return RunTransaction(NewScriptFunction(std::move(script)), std::move(options));
}

void Client::GetOutcome(std::string_view transaction_id, ResultCallback on_result) {
  QueryOutcome(*nodes_, Command().Add("SEQKV.GETOUTCOME", transaction_id), std::move(on_result));
}

void Client::LookupOutcome(std::string_view transaction_id, ResultCallback on_result) {
  QueryOutcome(*nodes_, Command().Add("SEQKV.LOOKUPOUTCOME", transaction_id), std::move(on_result));
}

}  // namespace seqkv
