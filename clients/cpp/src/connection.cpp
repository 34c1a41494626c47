#include "connection.h"

#include <array>
#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/ssl.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <cstdlib>
#include <list>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <utility>

#include "floor.h"

namespace seqkv::internal {
namespace {

using asio::ip::tcp;
using Addresses = tcp::resolver::results_type;

// A timeout closes a connection that has been silent for this long. A slow node keeps its other calls.
constexpr std::chrono::seconds kSilenceTimeout{3};
// The time after which the next address of a host is also tried.
constexpr std::chrono::milliseconds kNextAddressDelay{250};
// The longest pause of the client's thread in place of a timer that cannot be created.
constexpr Clock::duration kMaxBlockingDelay = std::chrono::milliseconds(1);
constexpr std::size_t kReadBufferBytes = 64 << 10;
// The tag of the read that compares a connection with the floor. Those of calls start at 1.
constexpr std::int64_t kProbeTag = 0;

struct Endpoint {
  std::string address, host, port;
  bool is_ip_address = false, is_loopback = false;

  explicit Endpoint(const std::string& text) : address(text) {
    std::size_t separator = text.rfind(':');
    if (separator == std::string::npos || separator == 0 || separator + 1 == text.size()) {
      throw std::invalid_argument("endpoint is \"" + text + "\", expected host:port");
    }
    host = text[0] == '[' ? text.substr(1, separator - 2) : text.substr(0, separator);
    port = text.substr(separator + 1);
    asio::error_code error;
    asio::ip::address ip_address = asio::ip::make_address(host, error);
    is_ip_address = !error;
    is_loopback = is_ip_address ? ip_address.is_loopback() : host == "localhost";
  }
};

// The resolution of one endpoint, on its own thread. Asio's asynchronous resolver has one thread for all hosts, so a
// slow lookup would delay the other endpoints and the destruction of the client.
class Lookup {
 public:
  using Callback = std::function<void(asio::error_code, Addresses)>;

  // Calls on_addresses on the thread of context.
  static std::shared_ptr<Lookup> Start(asio::io_context& context, const Endpoint& endpoint, Callback on_addresses) {
    auto lookup = std::make_shared<Lookup>(context, std::move(on_addresses));
    try {
      std::thread([lookup, endpoint] { lookup->Resolve(endpoint); }).detach();
    } catch (const std::system_error& error) {
      lookup->Finish(error.code(), {});
    }
    return lookup;
  }

  Lookup(asio::io_context& context, Callback on_addresses)
      : context_(context), on_addresses_(std::move(on_addresses)) {}

  // The thread does not use the context afterwards. The system's resolver cannot be interrupted.
  void Cancel() {
    std::lock_guard lock(mutex_);
    on_addresses_ = nullptr;
  }

 private:
  void Resolve(const Endpoint& endpoint) {
    asio::error_code error;
    Addresses addresses;
    try {
      asio::io_context own_context;
      addresses = tcp::resolver(own_context).resolve(endpoint.host, endpoint.port);
    } catch (const std::system_error& cause) {
      error = cause.code();
    }
    Finish(error, addresses);
  }

  void Finish(asio::error_code error, const Addresses& addresses) {
    std::lock_guard lock(mutex_);
    if (!on_addresses_) return;
    asio::post(context_,
               [callback = std::exchange(on_addresses_, {}), error, addresses] { callback(error, addresses); });
  }

  asio::io_context& context_;
  std::mutex mutex_;
  Callback on_addresses_;
};

class Connection : public std::enable_shared_from_this<Connection> {
  // Returns a completion handler that keeps the connection alive, and closes it instead of calling step after an error.
  // Its parameters are not generic, because Asio selects overloads by what a handler accepts.
  template <typename... Results, typename Step>
  auto Continue(Step step) {
    return [self = shared_from_this(), step](asio::error_code error, const Results&... results) {
      if (error) self->Close(self->NewError("UNAVAILABLE", error.message()));
      if (!self->is_closed_) step(results...);
    };
  }

