#include "transaction.h"

#include <algorithm>

#include "callbacks.h"

namespace seqkv {
namespace internal {
namespace {

// Each check waits for a commit.
constexpr std::size_t kKeysPerExpiryCheck = 1000;
// The reply for so many keys is below the limit of a read with any values.
constexpr std::size_t kFallbackKeysPerExpiryCheck = 100;

// Passes result to on_end, or an error if the sequencer agrees that one of items has expired.
void CheckExpired(const std::shared_ptr<NodeSet>& nodes, const std::shared_ptr<std::vector<Item>>& items, Result result,
                  const Client::ResultCallback& on_end, std::size_t keys_per_check = kKeysPerExpiryCheck) {
  if (items->empty()) return on_end(std::move(result));
  std::size_t offset = items->size() - std::min(items->size(), keys_per_check);
  std::vector<std::string> keys;
  for (std::size_t index = offset; index < items->size(); ++index) keys.push_back((*items)[index].key);
  // A fresh read waits for the deletion of expired keys. It gets all, so that one retry is enough.
  Command command = EncodeRead(keys);
  // A node before protocol version 7 refuses KEYS-ONLY, which the smaller chunks do not need.
  if (keys.size() > kFallbackKeysPerExpiryCheck) command.Add("KEYS-ONLY");
  nodes->Call(std::move(command), [nodes, items, offset, result = std::move(result), on_end,
                                   keys_per_check](const Response& response) mutable {
    if (response.error && response.error->reason == "INVALID_ARGUMENT" &&
        items->size() - offset > kFallbackKeysPerExpiryCheck) {
      return CheckExpired(nodes, items, std::move(result), on_end, kFallbackKeysPerExpiryCheck);
    }
    if (response.error) return on_end({{}, response.error});
    const std::vector<Reply>& fields = response.reply.elements;
    for (std::size_t row = 0; offset + row < items->size(); ++row) {
      if (fields.size() < 3 || fields[2].elements.size() <= 2 * row + 1 ||
          fields[2].elements[2 * row + 1].number != (*items)[offset + row].version) {
        result = {{}, Error{"SNAPSHOT_EXPIRED", "snapshot has a key that expired before the transaction", {}}};
      }
    }
    items->resize(offset);
    CheckExpired(nodes, items, std::move(result), on_end, keys_per_check);
  });
}

// The node numbers a failed add among the mutations that the read has sent.
Result DecodeFailedRead(const Response& response, const MutationList::Indexes& mutation_indexes) {
  Result result = DecodeResult(response);
  if (!result.outcome) return result;
  for (Failure& failure : result.outcome->failures) {
    auto sent_index = static_cast<std::size_t>(failure.index);
    if (sent_index < mutation_indexes.size()) failure.index = static_cast<std::int64_t>(mutation_indexes[sent_index]);
  }
  return result;
}

}  // namespace

Attempt::Attempt(std::shared_ptr<NodeSet> nodes, const TransactionOptions& options, Clock::time_point start_time,
                 Client::ResultCallback on_end)
    : nodes_(std::move(nodes)), start_time_(start_time), on_end_(std::move(on_end)) {
  if (options.idempotency_key) idempotency_.Add("IDEMPOTENCY-KEY", *options.idempotency_key);
  if (options.idempotency_ttl) idempotency_.Add("IDEMPOTENCY-TTL", std::int64_t{options.idempotency_ttl->count()});
  if (!options.label.empty()) label_.Add("LABEL", options.label);
}

Attempt::~Attempt() {
  if (!is_closed_) End({{}, Error{"FUNCTION_FAILED", "transaction was destroyed without Commit or Fail", {}}});
}

void Attempt::End(Result result) {
  if (is_closed_.exchange(true)) return;
  nodes_->GetTransport().Post(
      [nodes = nodes_, items = expired_items_, on_end = std::move(on_end_), result = std::move(result)] {
        // The sequencer has not checked the reads, because no commit was sent.
        bool depends_on_reads = !result.error || result.error->reason == "FUNCTION_FAILED";
        if (result.outcome && result.outcome->status == Status::kDuplicate) depends_on_reads = false;
        depends_on_reads ? CheckExpired(nodes, items, result, on_end) : on_end(result);
      });
}

void Attempt::RecordExpired(const std::vector<Item>& items, const std::vector<Reply>& fields, std::size_t clock_index) {
  std::int64_t expiry_clock = fields[clock_index].number;
  std::int64_t cutoff =
      expiry_clock - std::chrono::duration_cast<std::chrono::microseconds>(Clock::now() - start_time_).count();
  for (std::size_t row = 0; row < items.size(); ++row) {
    const Item& item = items[row];
    std::int64_t version = item.version;
    if (version == 0 && fields.size() > clock_index + 1 && row < fields[clock_index + 1].elements.size()) {
      version = fields[clock_index + 1].elements[row].number;
    }
    if (version != 0 && item.expire_time_microseconds != 0 && item.expire_time_microseconds <= cutoff) {
      expired_items_->push_back({item.key, {}, version});
    }
  }
}

void Attempt::RunGuarded(const std::function<void()>& function) {
  if (std::optional<Error> error = CatchException(function)) End({{}, error});
}

bool Attempt::CheckUsable() {
  if (is_reading_) End({{}, Error{"INVALID_ARGUMENT", "transaction was used while a read was in progress", {}}});
  return !is_closed_;
}

// The node checks the idempotency key and lays those mutations over the snapshot.
void Attempt::Read(Command command, MutationList::Indexes mutation_indexes,
                   std::function<void(std::vector<Reply>&)> on_fields) {
  is_reading_ = true;
  read_version_ ? command.Add("READ-VERSION", *read_version_) : command.Add(idempotency_);
  mutations_.Encode(mutation_indexes, command);
  auto on_response = [this, self = shared_from_this(), indexes = std::move(mutation_indexes),
                      on_fields = std::move(on_fields)](Response response) {
    std::vector<Reply>& fields = response.reply.elements;
    if (is_closed_) return;
    if (fields.size() < 3 || fields[0].marker != ':') return End(DecodeFailedRead(response, indexes));
    if (!read_version_) {
      read_version_ = fields[0].number;
      id_ = fields[1].text;
    }
    is_reading_ = false;
    RunGuarded([&] { on_fields(fields); });
  };
  nodes_->Call(std::move(command), std::move(on_response));
}

void Attempt::Commit() {
  if (idempotency_.IsEmpty() && conditions_.IsEmpty() && script_.IsEmpty() && mutations_.IsEmpty()) {
    Outcome outcome;
    outcome.status = Status::kCommitted;
    outcome.version = read_version_.value_or(0);
    return End({outcome, {}});
  }
  is_closed_ = true;
  if (!id_.empty()) return SendCommit();
  nodes_->Call(Command().Add("SEQKV.NEWID"), [this, self = shared_from_this()](const Response& response) {
    if (response.error) return on_end_({{}, response.error});
    id_ = response.reply.text;
    SendCommit();
  });
}

Command Attempt::BuildCommit() const {
  Command command;
  command.Add("SEQKV.COMMIT", id_, idempotency_, label_, reads_, conditions_, script_);
  mutations_.EncodeAll(command);
  if (read_version_) command.Add("READ-VERSION", *read_version_);
  return command;
}

void Attempt::SendCommit() {
  nodes_->Call(BuildCommit(), [this, self = shared_from_this()](const Response& response) {
    Result result = DecodeResult(response);
    if (result.outcome || (response.error && !response.may_have_run)) return on_end_(std::move(result));
    ResolveOutcome(Command().Add("SEQKV.GETOUTCOME", id_), false);
  });
}

void Attempt::ResolveOutcome(Command command, bool is_resend) {
  nodes_->CallThroughOutage(std::move(command), [this, self = shared_from_this(), is_resend](const Response& response) {
    Result result = DecodeResult(response);
    if (result.error) result.error = {"OUTCOME_UNKNOWN", result.error->message, id_};
    // A query omits the add results for a token with prefixes. A resend gets them.
    bool lacks_add_results = has_add_ && result.outcome && result.outcome->status == Status::kCommitted &&
                             result.outcome->add_results.empty();
    if (lacks_add_results && !is_resend) return ResolveOutcome(BuildCommit(), true);
    on_end_(std::move(result));
  });
}

}  // namespace internal

using internal::Command;
using internal::Reply;

void Transaction::Get(std::vector<std::string> keys, std::function<void(std::vector<Item>)> on_items) const {
  if (!attempt_->CheckUsable()) return;
  Command command = internal::EncodeRead(keys);
  internal::MutationList::Indexes mutation_indexes = attempt_->mutations_.SelectKeys(keys);
  for (const std::string& key : keys) {
    if (attempt_->read_keys_.insert(key).second) attempt_->reads_.Add("READ-KEY", key);
  }
  auto on_fields = [attempt = attempt_.get(), keys = std::move(keys),
                    on_items = std::move(on_items)](std::vector<Reply>& fields) mutable {
    std::vector<Item> items = internal::DecodeItems(std::move(keys), fields);
    if (fields.size() > 4) attempt->RecordExpired(items, fields, 4);
    on_items(std::move(items));
  };
  attempt_->Read(std::move(command), std::move(mutation_indexes), std::move(on_fields));
}

void Transaction::Scan(const ScanOptions& options, std::function<void(Page)> on_page) const {
  if (!attempt_->CheckUsable()) return;
  auto on_fields = [attempt = attempt_.get(), on_page = std::move(on_page)](std::vector<Reply>& fields) {
    Page page = internal::DecodePage(fields);
    if (fields.size() > 7) attempt->RecordExpired(page.items, fields, 7);
    attempt->reads_.Add("READ-RANGE", page.covered.start, page.covered.end);
    on_page(std::move(page));
  };
  attempt_->Read(internal::EncodeScan(options), attempt_->mutations_.SelectScan(options), std::move(on_fields));
}

void Transaction::Put(std::string_view key, std::string_view value, const PutOptions& options) const {
  if (!attempt_->CheckUsable()) return;
  Command& statement = attempt_->mutations_.AddWrite("PUT", key).Add(value);
  if (options.ttl) statement.Add("TTL", std::int64_t{options.ttl->count()});
  if (options.expire_time_microseconds != 0) statement.Add("EXPIRE-TIME", options.expire_time_microseconds);
}

void Transaction::Delete(std::string_view key) const {
  if (!attempt_->CheckUsable()) return;
  attempt_->mutations_.AddWrite("DELETE", key);
}

void Transaction::DeleteRange(std::string_view start, std::string_view end) const {
  if (!attempt_->CheckUsable()) return;
  attempt_->mutations_.AddRangeDelete(start, end);
}

void Transaction::Add(std::string_view key, std::int64_t delta, const AddOptions& options) const {
  if (!attempt_->CheckUsable()) return;
  Command& statement = attempt_->mutations_.AddWrite("ADD", key).Add(delta);
  attempt_->has_add_ = true;
  if (options.minimum) statement.Add("MIN", *options.minimum);
  if (options.maximum) statement.Add("MAX", *options.maximum);
  if (options.clamp) statement.Add("CLAMP");
}

void Transaction::SetScript(const Script& script) const {
  if (!attempt_->CheckUsable()) return;
  Command& statement = attempt_->script_.Add("SCRIPT", script.source);
  for (const std::vector<std::string>* list : {&script.keys, &script.arguments}) {
    statement.Add(static_cast<std::int64_t>(list->size()));
    for (const std::string& element : *list) statement.Add(element);
  }
}

void Transaction::RequireVersion(std::string_view key, std::int64_t version) const {
  if (attempt_->CheckUsable()) attempt_->conditions_.Add("REQUIRE-VERSION", key, version);
}

void Transaction::RequireExists(std::string_view key) const {
  if (attempt_->CheckUsable()) attempt_->conditions_.Add("REQUIRE-EXISTS", key);
}

void Transaction::RequireAbsent(std::string_view key) const {
  if (attempt_->CheckUsable()) attempt_->conditions_.Add("REQUIRE-ABSENT", key);
}

void Transaction::RequireValue(std::string_view key, std::string_view value) const {
  if (attempt_->CheckUsable()) attempt_->conditions_.Add("REQUIRE-VALUE", key, value);
}

void Transaction::Commit() const {
  if (attempt_->CheckUsable()) attempt_->Commit();
}

void Transaction::Fail(std::string message) const {
  attempt_->End({{}, Error{"FUNCTION_FAILED", std::move(message), {}}});
}

std::string Transaction::GetId() const { return attempt_->id_; }

std::optional<std::int64_t> Transaction::GetReadVersion() const { return attempt_->read_version_; }

}  // namespace seqkv
