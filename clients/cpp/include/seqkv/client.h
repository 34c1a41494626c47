// Asynchronous client for the seqkv transactional key-value store. Start with Client::RunTransaction.
//
// Keys and values are bytes. Every callback runs on the client's own thread and must not block. An exception
// from a callback ends its call with "FUNCTION_FAILED". One from on_result or on_error is printed to stderr.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace seqkv {

// A key with its value, which is empty if the key is absent. The transaction's own writes have version 0.
struct Item {
  std::string key;
  std::optional<std::string> value;
  std::int64_t version = 0;
  // The deadline of the key in Unix microseconds on the expiry clock, or 0 if it has none. That clock follows cluster
  // time, but can lag it after an outage of all stores.
  std::int64_t expire_time_microseconds = 0;
};

// The keys from start up to but excluding end. An empty end means no upper bound.
struct Range {
  std::string start, end;
};

// Selects a prefix or a range. A limit of 0 means the largest page.
struct ScanOptions {
  std::string prefix;
  Range range;
  int limit = 0;
  bool reverse = false;
};

struct Page {
  std::vector<Item> items;
  // The start of the next page, or its end in a reverse scan. It is empty after the last page.
  std::optional<std::string> continue_key;
  Range covered;
};

// The key expires ttl after the commit, at expire_time_microseconds if that is not 0, or never.
struct PutOptions {
  std::optional<std::chrono::milliseconds> ttl = std::nullopt;
  std::int64_t expire_time_microseconds = 0;
};

// A sum outside the bounds fails the transaction, or with clamp stops at the bound.
struct AddOptions {
  std::optional<std::int64_t> minimum, maximum;
  bool clamp = false;
};

// Lua code that the sequencer runs. It can read and write only keys.
struct Script {
  std::string source;
  std::vector<std::string> keys, arguments;
};

// Only kCommitted has an effect.
enum class Status { kCommitted, kConflict, kConditionFailed, kDuplicate, kAborted };

// Returns a name such as "COMMITTED".
std::string_view GetStatusName(Status status);

// The key or the range that the commit at version overwrote.
struct Conflict {
  std::string reason, key;
  Range range;
  std::int64_t version = 0;
  std::string winner_transaction_id;
};

// A failed script, or a failed condition or add by its index among the conditions or the mutations.
struct Failure {
  std::string reason;
  std::int64_t index = 0;
  std::string key;
  std::int64_t version = 0, number = 0;
};

// The final result of a transaction.
struct Outcome {
  Status status = Status::kAborted;
  // Empty if the reads decided the transaction and no commit was sent.
  std::string transaction_id;
  // The version of the commit. For kDuplicate, that of the first commit.
  std::int64_t version = 0;
  std::int64_t commit_time_microseconds = 0;
  // The number that each add wrote, by the index of its mutation.
  std::map<std::int64_t, std::int64_t> add_results;
  std::optional<Conflict> conflict;
  std::vector<Failure> failures;
  // What a script returned or passed to seqkv.reject, or its message if the failure is "SCRIPT_ERROR".
  std::optional<std::string> script_result;
};

// A failed call. It had no effect unless IsOutcomeUnknown().
struct Error {
  // Stable and machine-readable: a reason such as "OVERLOADED", the name of a status without effect, or
  // "FUNCTION_FAILED" after Transaction::Fail or an exception.
  std::string reason;
  std::string message;
  // Set if the outcome is unknown. Repeat the transaction with its idempotency key, or call Client::GetOutcome.
  std::string transaction_id;

  bool IsOutcomeUnknown() const { return reason == "OUTCOME_UNKNOWN"; }
};

// A transaction that ended with a final outcome without effect has both members.
struct Result {
  std::optional<Outcome> outcome;
  std::optional<Error> error;

  explicit operator bool() const { return !error; }
};

namespace internal {
class Attempt;
class NodeSet;
class SnapshotSet;
struct SnapshotHandle;
}  // namespace internal