 public:
  Connection(asio::io_context& context, Endpoint endpoint, std::string token, bool is_background,
             std::shared_ptr<VersionFloor> floor)
      : context_(context),
        endpoint_(std::move(endpoint)),
        token_(std::move(token)),
        is_background_(is_background),
        floor_(std::move(floor)),
        socket_(context),
        address_timer_(context) {}

  void Connect(asio::ssl::context* tls) {
    if (tls != nullptr) {
      tls_.emplace(socket_, *tls);
      tls_->set_verify_callback(asio::ssl::host_name_verification(endpoint_.host));
      if (!endpoint_.is_ip_address) SSL_set_tlsext_host_name(tls_->native_handle(), endpoint_.host.c_str());
    }
    auto on_addresses = Continue<Addresses>([this](const Addresses& addresses) {
      for (const auto& entry : addresses) untried_addresses_.push_back(entry.endpoint());
      ConnectNextAddress();
    });
    lookup_ = Lookup::Start(context_, endpoint_, on_addresses);
  }

  bool IsClosed() const { return is_closed_; }
  std::uint64_t GetPartialInputBytes() const { return partial_input_bytes_; }

  void Send(const Command& command, Clock::duration timeout, Clock::time_point deadline, ResponseCallback on_response,
            std::function<void()> on_slow_transfer) {
    std::int64_t tag = ++last_tag_;
    command.Encode(Command().Add("SEQKV.ASYNC", tag), pending_);
    calls_.emplace(tag,
                   Call{std::move(on_response), asio::steady_timer(context_), timeout, deadline, GetCallKind(command),
                        VersionFloor::FindVersionIndex(command), std::move(on_slow_transfer)});
    StartTimer(tag, Clock::now() + timeout);
    if (is_ready_ && !std::exchange(is_writing_, true)) {
      // The commands of the other ready handlers share this write.
      asio::post(context_, [self = shared_from_this()] { self->WritePending(); });
    }
  }

  void Close(const Error& error) {
    is_closed_ = true;
    asio::error_code ignored;
    lookup_->Cancel();
    StopConnecting();
    socket_.close(ignored);
    while (!calls_.empty()) Finish(calls_.begin()->first, {{}, error, is_ready_});
  }

 private:
  // A node that is cut off from the stores answers only kNewId and kWatch.
  enum class CallKind : std::uint8_t { kStore, kNewId, kWatch };

  struct Call {
    ResponseCallback on_response;
    asio::steady_timer timer;
    Clock::duration timeout;
    Clock::time_point deadline;
    CallKind kind;
    std::optional<std::size_t> version_index;
    std::function<void()> on_slow_transfer;
  };

  static CallKind GetCallKind(const Command& command) {
    std::string_view name = command.GetName();
    return name == "SEQKV.NEWID" ? CallKind::kNewId : name == "SEQKV.WATCH" ? CallKind::kWatch : CallKind::kStore;
  }

  Clock::time_point GetAnswerExpiry(const Call& call) const {
    Clock::time_point answer_time = call.kind == CallKind::kStore ? last_store_answer_time_ : last_answer_time_;
    return std::min(answer_time + call.timeout, call.deadline);
  }

  Clock::time_point GetTransferExpiry(const Call& call) const {
    Clock::time_point expiry = last_partial_input_time_ + call.timeout;
    return call.kind == CallKind::kWatch ? expiry : std::min(expiry, call.deadline);
  }

  // Earlier attempts go on, and the first one that succeeds becomes socket_.
  void ConnectNextAddress() {
    if (untried_addresses_.empty()) return;
    auto candidate = candidates_.emplace(candidates_.end(), context_);
    candidate->async_connect(untried_addresses_.front(),
                             [this, self = shared_from_this(), candidate](asio::error_code error) {
                               if (candidates_.empty()) return;  // StopConnecting has destroyed candidate.
                               if (!error) {
                                 socket_ = std::move(*candidate);
                                 StopConnecting();
                                 return StartSession();
                               }
                               candidates_.erase(candidate);
                               ConnectNextAddress();
                               if (candidates_.empty()) Close(NewError("UNAVAILABLE", error.message()));
                             });
    untried_addresses_.pop_front();
    address_timer_.expires_after(kNextAddressDelay);
    address_timer_.async_wait([self = shared_from_this()](asio::error_code error) {
      if (!error) self->ConnectNextAddress();
    });
  }

