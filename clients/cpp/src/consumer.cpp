// Named consumers. The node divides the keys and tracks the position.
#include <algorithm>
#include <stdexcept>
#include <utility>

#include "callbacks.h"
#include "nodes.h"
#include "watch.h"

namespace seqkv {
namespace {

using internal::Command;
using internal::Response;

std::string CreateMemberName() {
  std::random_device random;
  return std::to_string(random()) + "-" + std::to_string(random()) + "-" + std::to_string(random());
}

// A creation needs another ID only after an abort or a concurrent deletion.
constexpr int kMaxCreationIds = 4;

// The ID keeps a delayed attempt from creating the consumer again after its deletion.
void SendCreation(internal::NodeSet* nodes, const Command& command, int id_count, const Client::EndCallback& on_end) {
  nodes->Call(Command().Add("SEQKV.NEWID"), [=](const Response& id_response) {
    if (id_response.error) return on_end(id_response.error);
    nodes->CallSlowCommand(Command().Add(command, "ID", id_response.reply.text), [=](const Response& response) {
      if (!response.error || response.error->reason != "ID_REUSED" || id_count == kMaxCreationIds) {
        return on_end(response.error);
      }
      SendCreation(nodes, command, id_count + 1, on_end);
    });
  });
}

// The calls of one member. The client's thread ends before the client and its NodeSet are destroyed.
struct Member : std::enable_shared_from_this<Member> {
  Client* client = nullptr;
  internal::NodeSet* nodes = nullptr;
  Command command;
  std::function<bool()> should_stop;
  Client::ConsumerFunction function;
  Client::EndCallback on_end;

  void Poll() {
    bool is_stopped = false;
    std::optional<Error> error = internal::CatchException([&] { is_stopped = should_stop && should_stop(); });
    if (is_stopped || error) return Leave(std::move(error));
    nodes->CallSlowCommand(command, [self = shared_from_this()](Response response) { self->HandleResponse(response); });
  }

  void HandleResponse(Response& response) {
    if (response.error) return HandleError(std::move(*response.error));
    std::vector<internal::Reply>& fields = response.reply.elements;
    std::vector<Event> events;
    try {
      static_cast<void>(fields.at(3));
      events = internal::DecodeEvents(fields[0]);
    } catch (const std::out_of_range& error) {
      return Leave(Error{"MALFORMED", error.what(), {}});
    }
    if (events.empty()) return Poll();
    auto run_attempt = [self = shared_from_this(), events = std::move(events), key = fields[1].text,
                        version = fields[2].number, value = fields[3].text](const Transaction& transaction) {
      transaction.RequireVersion(key, version);
      transaction.Put(key, value);
      self->function(transaction, events);
    };
    client->RunTransaction(
        std::move(run_attempt), {}, [self = shared_from_this(), key = fields[1].text](Result result) {
          auto is_checkpoint = [&](const Failure& failure) { return failure.key == key; };
          bool is_outdated = result.outcome && std::any_of(result.outcome->failures.begin(),
                                                           result.outcome->failures.end(), is_checkpoint);
          if (!result.error || is_outdated) return self->Poll();
          self->HandleError(std::move(*result.error));
        });
  }

  // The stored position resolves an unknown outcome.
  void HandleError(Error error) {
    if (!internal::IsRetryable(error.reason, true) && error.reason != "CONFLICT" && error.reason != "ABORTED") {
      return Leave(std::move(error));
    }
    nodes->GetTransport().PostAfter(internal::kPollRetryDelay, [self = shared_from_this()] { self->Poll(); });
  }

  // If the call fails, the other members take over after the lease.
  void Leave(std::optional<Error> error) {
    nodes->Call(Command().Add(command, "LEAVE"),
                [self = shared_from_this(), error = std::move(error)](const Response&) { self->on_end(error); });
  }
};

}  // namespace

void Client::CreateConsumer(std::string_view name, const ConsumerOptions& options, EndCallback on_end) {
  Command command;
  command.Add("SEQKV.CREATECONSUMER", name, "PREFIX", options.prefix);
  if (options.after_version) command.Add("AFTER", *options.after_version);
  if (options.previous_values) command.Add("WITHPREVIOUS");
  SendCreation(nodes_.get(), command, 1, internal::GuardCallback(std::move(on_end)));
}

void Client::RunConsumer(std::string_view name, MemberOptions options, ConsumerFunction function, EndCallback on_end) {
  auto member = std::make_shared<Member>();
  member->client = this;
  member->nodes = nodes_.get();
  member->command.Add("SEQKV.CONSUME", name, options.member.empty() ? CreateMemberName() : options.member, "LIMIT",
                      std::int64_t{options.max_changes}, "LEASE", std::int64_t{options.lease.count()});
  member->should_stop = std::move(options.should_stop);
  member->function = std::move(function);
  member->on_end = internal::GuardCallback(std::move(on_end));
  if (std::optional<Error> error = nodes_->CheckProcess()) return member->on_end(error);
  nodes_->GetTransport().Post([member] { member->Poll(); });
}

}  // namespace seqkv