// A copyable handle to one attempt of a transaction. Its reads see one snapshot and its own writes. Writes and
// conditions are buffered. Any thread may use it, but only one at a time and not while a read is in progress.
//
// A read calls back only if it succeeds. Otherwise the client retries the transaction or reports the error.
// The attempt ends with Commit or Fail, and fails if its last handle is destroyed before.
class Transaction {
 public:
  explicit Transaction(std::shared_ptr<internal::Attempt> attempt) : attempt_(std::move(attempt)) {}

  // Reads keys in one round trip. The transaction conflicts if another one writes any of them first.
  void Get(std::vector<std::string> keys, std::function<void(std::vector<Item>)> on_items) const;
  // Reads one page. The transaction conflicts if another one first writes into Page::covered.
  void Scan(const ScanOptions& options, std::function<void(Page)> on_page) const;

  void Put(std::string_view key, std::string_view value, const PutOptions& options = {}) const;
  void Delete(std::string_view key) const;
  // The end must not be empty.
  void DeleteRange(std::string_view start, std::string_view end) const;
  // Adds delta to the decimal number at key, without a conflict.
  void Add(std::string_view key, std::int64_t delta, const AddOptions& options = {}) const;
  // Makes the sequencer run script at the commit, if the reads, conditions and adds pass. It sees the latest values of
  // its keys and never conflicts. Other mutations must not write those keys, and reads do not see its writes.
  void SetScript(const Script& script) const;

  // Conditions are checked against the state just before the transaction. An absent key has version 0.
  void RequireVersion(std::string_view key, std::int64_t version) const;
  void RequireExists(std::string_view key) const;
  void RequireAbsent(std::string_view key) const;
  void RequireValue(std::string_view key, std::string_view value) const;

  void Commit() const;
  // Ends the transaction without effect and without a retry.
  void Fail(std::string message) const;

  // The first read sets the ID under which this attempt commits, and the version of its snapshot.
  std::string GetId() const;
  std::optional<std::int64_t> GetReadVersion() const;

 private:
  std::shared_ptr<internal::Attempt> attempt_;
};

struct TransactionOptions {
  // Names the business operation. A later transaction with the same key has no effect and gets kDuplicate.
  std::optional<std::string> idempotency_key;
  // 0 means no limit.
  int max_attempts = 0;
  // How long after the first lost attempt another may start.
  std::chrono::milliseconds retry_timeout{10000};
  // The idempotency key expires this long after the commit.
  std::optional<std::chrono::milliseconds> idempotency_ttl = std::nullopt;
  // Up to 128 bytes of text that watches and the history show.
  std::string label = {};
};

// A copyable handle to a read-only view of one version that lasts up to 24 hours. Threads can share it.
//
// It is released when its last handle or its client is destroyed, or 5 minutes after the process is killed. Each read
// ends with its result or with on_error, whose reason is "SNAPSHOT_EXPIRED" if the snapshot is gone.
class Snapshot {
 public:
  explicit Snapshot(std::shared_ptr<internal::SnapshotHandle> handle) : handle_(std::move(handle)) {}

  // Reads keys in one round trip.
  void Get(std::vector<std::string> keys, std::function<void(std::vector<Item>)> on_items,
           std::function<void(Error)> on_error) const;
  // Passes each page of options.limit rows to on_page, until it returns false. The last page has no continue_key.
  void ScanAll(const ScanOptions& options, std::function<bool(Page)> on_page,
               std::function<void(Error)> on_error) const;

  std::string GetId() const;
  // Returns the version of the last commit in the snapshot.
  std::int64_t GetVersion() const;

 private:
  std::shared_ptr<internal::SnapshotHandle> handle_;
};

// Selects a prefix or a range.
struct WatchOptions {
  std::string prefix;
  Range range;
  // The last version seen. Without it, the first event is a progress mark with the current version, and the watch has
  // every commit that begins after Watch returns. Watch then blocks for one round trip, also in a callback. If it gets
  // no version within 5 s, on_error is called.
  std::optional<std::int64_t> after_version;
  // Sets Change::previous.
  bool previous_values = false;
  // Sets Event::label.
  bool labels = false;
};