  void StopConnecting() {
    untried_addresses_.clear();
    candidates_.clear();
    address_timer_.cancel();
  }

  void StartTimer(std::int64_t tag, Clock::time_point expiry) {
    asio::steady_timer& timer = calls_.at(tag).timer;
    timer.expires_at(expiry);
    timer.async_wait([this, self = shared_from_this(), tag](asio::error_code error) {
      if (error || calls_.count(tag) == 0) return;
      Call& call = calls_.at(tag);
      if (GetAnswerExpiry(call) > Clock::now()) return StartTimer(tag, GetAnswerExpiry(call));
      if (GetTransferExpiry(call) > Clock::now()) {
        StartTimer(tag, GetTransferExpiry(call));
        if (call.on_slow_transfer && call.kind != CallKind::kWatch) std::exchange(call.on_slow_transfer, {})();
        return;
      }
      if (Clock::now() - last_input_time_ >= kSilenceTimeout) return Close(NewError("UNAVAILABLE", "node is silent"));
      // A command that waits for the connection will still be sent.
      Finish(tag, {{}, NewError("DEADLINE_EXCEEDED", "no answer"), true});
    });
  }

  Error NewError(const char* reason, const std::string& message) const {
    return {reason, "endpoint " + endpoint_.address + ": " + message, {}};
  }

  void StartSession() {
    asio::error_code ignored;
    socket_.set_option(tcp::no_delay(true), ignored);
    if (!tls_) return Authenticate();
    tls_->async_handshake(asio::ssl::stream_base::client, Continue([this] { Authenticate(); }));
  }

  void Authenticate() {
    ReadInput();
    is_ready_ = token_.empty() && !is_background_;
    if (!is_ready_) Command().Add("AUTH", is_background_ ? "background" : "default", token_).Encode({}, writing_);
    is_writing_ = true;
    Write();
  }

  void WritePending() {
    writing_.clear();
    is_writing_ = is_ready_ && !pending_.empty() && probed_floor_ == 0;
    if (!is_writing_) return;
    if (std::int64_t floor = floor_->GetVersion(); version_ < floor) {
      probed_floor_ = floor;
      Command().Add("SEQKV.ASYNC", kProbeTag, "SEQKV.READ", "0").Encode({}, writing_);
    } else {
      writing_.swap(pending_);
      last_written_tag_ = last_tag_;
    }
    Write();
  }

  void Write() {
    auto handler = Continue<std::size_t>([this](std::size_t) { WritePending(); });
    if (tls_) return asio::async_write(*tls_, asio::buffer(writing_), handler);
    asio::async_write(socket_, asio::buffer(writing_), handler);
  }

  void ReadInput() {
    auto handler = Continue<std::size_t>([this](std::size_t count) {
      last_input_time_ = Clock::now();
      parser_.Append({input_.data(), count});
      std::optional<Reply> reply = TakeReply();
      if (!reply) {
        last_partial_input_time_ = last_input_time_;
        partial_input_bytes_ += count;
      }
      for (; reply; reply = TakeReply()) HandleReply(std::move(*reply));
      ReadInput();
    });
    if (tls_) return tls_->async_read_some(asio::buffer(input_), handler);
    socket_.async_read_some(asio::buffer(input_), handler);
  }

  std::optional<Reply> TakeReply() {
    try {
      return is_closed_ ? std::nullopt : parser_.TakeReply();
    } catch (const std::runtime_error& error) {
      Close(NewError("UNAVAILABLE", error.what()));
      return std::nullopt;
    }
  }

