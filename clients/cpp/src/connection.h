// The event loop and the connections. Only connection.cpp includes Asio.
#pragma once

#include "resp.h"

namespace seqkv::internal {

using Clock = std::chrono::steady_clock;

// The end of one command.
struct Response {
  Reply reply;
  std::optional<Error> error;
  // With an error: whether a node may have run the command all the same.
  bool may_have_run = false;
};

using ResponseCallback = std::function<void(Response)>;

// A thread with one multiplexed connection to each endpoint. Other threads may call only StartSibling, Post and Stop.
class Transport {
 public:
  // Throws an std::exception for invalid options.
  static std::unique_ptr<Transport> Start(const ClientOptions& options);
  virtual ~Transport() = default;

  // Returns a transport with the same options, but its own thread and connections. It can throw std::system_error.
  virtual std::unique_ptr<Transport> StartSibling() const = 0;
  virtual void Post(std::function<void()> task) = 0;
  // Stop ends the delay early.
  virtual void PostAfter(Clock::duration delay, std::function<void()> task) = 0;
  // Sends command to one endpoint, connecting first if necessary. It fails at deadline, or once the endpoint has
  // answered no command for timeout. Leaving a node that is only slow would add resends to the load. A part of a
  // large reply counts as an answer, and extends a poll of a watch beyond deadline. If nothing else extends another
  // command, on_slow_transfer is called once, unless it is empty.
  //
  // connection_index is that of the endpoint. Adding the number of endpoints selects a connection that carries only
  // hedges, so that closing it stops their replies and fails no attempt.
  virtual void Send(std::size_t connection_index, const Command& command, Clock::duration timeout,
                    Clock::time_point deadline, ResponseCallback on_response,
                    std::function<void()> on_slow_transfer) = 0;
  // Returns the size of the connection's input that has completed no reply.
  virtual std::uint64_t GetPartialInputBytes(std::size_t connection_index) const = 0;
  // Fails the connection's commands before it returns.
  virtual void CloseConnection(std::size_t connection_index) = 0;
  // Fails all commands, now and later, with "CLOSED", and waits until no task is left.
  virtual void Stop() = 0;
};

}  // namespace seqkv::internal
