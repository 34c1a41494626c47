// Failover between nodes.
#pragma once

#include <mutex>
#include <random>

#include "connection.h"
#include "upload.h"

namespace seqkv::internal {

// Sends each command to the first node. It moves on while a node fails, and returns once the first serves.
class NodeSet {
 public:
  explicit NodeSet(const ClientOptions& options);
  // Reaches the nodes of other through transport.
  NodeSet(const NodeSet& other, std::unique_ptr<Transport> transport);

  // Returns an error in a forked child, which has the parent's connections but not the transport's thread.
  std::optional<Error> CheckProcess() const;
  Transport& GetTransport() { return *transport_; }
  // Repeats command for up to 5 s, which is safe because an ID has one outcome. Any thread may call it.
  void Call(Command command, ResponseCallback on_response);
  // Is like Call for a command whose failure is costly, but lasts 30 s and also retries refusals.
  void CallThroughOutage(Command command, ResponseCallback on_response);
  // Is like Call for a command that a healthy node can take 1.5 s to answer.
  void CallSlowCommand(Command command, ResponseCallback on_response);
  // Is like Call for a command that a healthy node can take the whole 5 s to answer.
  void CallArchive(Command command, ResponseCallback on_response);
  // Reads no keys and waits for the response, for up to 5 s. It has its own thread and connections, because its caller
  // can be the transport's thread, or hold a lock that a callback needs.
  Response WaitForCurrentVersion();
  // Stops every transport. The transport's thread must not call it.
  void Stop();

 private:
  struct Request;

  Clock::duration GetRandomDelay(Clock::duration limit);
  void Start(Command command, bool outlasts_outage, Clock::duration first_timeout, Clock::duration timeout,
             ResponseCallback on_response);
  void ProbeFirstNode();
  // Prefers next_index, unless another call has already left index.
  void ReplaceNode(std::size_t index, std::size_t next_index);
  void StartHedges(const std::shared_ptr<Request>& request);
  void FinishRequest(Request& request, Response response);
  void SendAttempt(const std::shared_ptr<Request>& request);
  void HandleResponse(const std::shared_ptr<Request>& request, Response response);

  std::unique_ptr<Transport> transport_;
  std::optional<Error> options_error_;
  // version_mutex_ guards version_nodes_, which the first WaitForCurrentVersion creates, and is_stopped_.
  std::mutex version_mutex_;
  std::unique_ptr<NodeSet> version_nodes_;
  bool is_stopped_ = false;
  std::int64_t owner_process_id_;
  std::size_t node_count_, preferred_index_ = 0;
  Clock::time_point next_probe_time_;
  UploadHistory uploads_;
  std::vector<Clock::time_point> hedge_resume_times_ = std::vector<Clock::time_point>(node_count_);
  std::minstd_rand random_{std::random_device()()};
};

// Reports whether another attempt may succeed. With outlasts_outage, that includes refusals.
bool IsRetryable(std::string_view reason, bool outlasts_outage);

// Returns the outcome in response, or its error.
Result DecodeResult(const Response& response);

}  // namespace seqkv::internal
