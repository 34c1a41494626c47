#include "hedge.h"

#include <algorithm>
#include <utility>

namespace seqkv::internal {
namespace {

constexpr Clock::duration kCheckInterval = std::chrono::milliseconds(250);
constexpr Clock::duration kSilenceTimeout = std::chrono::seconds(1);
// The factor by which a hedge must be faster than its attempt. A slower one may only be taking bandwidth from it.
constexpr std::uint64_t kMinSpeedup = 2;
// At most kMaxSlowHedges per round end for being too slow.
constexpr std::size_t kMaxSlowHedges = 2, kChecksPerRound = 12;
// How long no call sends a hedge to an endpoint after one was too slow.
constexpr Clock::duration kSlowHedgePause = std::chrono::milliseconds(2250);

}  // namespace

Hedger::Hedger(Transport& transport, const Command& command, std::size_t attempt_index,
               std::vector<Clock::time_point>& resume_times, SuccessCallback on_success)
    : transport_(transport),
      command_(command),
      resume_times_(resume_times),
      attempt_index_(attempt_index),
      endpoint_count_(resume_times.size()),
      hedge_index_(attempt_index),
      on_success_(std::move(on_success)) {}

void Hedger::CheckHedge() {
  if (!on_success_) return;
  if (is_pending_ && IsTooSlow()) {
    transport_.CloseConnection(GetConnectionIndex());
    resume_times_[hedge_index_] = Clock::now() + kSlowHedgePause;
    ++slow_count_;
  }
  if (check_count_++ % kChecksPerRound == 0) slow_count_ = 0;
  if (!is_pending_ && slow_count_ < std::min(kMaxSlowHedges, endpoint_count_ - 1)) SendHedge();
  transport_.PostAfter(kCheckInterval, [self = shared_from_this()] { self->CheckHedge(); });
}

void Hedger::StopHedges() {
  on_success_ = nullptr;
  if (is_pending_) transport_.CloseConnection(GetConnectionIndex());
}

bool Hedger::IsTooSlow() {
  std::uint64_t hedge_bytes = transport_.GetPartialInputBytes(GetConnectionIndex());
  std::uint64_t attempt_bytes = transport_.GetPartialInputBytes(attempt_index_);
  if (std::exchange(last_bytes_, hedge_bytes) == hedge_bytes) return false;
  if (hedge_start_bytes_ != 0) {
    return hedge_bytes - hedge_start_bytes_ <= kMinSpeedup * (attempt_bytes - attempt_start_bytes_);
  }
  hedge_start_bytes_ = hedge_bytes;
  attempt_start_bytes_ = attempt_bytes;
  return false;
}

void Hedger::SendHedge() {
  hedge_index_ = (hedge_index_ + 1) % endpoint_count_;
  if (hedge_index_ == attempt_index_) hedge_index_ = (hedge_index_ + 1) % endpoint_count_;
  if (Clock::now() < resume_times_[hedge_index_]) {
    ++slow_count_;
    return;
  }
  is_pending_ = true;
  hedge_start_bytes_ = 0;
  transport_.Send(GetConnectionIndex(), command_, kSilenceTimeout, Clock::time_point::max(),
                  [this, self = shared_from_this()](Response response) {
                    is_pending_ = false;
                    if (on_success_ && !response.error)
                      std::exchange(on_success_, {})(hedge_index_, std::move(response));
                  },
                  {});
  last_bytes_ = transport_.GetPartialInputBytes(GetConnectionIndex());
}

}  // namespace seqkv::internal