  void HandleReply(Reply reply) {
    if (reply.marker == '-') return Close(DecodeError(reply));
    if (reply.elements.size() != 2) {
      // This answers AUTH.
      is_ready_ = true;
      if (!is_writing_) WritePending();
      return;
    }
    std::int64_t tag = std::strtoll(reply.elements[0].text.c_str(), nullptr, 10);
    Response response{std::move(reply.elements[1]), {}, false};
    if (tag == kProbeTag) return HandleProbeReply(response.reply);
    if (response.reply.marker == '-') {
      response.error = DecodeError(response.reply);
      response.may_have_run = response.error->IsOutcomeUnknown() || response.error->reason == "ID_EXPIRED";
    } else {
      last_answer_time_ = last_input_time_;
      // A reply that comes after its timeout shows that the node is only slow.
      auto call = calls_.find(tag);
      if (call == calls_.end() || call->second.kind == CallKind::kStore) last_store_answer_time_ = last_input_time_;
      if (call != calls_.end()) RecordVersion(response.reply, call->second.version_index);
    }
    Finish(tag, std::move(response));
  }

  void RecordVersion(const Reply& reply, std::optional<std::size_t> index) {
    if (index) version_ = std::max(version_, floor_->RecordReply(reply, *index));
  }

  // Sends the commands that have waited for reply, or refuses them.
  void HandleProbeReply(const Reply& reply) {
    RecordVersion(reply, 0);
    if (std::int64_t floor = std::exchange(probed_floor_, 0); version_ < floor) {
      std::string message = "the cluster is at version " + std::to_string(version_) +
                            ", but this client has seen version " + std::to_string(floor) +
                            " of a history that has replaced it";
      Error error = reply.marker == '-' ? DecodeError(reply) : NewError("STANDBY", message);
      pending_.clear();
      // A callback can send further commands.
      for (std::int64_t last_tag = last_tag_, tag = std::exchange(last_written_tag_, last_tag); tag < last_tag;) {
        Finish(++tag, {{}, error, false});
      }
    }
    if (!is_writing_) WritePending();
  }

  void Finish(std::int64_t tag, Response response) {
    if (auto call = calls_.extract(tag)) call.mapped().on_response(std::move(response));
  }

  asio::io_context& context_;
  Endpoint endpoint_;
  std::string token_;
  bool is_background_;
  std::shared_ptr<VersionFloor> floor_;
  // version_ is the highest in the replies. probed_floor_ is 0 unless commands wait for the reply with kProbeTag.
  std::int64_t version_ = 0, probed_floor_ = 0;
  std::shared_ptr<Lookup> lookup_;
  tcp::socket socket_;
  std::list<tcp::endpoint> untried_addresses_;
  // The sockets that are connecting.
  std::list<tcp::socket> candidates_;
  asio::steady_timer address_timer_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_;
  // is_ready_ is set once commands may be sent.
  bool is_ready_ = false, is_writing_ = false, is_closed_ = false;
  std::string pending_, writing_;
  std::array<char, kReadBufferBytes> input_{};
  ReplyParser parser_;
  // An error counts as input, but not as an answer.
  Clock::time_point last_input_time_ = Clock::now(), last_answer_time_ = last_input_time_;
  // Partial input completes no reply.
  Clock::time_point last_store_answer_time_ = last_input_time_, last_partial_input_time_ = last_input_time_;
  std::unordered_map<std::int64_t, Call> calls_;
  std::int64_t last_tag_ = 0, last_written_tag_ = 0;
  std::uint64_t partial_input_bytes_ = 0;
};

class AsioTransport final : public Transport {
 public:
  explicit AsioTransport(const ClientOptions& options)
      : token_(options.token), is_background_(options.background), connections_(2 * options.endpoints.size()) {
    for (const std::string& address : options.endpoints) {
      bool is_loopback = endpoints_.emplace_back(address).is_loopback;
      if (!token_.empty() && options.tls_ca_file.empty() && !options.insecure && !is_loopback) {
        throw std::invalid_argument("cannot send a token to " + address + " without TLS; set tls_ca_file or insecure");
      }
    }
    if (!options.tls_ca_file.empty()) {
      tls_ = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
      SSL_CTX_set_min_proto_version(tls_->native_handle(), TLS1_2_VERSION);
      tls_->set_verify_mode(asio::ssl::verify_peer);
      asio::error_code error;
      tls_->load_verify_file(options.tls_ca_file, error);
      if (error) throw std::invalid_argument("cannot load tls_ca_file " + options.tls_ca_file);
    }
    thread_ = std::thread([this] { context_.run(); });
  }