enum class ChangeKind { kPut, kDelete, kDeleteRange };

// A put of value, a delete, or a delete of the keys from key up to but excluding end.
struct Change {
  ChangeKind kind = ChangeKind::kPut;
  std::string key, value, end;
  std::int64_t expire_time_microseconds = 0;
  // The key just before the change. It is empty unless it was requested and is known.
  std::optional<Item> previous = std::nullopt;
};

// A committed transaction. Without changes it is a progress mark: everything through version has arrived.
struct Event {
  std::int64_t version = 0;
  // Empty for the deletes of expired keys.
  std::string transaction_id;
  std::int64_t commit_time_microseconds = 0;
  std::vector<Change> changes;
  std::string label = {};
};

// Selects a key, a prefix or a range.
struct HistoryOptions {
  std::optional<std::string> key;
  std::string prefix;
  Range range;
  // The bounds of versions and commit times are inclusive. 0 means no bound.
  std::int64_t min_version = 0, max_version = 0, since_microseconds = 0, until_microseconds = 0;
  // Up to 1,000 transactions. 0 means 100.
  int limit = 0;
  // omit_previous saves the lookup of Change::previous.
  bool oldest_first = false, omit_previous = false;
  // That of the previous page.
  std::int64_t continue_version = 0;
};

// A transaction with its changes in the requested range, and what it wrote or deleted outside that. A range delete
// follows a delete of each key that it removed, and has no previous if those are incomplete.
struct HistoryEntry {
  Event event;
  std::vector<std::string> other_keys;
  std::vector<Range> other_ranges;
};

// One page of a history. It may be short or empty although another follows.
struct HistoryPage {
  std::vector<HistoryEntry> entries;
  // Selects the next page. It is 0 after the last.
  std::int64_t continue_version = 0;
  // The archive has the commits after start_version through end_version.
  std::int64_t start_version = 0, start_time_microseconds = 0, end_version = 0, end_time_microseconds = 0;
  // Unless they are 0: versions between this page and the next that the archive has lost.
  std::int64_t first_missing_version = 0, last_missing_version = 0;
};

// Selects a prefix or a range, and the state at either version or time_microseconds.
struct ScanAsOfOptions {
  std::string prefix;
  Range range;
  std::optional<std::int64_t> version;
  std::int64_t time_microseconds = 0;
  // Up to 1,000 rows, which is also the default.
  int limit = 0;
  // That of the previous page.
  std::string continue_key;
};

// The rows after the commit with version. It may be short or empty although another page follows.
struct PastPage {
  std::int64_t version = 0;
  std::vector<Item> items;
  // It is empty after the last page.
  std::optional<std::string> continue_key;
};

// Defines a named consumer. An empty prefix selects all keys.
struct ConsumerOptions {
  std::string prefix;
  // The first position. Without it, that is the current version.
  std::optional<std::int64_t> after_version = std::nullopt;
  // Sets Change::previous.
  bool previous_values = false;
};

// Describes one of the callers that share a consumer.
struct MemberOptions {
  // No other caller may use it at the same time. The default is a random name.
  std::string member;
  // The most changes for one transaction, or 0 for 1,000.
  int max_changes = 0;
  // The time for one transaction after which the other members take over.
  std::chrono::milliseconds lease{10000};
  // If set, it is called after each transaction, and about once per second without one.
  std::function<bool()> should_stop = nullptr;
};

struct ClientOptions {
  // The host:port addresses of "seqkv node --resp-listen", in order of preference.
  std::vector<std::string> endpoints;
  std::string token;
  // The path of the ca.crt that signed the nodes' certificates. It turns TLS on.
  std::string tls_ca_file;
  // Allows sending the token beyond loopback without TLS.
  bool insecure = false;
  // Makes all requests yield to those without it, as a job should.
  bool background = false;
};

