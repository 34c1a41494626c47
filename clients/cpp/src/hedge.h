// Hedged requests for an attempt whose reply is slow to arrive.
#pragma once

#include "connection.h"

namespace seqkv::internal {

// Repeats a command at the other endpoints, one at a time. Only the transport's thread may use it.
class Hedger : public std::enable_shared_from_this<Hedger> {
 public:
  using SuccessCallback = std::function<void(std::size_t endpoint_index, Response)>;

  // command must be valid until on_success or StopHedges is called. The hedgers of a client share resume_times, which
  // has for each endpoint the time before which it gets no hedge.
  Hedger(Transport& transport, const Command& command, std::size_t attempt_index,
         std::vector<Clock::time_point>& resume_times, SuccessCallback on_success);

  // Ends a hedge that is too slow, and sends the next. It repeats itself until the hedger has stopped.
  void CheckHedge();
  void StopHedges();

 private:
  std::size_t GetConnectionIndex() const { return endpoint_count_ + hedge_index_; }
  bool IsTooSlow();
  void SendHedge();

  Transport& transport_;
  const Command& command_;
  std::vector<Clock::time_point>& resume_times_;
  std::size_t attempt_index_, endpoint_count_, hedge_index_;
  // It is empty once the hedger has stopped.
  SuccessCallback on_success_;
  bool is_pending_ = false;
  std::size_t check_count_ = 0, slow_count_ = 0;
  // The rates are compared from the first check that finds input.
  std::uint64_t last_bytes_ = 0, hedge_start_bytes_ = 0, attempt_start_bytes_ = 0;
};

}  // namespace seqkv::internal
