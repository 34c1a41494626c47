// The cases of cases_test.go, which describes the faults of their node.
#include <arpa/inet.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "../../cpp/src/snapshot.h"
#include "checks.h"

namespace {

using seqkv::Client;
using seqkv::ClientOptions;
using seqkv::Transaction;

seqkv::Result IncrementKey(Client& client, const std::string& key, const seqkv::TransactionOptions& options = {}) {
  auto increment = [key](const Transaction& transaction) {
    transaction.Add(key, 1);
    transaction.Commit();
  };
  return client.RunTransaction(increment, options).get();
}

void RequireReason(const seqkv::Result& result, const std::string& expected) {
  Require(GetReason(result) == expected, "the reason '" + expected + "' instead of '" + GetReason(result) + "'");
}

void RejectError(const seqkv::Error& error) { Require(false, "no error instead of " + error.message); }

bool IsCommitAfterWatchDelivered(const ClientOptions& options, bool uses_other_client) {
  std::promise<seqkv::Event> promise;
  Client client(options), other_client(options);
  auto on_event = [&promise](const seqkv::Event& event) {
    if (event.version > 0) promise.set_value(event);
    return event.version == 0;
  };
  client.Watch({}, on_event, RejectError);
  RequireReason(IncrementKey(uses_other_client ? other_client : client, "mail"), "");
  return promise.get_future().get().changes.size() == 1;
}

void TestCommitAfterWatch(const ClientOptions& options) {
  Require(IsCommitAfterWatchDelivered(options, false), "the commit that followed Watch");
}

void TestOtherClientAfterWatch(const ClientOptions& options) {
  Require(IsCommitAfterWatchDelivered(options, true), "the other client's commit that followed Watch");
}

// Passes an on_error that throws to start_call, and returns the reason that it gets.
std::string WaitForError(const std::function<void(Client::ErrorCallback)>& start_call) {
  auto promise = std::make_shared<std::promise<std::string>>();
  start_call([promise](const seqkv::Error& error) {
    promise->set_value(error.reason);
    throw std::runtime_error("on_error failed");
  });
  return promise->get_future().get();
}

// A watch that started after the outage could miss the commits of clients that reach a node.
void TestWatchWithoutNode(ClientOptions options) {
  options.endpoints = {kFirstAddress + options.endpoints[0].substr(options.endpoints[0].rfind(':'))};
  Client client(options);
  Require(WaitForError([&](auto on_error) { client.Watch({}, nullptr, on_error); }) == "UNAVAILABLE", "UNAVAILABLE");
}

void TestWatchInCallback(const ClientOptions& options) {
  std::promise<std::int64_t> promise;
  Client client(options), other_client(options);
  auto on_event = [&promise](const seqkv::Event& event) {
    promise.set_value(event.version);
    return false;
  };
  auto start_watch = [&](const Transaction& transaction) {
    client.Watch({}, on_event, RejectError);
    RequireReason(IncrementKey(other_client, "mail"), "");
    transaction.Commit();
  };
  RequireReason(client.RunTransaction(start_watch).get(), "");
  Require(promise.get_future().get() == 0, "a first mark that precedes the commit");
}

void TestCallbackException(const ClientOptions& options) {
  Client client(options);
  auto throw_error = [](const auto&) -> bool { throw std::runtime_error("callback failed"); };
  auto require_failure = [](const auto& start_call) {
    Require(WaitForError(start_call) == "FUNCTION_FAILED", "FUNCTION_FAILED");
  };
  client.RunTransaction([](const Transaction& transaction) { transaction.Commit(); }, {}, throw_error);
  client.LookupOutcome("", throw_error);
  RequireReason(IncrementKey(client, "gold"), "");
  require_failure([&](auto on_error) { client.Watch({}, throw_error, on_error); });
  require_failure([&](auto on_error) { client.OpenSnapshot(throw_error, on_error); });
  std::promise<seqkv::Snapshot> promise;
  client.OpenSnapshot([&promise](seqkv::Snapshot opened) { promise.set_value(std::move(opened)); }, RejectError);
  seqkv::Snapshot snapshot = promise.get_future().get();
  auto read_key = [&](auto on_error) { snapshot.Get({"gold"}, throw_error, on_error); };
  Require(WaitForError(read_key) == "UNAUTHENTICATED", "a refusal of the first read");
  require_failure(read_key);
  require_failure([&](auto on_error) { snapshot.ScanAll({}, throw_error, on_error); });
  RequireReason(IncrementKey(client, "gold"), "");
}

void TestNoFreeDescriptor(const ClientOptions& options) {
  Client client(options);
  rlimit limit{};
  Require(getrlimit(RLIMIT_NOFILE, &limit) == 0, "the descriptor limit");
  const rlimit zero_limit{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &zero_limit);
  RequireReason(IncrementKey(client, "gold"), "UNAVAILABLE");
  setrlimit(RLIMIT_NOFILE, &limit);
  RequireReason(IncrementKey(client, "gold"), "");
}

void TestUnlimitedRetries(const ClientOptions& options) {
  Client client(options);
  RequireReason(IncrementKey(client, "conflict", {{}, 0, std::chrono::milliseconds::max()}), "");
}

void TestSilentFirstAddress(ClientOptions options) {
  std::string port = options.endpoints[0].substr(options.endpoints[0].rfind(':') + 1);
  sockaddr_in silent{};
  silent.sin_family = AF_INET;
  silent.sin_port = htons(std::stoi(port));
  silent.sin_addr.s_addr = inet_addr(kFirstAddress);
  const auto* address = reinterpret_cast<const sockaddr*>(&silent);
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  // Linux drops the connection requests that exceed the backlog.
  Require(bind(listener, address, sizeof(silent)) == 0 && listen(listener, 0) == 0, "a listener");
  Require(connect(socket(AF_INET, SOCK_STREAM, 0), address, sizeof(silent)) == 0, "a full backlog");
  options.endpoints = {std::string(kTwoAddressHost) + ":" + port};
  Client client(options);
  RequireReason(IncrementKey(client, "gold"), "");
}

void TestForeignException(const ClientOptions& options) {
  struct OutOfStock {};
  Client client(options);
  RequireReason(client.RunTransaction([](const Transaction&) { throw OutOfStock(); }).get(), "FUNCTION_FAILED");
}

// This uses the library's internal classes, because a Client renews only once per minute.
void TestRenewalAfterRefusal(const ClientOptions& options) {
  auto nodes = std::make_shared<seqkv::internal::NodeSet>(options);
  auto snapshots = std::make_shared<seqkv::internal::SnapshotSet>(nodes, std::chrono::milliseconds(10));
  std::optional<seqkv::Snapshot> snapshot;
  snapshots->Open([&snapshot](seqkv::Snapshot opened) { snapshot = std::move(opened); }, RejectError);
  Client client(options);
  auto require_renewal = [](const Transaction& transaction) {
    transaction.RequireExists("renewed");
    transaction.Delete("renewed");
    transaction.Commit();
  };
  auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (!client.RunTransaction(require_renewal).get()) {
    Require(std::chrono::steady_clock::now() < deadline, "a renewal after the refused one");
  }
  nodes->GetTransport().Stop();
}

}  // namespace

int RunCase(const std::string& name) {
  const std::map<std::string, std::function<void(const ClientOptions&)>> cases = {
      {"commit-after-watch", TestCommitAfterWatch},
      {"no-free-descriptor", TestNoFreeDescriptor},
      {"unlimited-retries", TestUnlimitedRetries},
      {"silent-first-address", TestSilentFirstAddress},
      {"other-client-after-watch", TestOtherClientAfterWatch},
      {"watch-without-node", TestWatchWithoutNode},
      {"watch-in-callback", TestWatchInCallback},
      {"callback-exception", TestCallbackException},
      {"foreign-exception", TestForeignException},
      {"renewal-after-refusal", TestRenewalAfterRefusal}};
  ClientOptions options;
  options.endpoints = {std::getenv("SEQKV_RESP_ENDPOINT")};
  cases.at(name)(options);
  return 0;
}