// A client of one or several nodes, with one thread and one connection per node. Threads can share it.
// A forked child needs its own: the calls of an inherited one fail with "INVALID_ARGUMENT", on the caller's thread.
class Client {
 public:
  using TransactionFunction = std::function<void(const Transaction&)>;
  using ResultCallback = std::function<void(Result)>;
  using EventCallback = std::function<bool(Event)>;
  using ErrorCallback = std::function<void(Error)>;
  using EndCallback = std::function<void(std::optional<Error>)>;
  using ConsumerFunction = std::function<void(const Transaction&, const std::vector<Event>&)>;

  // Connects on demand. With invalid options, every call fails with "INVALID_ARGUMENT".
  explicit Client(const ClientOptions& options);
  // Fails the calls in progress and waits for their callbacks, so a callback must not destroy the client.
  // Destroy every Transaction first, and do not read a Snapshot afterwards. Releasing those can take up to 5 s.
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  // Runs function and commits its writes as one serializable transaction. After a conflict it runs function
  // again, so function must have no other side effects. A Result without error is kCommitted or kDuplicate.
  void RunTransaction(TransactionFunction function, TransactionOptions options, ResultCallback on_result);
  std::future<Result> RunTransaction(TransactionFunction function, TransactionOptions options = {});
  // RunTransaction for a transaction that has only script.
  void RunScript(Script script, TransactionOptions options, ResultCallback on_result);
  std::future<Result> RunScript(Script script, TransactionOptions options = {});

  // Gets the final outcome of a transaction. If it is undecided, it is aborted for good.
  void GetOutcome(std::string_view transaction_id, ResultCallback on_result);
  // Gets the outcome of a transaction, or an empty Result while it is undecided. It changes nothing.
  void LookupOutcome(std::string_view transaction_id, ResultCallback on_result);

  // Gets a view of every acknowledged commit, for reads that take longer than a transaction's 5 s. The reason of the
  // error is "INCOMPATIBLE" on PostgreSQL, and "OVERLOADED" if 16 are open.
  void OpenSnapshot(std::function<void(Snapshot)> on_snapshot, ErrorCallback on_error);

  // Passes each transaction that changes a prefix or a range to on_event exactly once, in version order, and a
  // progress mark after at most 1.5 s without one, until on_event returns false. It resumes by itself after
  // failures. on_error gets the error that ends it otherwise, such as "HISTORY_TRUNCATED" or "CLOSED".
  void Watch(WatchOptions options, EventCallback on_event, ErrorCallback on_error);

  // Gets one page of the archived transactions that changed a key or a range, newest first. The archive is a few
  // seconds behind the cluster. The reason of the error is "INCOMPATIBLE" if the node has no archive.
  void ReadHistory(const HistoryOptions& options, std::function<void(HistoryPage)> on_page, ErrorCallback on_error);
  // Gets one page of the rows that a range had in the past. The reason of the error is "HISTORY_TRUNCATED" if the
  // archive no longer has that state, and "SNAPSHOT_UNKNOWN" if it does not have it yet.
  void ScanAsOf(const ScanAsOfOptions& options, std::function<void(PastPage)> on_page, ErrorCallback on_error);

  // Creates a named consumer, whose position is stored in the cluster. One that exists with the same prefix and
  // previous_values keeps its position.
  void CreateConsumer(std::string_view name, const ConsumerOptions& options, EndCallback on_end);
  // Makes the caller a member of a consumer until options.should_stop or an error. The members divide the keys among
  // them, and take over from one that has died. It passes the changes to function, in version order for each key, with
  // a transaction whose first condition and mutation move the position. So the writes of function take effect exactly
  // once. It can get the same changes again, so its other effects happen at least once. The events are valid until it
  // has called Commit or Fail.
  void RunConsumer(std::string_view name, MemberOptions options, ConsumerFunction function, EndCallback on_end);

 private:
  std::shared_ptr<internal::NodeSet> nodes_;
  std::shared_ptr<internal::SnapshotSet> snapshots_;
};

}  // namespace seqkv
