#include "watch.h"

#include <stdexcept>
#include <utility>

#include "callbacks.h"
#include "nodes.h"

namespace seqkv {
namespace {

using internal::Command;
using internal::NodeSet;
using internal::Reply;

Change DecodeChange(Reply& reply) {
  Change change;
  const std::string& kind = reply.elements.at(0).text;
  change.kind = kind == "PUT" ? ChangeKind::kPut : kind == "DELETE" ? ChangeKind::kDelete : ChangeKind::kDeleteRange;
  change.key = std::move(reply.elements.at(1).text);
  (change.kind == ChangeKind::kDeleteRange ? change.end : change.value) = std::move(reply.elements.at(2).text);
  change.expire_time_microseconds = reply.elements.at(3).number;
  if (reply.elements.size() > 4) {
    std::vector<Reply>& previous = reply.elements[4].elements;
    change.previous = {change.key, previous.at(0).TakeOptionalText(), previous.at(1).number, previous.at(2).number};
  }
  return change;
}

}  // namespace

std::vector<Event> internal::DecodeEvents(Reply& reply) {
  std::vector<Event> events;
  for (Reply& element : reply.elements) {
    std::vector<Reply>& fields = element.elements;
    events.push_back({fields.at(0).number, std::move(fields.at(1).text), fields.at(2).number, {}});
    for (Reply& change : fields.at(3).elements) events.back().changes.push_back(DecodeChange(change));
    if (fields.size() > 4) events.back().label = std::move(fields[4].text);
  }
  return events;
}

namespace {

// The polls of one watch. The client's thread ends before its NodeSet is destroyed.
struct Poller : std::enable_shared_from_this<Poller> {
  NodeSet* nodes = nullptr;
  WatchOptions options;
  Client::EventCallback on_event;
  Client::ErrorCallback on_error;
  // The version at the call of Watch. It is empty once options has an after_version.
  std::optional<std::int64_t> start;

  void Poll() {
    Command command;
    command.Add("SEQKV.WATCH", "PREFIX", options.prefix, "RANGE", options.range.start, options.range.end);
    if (options.after_version) command.Add("AFTER", *options.after_version);
    if (options.previous_values) command.Add("WITHPREVIOUS");
    if (options.labels) command.Add("WITHLABELS");
    nodes->CallSlowCommand(std::move(command), [self = shared_from_this()](internal::Response response) {
      self->HandleResponse(response);
    });
  }

  void HandleResponse(internal::Response& response) {
    if (response.error && internal::IsRetryable(response.error->reason, true)) {
      return nodes->GetTransport().PostAfter(internal::kPollRetryDelay, [self = shared_from_this()] { self->Poll(); });
    }
    std::optional<std::int64_t> start_version = std::exchange(start, std::nullopt);
    if (response.error) return on_error(std::move(*response.error));
    std::vector<Event> events;
    try {
      events = internal::DecodeEvents(response.reply);
    } catch (const std::out_of_range& error) {
      return on_error({"MALFORMED", error.what(), {}});
    }
    if (start_version && !events.empty() && *start_version < events[0].version) events = {{*start_version, {}, 0, {}}};
    for (Event& event : events) {
      options.after_version = event.version;
      if (!on_event(std::move(event))) return;
    }
    Poll();
  }
};

}  // namespace

void Client::Watch(WatchOptions options, EventCallback on_event, ErrorCallback on_error) {
  auto poller = std::make_shared<Poller>();
  poller->nodes = nodes_.get();
  poller->options = std::move(options);
  poller->on_error = internal::GuardCallback(std::move(on_error));
  poller->on_event = internal::GuardCallback(std::move(on_event), poller->on_error);
  if (std::optional<Error> error = nodes_->CheckProcess()) return poller->on_error(*error);
  if (!poller->options.after_version) {
    // Another client's commit could overtake any request that is still unanswered when Watch returns.
    internal::Response response = nodes_->WaitForCurrentVersion();
    if (response.error || response.reply.elements.empty()) {
      Error error = response.error.value_or(Error{"MALFORMED", "read has no version", {}});
      return nodes_->GetTransport().Post([poller, error] { poller->on_error(error); });
    }
    poller->start = response.reply.elements[0].number;
  }
  poller->Poll();
}

}  // namespace seqkv
