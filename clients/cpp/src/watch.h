// What watches and consumers share.
#pragma once

#include "resp.h"

namespace seqkv::internal {

constexpr std::chrono::milliseconds kPollRetryDelay{250};

// Takes the texts out of reply. Throws std::out_of_range unless it is a list of events.
std::vector<Event> DecodeEvents(Reply& reply);

}  // namespace seqkv::internal
