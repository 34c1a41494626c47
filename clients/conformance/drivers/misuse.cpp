// Uses of the C++ client that must not give a wrong result. misuse_test.go runs them.
#include <dlfcn.h>
#include <netdb.h>
#include <seqkv/client.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>

#include "checks.h"

namespace {

using seqkv::Transaction;

constexpr const char* kSlowHost = "slow.invalid";

void CommitPut(const Transaction& transaction) {
  transaction.Put("sword", "1");
  transaction.Commit();
}

void RequireFirstCommit(seqkv::Client& client, const std::string& idempotency_key) {
  seqkv::Result result = client.RunTransaction(CommitPut, {idempotency_key}).get();
  Require(result && result.outcome->status == seqkv::Status::kCommitted, "the first commit of " + idempotency_key);
}

void TestUnfinishedFunctions(seqkv::Client& client) {
  auto defer = [](const Transaction& transaction) { return std::async(std::launch::deferred, CommitPut, transaction); };
  Require(GetReason(client.RunTransaction(defer, {"future"}).get()) == "FUNCTION_FAILED", "a failed deferred future");
  RequireFirstCommit(client, "future");

  auto commit_early = [](const Transaction& transaction) {
    transaction.Get({"sword"}, [transaction](const auto&) { transaction.Put("sword", "2"); });
    transaction.Commit();
  };
  Require(GetReason(client.RunTransaction(commit_early, {"read"}).get()) == "INVALID_ARGUMENT", "a refused commit");
  RequireFirstCommit(client, "read");
}

// The node checks the release.
void TestSnapshotThatOutlivesItsClient(const seqkv::ClientOptions& options) {
  std::promise<seqkv::Snapshot> promise;
  seqkv::Client client(options);
  client.OpenSnapshot([&](seqkv::Snapshot snapshot) { promise.set_value(std::move(snapshot)); },
                      [](const seqkv::Error& error) { Require(false, "a snapshot instead of " + error.message); });
  promise.get_future().wait();
}

// The client is also destroyed while the lookup is in progress.
void TestSlowLookup(const std::string& endpoint) {
  std::string port = endpoint.substr(endpoint.rfind(':'));
  for (const std::string& next_endpoint : {endpoint, "localhost" + port}) {
    seqkv::ClientOptions options;
    options.endpoints = {kSlowHost + port, next_endpoint};
    seqkv::Client client(options);
    RequireFirstCommit(client, next_endpoint);
  }
}

void TestFork(std::optional<seqkv::Client>& client, const seqkv::ClientOptions& options) {
  pid_t child_pid = fork();
  if (child_pid == 0) {
    constexpr unsigned kTimeoutSeconds = 30;
    alarm(kTimeoutSeconds);
    std::vector<std::string> reasons = {GetReason(client->RunTransaction(CommitPut).get())};
    client->GetOutcome("", [&](const seqkv::Result& result) { reasons.push_back(GetReason(result)); });
    client->Watch({}, nullptr, [&](const seqkv::Error& error) { reasons.push_back(error.reason); });
    Require(reasons == std::vector<std::string>(3, "INVALID_ARGUMENT"), "errors from the inherited client");
    RequireFirstCommit(client.emplace(options), "child");
    client.reset();
    std::_Exit(0);
  }
  int status = 0;
  Require(waitpid(child_pid, &status, 0) == child_pid && status == 0, "exit status 0 of the child");
  RequireFirstCommit(*client, "parent");
}

}  // namespace

// This replaces the system's resolver in the driver. A lookup of kSlowHost never returns.
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** addresses) {
  while (host != nullptr && std::string_view(host) == kSlowHost) pause();
  auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host == nullptr || std::string_view(host) != kTwoAddressHost) return resolve(host, service, hints, addresses);
  int status = resolve(kFirstAddress, service, hints, addresses);
  return status != 0 ? status : resolve("127.0.0.1", service, hints, &(*addresses)->ai_next);
}

int RunMisuseTests() {
  seqkv::ClientOptions options;
  options.endpoints = {std::getenv("SEQKV_RESP_ENDPOINT")};
  std::optional<seqkv::Client> client(options);
  TestUnfinishedFunctions(*client);
  TestSnapshotThatOutlivesItsClient(options);
  TestFork(client, options);
  TestSlowLookup(options.endpoints[0]);
  return 0;
}
