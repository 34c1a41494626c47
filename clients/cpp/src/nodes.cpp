#include "nodes.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#ifndef _WIN32
#include <unistd.h>
#endif

#include "hedge.h"

namespace seqkv::internal {
namespace {

constexpr Clock::duration kCallTimeout = std::chrono::seconds(5);
constexpr Clock::duration kOutageTimeout = std::chrono::seconds(30);
// How long a silent node delays a call when there is another node. It doubles with every attempt.
constexpr Clock::duration kFirstAttemptTimeout = std::chrono::milliseconds(500);
// The longest pause after every node has failed.
constexpr Clock::duration kMaxRoundDelay = std::chrono::milliseconds(50);
constexpr Clock::duration kSlowAttemptTimeout = std::chrono::seconds(3);
// The time between two probes of the first node while commands go to another one.
constexpr Clock::duration kProbeInterval = std::chrono::seconds(2);

std::int64_t GetProcessId() {
#ifdef _WIN32
  return 0;  // Windows has no fork.
#else
  return getpid();
#endif
}

}  // namespace

bool IsRetryable(std::string_view reason, bool outlasts_outage) {
  return reason == "UNAVAILABLE" || reason == "DEADLINE_EXCEEDED" || reason == "CANCELED" ||
         reason == "OUTCOME_UNKNOWN" || reason == "STANDBY" ||
         (outlasts_outage && (reason == "OVERLOADED" || reason == "DISK_FULL"));
}

struct NodeSet::Request {
  Command command;
  bool outlasts_outage = false;
  // It is empty once it has been called.
  ResponseCallback on_response;
  Clock::time_point deadline;
  Clock::duration attempt_timeout{};
  std::size_t node_index = 0, attempt_count = 0;
  bool may_have_run = false;
  std::optional<Error> last_error{};
  Clock::time_point start_time = Clock::now();
  // It is null unless the current attempt has hedges.
  std::shared_ptr<Hedger> hedger{};
};

NodeSet::NodeSet(const ClientOptions& options)
    : owner_process_id_(GetProcessId()), node_count_(options.endpoints.size()) {
  try {
    if (node_count_ == 0) throw std::invalid_argument("endpoints is empty, expected at least one host:port");
    transport_ = Transport::Start(options);
  } catch (const std::invalid_argument& error) {
    options_error_ = {"INVALID_ARGUMENT", error.what(), {}};
    transport_ = Transport::Start({});
  }
}

NodeSet::NodeSet(const NodeSet& other, std::unique_ptr<Transport> transport)
    : transport_(std::move(transport)),
      options_error_(other.options_error_),
      owner_process_id_(other.owner_process_id_),
      node_count_(other.node_count_) {}

std::optional<Error> NodeSet::CheckProcess() const {
  if (GetProcessId() == owner_process_id_) return std::nullopt;
  return Error{"INVALID_ARGUMENT", "client was created before fork(); create another one in this process", {}};
}

void NodeSet::Call(Command command, ResponseCallback on_response) {
  Start(std::move(command), false, kFirstAttemptTimeout, kCallTimeout, std::move(on_response));
}

void NodeSet::CallArchive(Command command, ResponseCallback on_response) {
  if (node_count_ == 1) return Call(std::move(command), std::move(on_response));
  // This leaves a silent node in time.
  Call(Command().Add("SEQKV.NEWID"),
       [this, command = std::move(command), on_response = std::move(on_response)](Response response) {
         if (response.error) return on_response(std::move(response));
         Start(command, false, kCallTimeout, kCallTimeout, on_response);
       });
}

void NodeSet::CallSlowCommand(Command command, ResponseCallback on_response) {
  Start(std::move(command), false, kSlowAttemptTimeout, kCallTimeout, std::move(on_response));
}

void NodeSet::CallThroughOutage(Command command, ResponseCallback on_response) {
  Start(std::move(command), true, kFirstAttemptTimeout, kOutageTimeout, std::move(on_response));
}

Response NodeSet::WaitForCurrentVersion() {
  if (std::optional<Error> error = CheckProcess()) return {{}, error, false};
  try {
    std::lock_guard lock(version_mutex_);
    if (is_stopped_) return {{}, Error{"CLOSED", "client was destroyed", {}}, false};
    if (!version_nodes_) version_nodes_ = std::make_unique<NodeSet>(*this, transport_->StartSibling());
  } catch (const std::system_error& error) {
    return {{}, Error{"UNAVAILABLE", error.what(), {}}, false};
  }
  auto promise = std::make_shared<std::promise<Response>>();
  std::future<Response> future = promise->get_future();
  version_nodes_->Start(EncodeRead({}), true, kFirstAttemptTimeout, kCallTimeout,
                        [promise](Response response) { promise->set_value(std::move(response)); });
  return future.get();
}

void NodeSet::Stop() {
  {
    std::lock_guard lock(version_mutex_);
    is_stopped_ = true;
  }
  // A callback can be waiting for version_nodes_.
  transport_->Stop();
  if (version_nodes_) version_nodes_->GetTransport().Stop();
}

Clock::duration NodeSet::GetRandomDelay(Clock::duration limit) {
  return Clock::duration(std::uniform_int_distribution<Clock::rep>(0, limit.count())(random_));
}

void NodeSet::Start(Command command, bool outlasts_outage, Clock::duration first_timeout, Clock::duration timeout,
                    ResponseCallback on_response) {
  if (std::optional<Error> error = CheckProcess()) return on_response({{}, error, false});
  auto request =
      std::make_shared<Request>(Request{std::move(command), outlasts_outage, std::move(on_response),
                                        Clock::now() + timeout, node_count_ > 1 ? first_timeout : kCallTimeout});
  transport_->Post([this, request] {
    if (options_error_) return request->on_response({{}, options_error_, false});
    request->node_index = preferred_index_;
    if (uploads_.IsSlow(request->command.GetByteCount())) request->attempt_timeout = kCallTimeout;
    if (preferred_index_ != 0 && Clock::now() >= next_probe_time_) ProbeFirstNode();
    SendAttempt(request);
  });
}

void NodeSet::ProbeFirstNode() {
  next_probe_time_ = Clock::now() + kProbeInterval;
  transport_->Send(0, Command().Add("SEQKV.READ", "0"), kFirstAttemptTimeout, Clock::now(),
                   [this](const Response& response) {
                     if (!response.error) preferred_index_ = 0;
                   },
                   {});
}

void NodeSet::SendAttempt(const std::shared_ptr<Request>& request) {
  std::function<void()> on_slow_transfer;
  if (node_count_ > 1) on_slow_transfer = [this, request] { StartHedges(request); };
  transport_->Send(
      request->node_index, request->command, request->attempt_timeout, request->deadline,
      [this, request](Response response) { HandleResponse(request, std::move(response)); },
      std::move(on_slow_transfer));
}

void NodeSet::StartHedges(const std::shared_ptr<Request>& request) {
  auto on_success = [this, request](std::size_t index, Response response) {
    ReplaceNode(request->node_index, index);
    FinishRequest(*request, std::move(response));
  };
  // A refusal of the attempt says nothing about its hedges.
  request->may_have_run = true;
  request->hedger =
      std::make_shared<Hedger>(*transport_, request->command, request->node_index, hedge_resume_times_, on_success);
  request->hedger->CheckHedge();
}

void NodeSet::ReplaceNode(std::size_t index, std::size_t next_index) {
  if (index == 0) next_probe_time_ = Clock::now() + kProbeInterval;
  if (preferred_index_ == index) preferred_index_ = next_index;
}

void NodeSet::FinishRequest(Request& request, Response response) {
  uploads_.RecordCall(request.command.GetByteCount(), request.start_time);
  std::exchange(request.on_response, {})(std::move(response));
}

void NodeSet::HandleResponse(const std::shared_ptr<Request>& request, Response response) {
  if (request->hedger) std::exchange(request->hedger, {})->StopHedges();
  if (!request->on_response) return;
  // A refusal speaks only for the request that it answers, not for an earlier one.
  response.may_have_run = request->may_have_run = request->may_have_run || response.may_have_run;
  if (!response.error || !IsRetryable(response.error->reason, request->outlasts_outage)) {
    return FinishRequest(*request, std::move(response));
  }
  // The deadline shortens the last attempt, whose timeout says less than an earlier error.
  if (request->last_error && response.error->reason == "DEADLINE_EXCEEDED") response.error = request->last_error;
  request->last_error = response.error;
  std::size_t next_index = (request->node_index + 1) % node_count_;
  // An attempt that the deadline has shortened can time out on a healthy node.
  if (request->attempt_timeout >= kFirstAttemptTimeout) ReplaceNode(request->node_index, next_index);
  request->node_index = next_index;
  Clock::duration delay =
      ++request->attempt_count % node_count_ == 0 ? GetRandomDelay(kMaxRoundDelay) : Clock::duration();
  request->attempt_timeout =
      std::min({2 * request->attempt_timeout, kCallTimeout, request->deadline - Clock::now() - delay});
  if (request->attempt_timeout <= Clock::duration()) return FinishRequest(*request, std::move(response));
  transport_->PostAfter(delay, [this, request] { SendAttempt(request); });
}

Result DecodeResult(const Response& response) {
  if (response.error || response.reply.IsNull()) return {{}, response.error};
  try {
    return {DecodeOutcome(response.reply), {}};
  } catch (const std::out_of_range& error) {
    return {{}, Error{"MALFORMED", error.what(), {}}};
  }
}

}  // namespace seqkv::internal
