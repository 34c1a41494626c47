#include "snapshot.h"

#include <stdexcept>

#include "callbacks.h"

namespace seqkv {
namespace internal {
namespace {

// Returns what decode makes of the elements of the reply, or passes an error to on_error.
template <typename Decode>
auto DecodeResponse(Response& response, const Client::ErrorCallback& on_error, Decode decode)
    -> std::optional<decltype(decode(response.reply.elements))> {
  try {
    if (!response.error) return decode(response.reply.elements);
  } catch (const std::out_of_range& error) {
    response.error = {"MALFORMED", error.what(), {}};
  }
  on_error(std::move(*response.error));
  return std::nullopt;
}

Command EncodeRelease(const std::string& id) { return Command().Add("SEQKV.RELEASESNAPSHOT", id); }

}  // namespace

// What the copies of a Snapshot and their reads in progress share.
struct SnapshotHandle : std::enable_shared_from_this<SnapshotHandle> {
  SnapshotHandle(std::shared_ptr<SnapshotSet> owner, const std::vector<Reply>& fields)
      : owner(std::move(owner)), version(fields.at(0).number), id(fields.at(1).text) {}
  ~SnapshotHandle() { owner->Release(id); }

  void Read(Command command, ResponseCallback on_response) {
    command.Add("SNAPSHOT", id);
    owner->GetNodes().CallThroughOutage(
        std::move(command), [self = shared_from_this(), on_response = std::move(on_response)](Response response) {
          on_response(std::move(response));
        });
  }

  const std::shared_ptr<SnapshotSet> owner;
  const std::int64_t version;
  const std::string id;
};

namespace {

// The pages of one ScanAll.
struct Scanner : std::enable_shared_from_this<Scanner> {
  std::shared_ptr<SnapshotHandle> handle;
  Command scan;
  std::function<bool(Page)> on_page;
  Client::ErrorCallback on_error;

  void ReadPage(const std::string& continue_key) {
    handle->Read(Command().Add(scan, "CONTINUE", continue_key), [this, self = shared_from_this()](Response response) {
      std::optional<Page> page = DecodeResponse(response, on_error, DecodePage);
      if (!page) return;
      std::optional<std::string> next_key = page->continue_key;
      if (on_page(std::move(*page)) && next_key) ReadPage(*next_key);
    });
  }
};

}  // namespace

// The tasks and callbacks below can use this, because the client's thread ends before its SnapshotSet is destroyed.
void SnapshotSet::Open(std::function<void(Snapshot)> on_snapshot, Client::ErrorCallback on_error) {
  auto on_response = [this, on_snapshot = std::move(on_snapshot), on_error = std::move(on_error)](Response response) {
    auto handle = DecodeResponse(response, on_error, [this](const std::vector<Reply>& fields) {
      return std::make_shared<SnapshotHandle>(shared_from_this(), fields);
    });
    if (!handle) return;
    open_ids_.insert((*handle)->id);
    ScheduleRenewal((*handle)->id);
    on_snapshot(Snapshot(std::move(*handle)));
  };
  // Each resend can create another snapshot, which counts toward the limit until it expires.
  nodes_->CallSlowCommand(Command().Add("SEQKV.CREATESNAPSHOT"), std::move(on_response));
}

void SnapshotSet::ScheduleRenewal(const std::string& id) {
  nodes_->GetTransport().PostAfter(renewal_interval_, [this, id] {
    if (open_ids_.count(id) == 0) return;
    nodes_->Call(EncodeRead({}).Add("SNAPSHOT", id), [this, id](const Response& response) {
      if (response.error && (response.error->reason == "SNAPSHOT_EXPIRED" || response.error->reason == "CLOSED"))
        return;
      ScheduleRenewal(id);
    });
  });
}

void SnapshotSet::Release(const std::string& id) {
  if (nodes_->CheckProcess()) return;
  nodes_->Call(EncodeRelease(id), [this, id](const Response&) { open_ids_.erase(id); });
}

void SnapshotSet::ReleaseAll() {
  // The future becomes ready when the last callback, and with it the promise, is destroyed.
  auto promise = std::make_shared<std::promise<void>>();
  std::future<void> future = promise->get_future();
  nodes_->GetTransport().Post([this, promise = std::move(promise)] {
    for (const std::string& id : open_ids_) nodes_->Call(EncodeRelease(id), [promise](const Response&) {});
  });
  future.wait();
}

}  // namespace internal

void Client::OpenSnapshot(std::function<void(Snapshot)> on_snapshot, ErrorCallback on_error) {
  on_error = internal::GuardCallback(std::move(on_error));
  on_snapshot = internal::GuardCallback(std::move(on_snapshot), on_error);
  snapshots_->Open(std::move(on_snapshot), std::move(on_error));
}

void Snapshot::Get(std::vector<std::string> keys, std::function<void(std::vector<Item>)> on_items,
                   std::function<void(Error)> on_error) const {
  on_error = internal::GuardCallback(std::move(on_error));
  on_items = internal::GuardCallback(std::move(on_items), on_error);
  internal::Command command = internal::EncodeRead(keys);
  handle_->Read(std::move(command), [keys = std::move(keys), on_items = std::move(on_items),
                                     on_error = std::move(on_error)](internal::Response response) {
    auto decode = [&keys](std::vector<internal::Reply>& fields) { return internal::DecodeItems(keys, fields); };
    if (auto items = internal::DecodeResponse(response, on_error, decode)) on_items(std::move(*items));
  });
}

void Snapshot::ScanAll(const ScanOptions& options, std::function<bool(Page)> on_page,
                       std::function<void(Error)> on_error) const {
  auto scanner = std::make_shared<internal::Scanner>();
  scanner->handle = handle_;
  scanner->scan = internal::EncodeScan(options);
  scanner->on_error = internal::GuardCallback(std::move(on_error));
  scanner->on_page = internal::GuardCallback(std::move(on_page), scanner->on_error);
  scanner->ReadPage("");
}

std::string Snapshot::GetId() const { return handle_->id; }

std::int64_t Snapshot::GetVersion() const { return handle_->version; }

}  // namespace seqkv