  std::unique_ptr<Transport> StartSibling() const override {
    auto sibling = std::make_unique<AsioTransport>(ClientOptions());
    sibling->tls_ = tls_;
    sibling->floor_ = floor_;
    sibling->token_ = token_;
    sibling->is_background_ = is_background_;
    sibling->endpoints_ = endpoints_;
    sibling->connections_.resize(connections_.size());
    return sibling;
  }

  void Post(std::function<void()> task) override { asio::post(context_, std::move(task)); }

  void PostAfter(Clock::duration delay, std::function<void()> task) override {
    if (is_stopped_) return Post(std::move(task));
    auto timer = timers_.end();
    try {
      timer = timers_.emplace(timers_.end(), context_, delay);
    } catch (const std::system_error&) {
      // As in Send. No connection exists yet that the pause could delay.
      std::this_thread::sleep_for(std::min(delay, kMaxBlockingDelay));
      return Post(std::move(task));
    }
    timer->async_wait([this, timer, task = std::move(task)](asio::error_code) {
      timers_.erase(timer);
      task();
    });
  }

  void Send(std::size_t connection_index, const Command& command, Clock::duration timeout, Clock::time_point deadline,
            ResponseCallback on_response, std::function<void()> on_slow_transfer) override {
    if (is_stopped_) return on_response({{}, closed_error_, false});
    std::shared_ptr<Connection>& connection = connections_[connection_index];
    if (!connection || connection->IsClosed()) {
      try {
        connection = std::make_shared<Connection>(context_, endpoints_[connection_index % endpoints_.size()], token_,
                                                  is_background_, floor_);
        connection->Connect(tls_.get());
      } catch (const std::system_error& error) {
        // The first socket or timer makes Asio open its own file descriptors, and it throws if none is free.
        connection.reset();
        return on_response({{}, Error{"UNAVAILABLE", error.what(), {}}, false});
      }
    }
    connection->Send(command, timeout, deadline, std::move(on_response), std::move(on_slow_transfer));
  }

  std::uint64_t GetPartialInputBytes(std::size_t connection_index) const override {
    return connections_[connection_index] ? connections_[connection_index]->GetPartialInputBytes() : 0;
  }

  void CloseConnection(std::size_t connection_index) override {
    if (connections_[connection_index])
      connections_[connection_index]->Close({"CANCELED", "connection was closed", {}});
  }

  void Stop() override {
    Post([this] {
      is_stopped_ = true;
      for (const std::shared_ptr<Connection>& connection : connections_) {
        if (connection) connection->Close(closed_error_);
      }
      for (asio::steady_timer& timer : timers_) timer.cancel();
      work_.reset();
    });
    thread_.join();
  }

 private:
  const Error closed_error_{"CLOSED", "client was destroyed", {}};
  std::shared_ptr<asio::ssl::context> tls_;
  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_{context_.get_executor()};
  std::string token_;
  bool is_background_;
  std::shared_ptr<VersionFloor> floor_ = std::make_shared<VersionFloor>();
  std::vector<Endpoint> endpoints_;
  std::vector<std::shared_ptr<Connection>> connections_;
  std::list<asio::steady_timer> timers_;
  bool is_stopped_ = false;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<Transport> Transport::Start(const ClientOptions& options) {
  return std::make_unique<AsioTransport>(options);
}

}  // namespace seqkv::internal
