#include "http/grpc_connection.h"

#include <nghttp2/nghttp2.h>
#include <boost/asio/post.hpp>
#include <boost/endian/conversion.hpp>

#include <array>
#include <unordered_map>

#include "base/check.h"
#include "net/clock.h"

namespace tidelock::http {
namespace {

using RpcCode = RpcStatus::Code;

constexpr std::size_t kPrefixBytes = 5;  // Before each message: "compressed", and its length.
constexpr std::size_t kLeastRead = 4 << 10;
constexpr std::size_t kMostAtOnce = 256 << 10;  // Read or written.
constexpr std::size_t kMostPartialBytes = 128 << 20;
constexpr Duration kGoodbyeStep = 1s;
constexpr std::uint32_t kMostStreams = 1 << 16;
constexpr std::uint32_t kStreamWindow = 1 << 20;
constexpr std::int32_t kConnectionWindow = 16 << 20;

ByteView view_of(const std::uint8_t* data, std::size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

std::uint8_t* data_of(ByteView bytes) {
  return reinterpret_cast<std::uint8_t*>(const_cast<char*>(bytes.data()));
}

nghttp2_nv field(std::string_view name, std::string_view value) {
  return {data_of(name), data_of(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NO_COPY_NAME};
}

// It lives for as long as an operation on its transport holds it.
class GrpcConnection final : public Roster::Entry,
                             public std::enable_shared_from_this<GrpcConnection> {
 public:
  GrpcConnection(std::shared_ptr<Transport> transport, Bytes host, Surroundings around);
  ~GrpcConnection() override {
    for (auto& [id, stream] : streams_) stream.on_closed();
    ::nghttp2_session_del(session_);
    around_.roster.remove(*this);
    if (goodbye_ != Goodbye::kNone) around_.roster.end_goodbye();
  }

  void take(ByteView bytes) {
    if (::nghttp2_session_mem_recv(session_, data_of(bytes), bytes.size()) < 0) return close();
    give_notice_of_a_drain();
    flush_soon();
    if (bytes.size() == received_.size()) received_.resize(std::min(2 * bytes.size(), kMostAtOnce));
    transport_->allow_tls_bytes(kMostAtOnce);
    transport_->read_some(asio::buffer(received_),
                          [self = shared_from_this()](ErrorCode error, std::size_t size) {
                            error ? self->close() : self->take({self->received_.data(), size});
                          });
  }

 private:
  enum class Goodbye : std::uint8_t { kNone, kNoticeGiven, kLastStreamNamed };

  class Stream final : public Rpc {
   public:
    Stream(GrpcConnection& owner, std::int32_t id) : owner_(owner), id_(id) {}

    void on_header(std::string_view name, std::string_view value) {
      if (name == ":path") head_.path = value;
      if (name == "hasleader") head_.needs_leader = value == "true";
      if (name == "grpc-timeout") head_.timeout = parse_rpc_timeout(value);
      if (name == "content-type") is_grpc_ = value.starts_with("application/grpc");
    }
    void on_head() {
      if (is_grpc_) return void(listener_ = owner_.around_.handler.open_rpc(head_, *this));
      finished_ = true;
      const nghttp2_nv status = field(":status", "415");
      ::nghttp2_submit_response(owner_.session_, id_, &status, 1, nullptr);
    }
    void on_data(ByteView data);
    void on_last_data() {
      if (!partial_.empty()) finish({RpcCode::kInternal, "the last message is incomplete"});
      if (!finished_) listener_->on_last_message();
    }
    void on_closed() {
      owner_.partial_bytes_ -= partial_.size();
      if (listener_) listener_->on_closed();
    }

    void send(ByteView message) override {
      if (finished_) return;
      std::array<std::uint8_t, kPrefixBytes> prefix{};
      boost::endian::store_big_u32(&prefix[1], message.size());
      unsent_.append(view_of(prefix.data(), prefix.size())).append(message);
      resume();
    }
    void finish(RpcStatus status) override {
      if (std::exchange(finished_, true)) return;
      code_ = std::to_string(static_cast<int>(status.code));
      text_ = status.text;
      resume();
    }

   private:
    // Two for the head, and two for the trailers. A call that sends no message has all in its head.
    [[nodiscard]] std::array<nghttp2_nv, 4> fields() const {
      return {field(":status", "200"), field("content-type", "application/grpc"),
              field("grpc-status", code_), field("grpc-message", text_)};
    }
    void resume();
    ssize_t fill(std::uint8_t* frame, std::size_t room, std::uint32_t& flags);

    GrpcConnection& owner_;
    std::int32_t id_;
    RpcHead head_;
    std::shared_ptr<Listener> listener_;
    Bytes partial_;  // The start of a message.
    Bytes unsent_;
    std::size_t sent_ = 0;  // At the front of `unsent_`.
    std::string code_;
    std::string text_;
    bool is_grpc_ = false;
    bool has_responded_ = false;
    bool finished_ = false;
  };

  static nghttp2_session_callbacks* callbacks();
  static GrpcConnection& of(void* self) { return *static_cast<GrpcConnection*>(self); }

  int with_stream(std::int32_t id, const auto& use) {
    if (const auto found = streams_.find(id); found != streams_.end()) use(found->second);
    return 0;
  }
  void add_stream(std::int32_t id) {
    // If there is no room, it is still served, but may be displaced.
    if (streams_.empty()) std::ignore = around_.roster.reserve(*this, party_, Work::kUpkeep);
    streams_.try_emplace(id, *this, id);
  }
  void remove_stream(std::int32_t id) {
    with_stream(id, [](Stream& stream) { stream.on_closed(); });
    streams_.erase(id);
    if (streams_.empty()) around_.roster.mark_served(*this);
  }

  void close() override {
    ErrorCode ignored;
    transport_->socket().close(ignored);
  }
  [[nodiscard]] bool is_unused() const override { return streams_.empty(); }
  void time_out() override {
    if (!leaving_.empty() && transport_->time_since_progress() >= around_.settings.io_timeout) {
      return close();
    }
    give_notice_of_a_drain();
    if (net::now() < goodbye_step_by_) return;
    goodbye_ == Goodbye::kNoticeGiven ? take_no_more_streams() : close();
  }

  // As RFC 9113 advises in section 6.8. Once the ping is answered, no more streams are on their
  // way.
  void give_notice_of_a_drain() {
    if (goodbye_ != Goodbye::kNone || !around_.roster.is_draining()) return;
    around_.roster.begin_goodbye();
    goodbye_ = Goodbye::kNoticeGiven;
    goodbye_step_by_ = net::now() + kGoodbyeStep;
    ::nghttp2_submit_shutdown_notice(session_);
    ::nghttp2_submit_ping(session_, NGHTTP2_FLAG_NONE, nullptr);
    flush_soon();
  }
  // The client may send any later stream elsewhere.
  void take_no_more_streams() {
    if (goodbye_ != Goodbye::kNoticeGiven) return;
    goodbye_ = Goodbye::kLastStreamNamed;
    goodbye_step_by_ = kNever;
    ::nghttp2_submit_goaway(session_, NGHTTP2_FLAG_NONE,
                            ::nghttp2_session_get_last_proc_stream_id(session_), NGHTTP2_NO_ERROR,
                            nullptr, 0);
    flush_soon();
  }
  // Closing a socket with unread input resets the connection, which could destroy the last answers.
  void hang_up() {
    ErrorCode ignored;
    transport_->socket().shutdown(Socket::shutdown_send, ignored);
    goodbye_step_by_ = std::min(goodbye_step_by_, net::now() + kGoodbyeStep);
  }

  // All that this turn of the loop answers leaves in one write.
  void flush_soon() {
    if (std::exchange(is_flushing_, true)) return;
    asio::post(transport_->socket().get_executor(), [self = shared_from_this()] { self->flush(); });
  }
  void flush() {
    leaving_.clear();
    for (const std::uint8_t* data = nullptr; leaving_.size() < kMostAtOnce;) {
      const ssize_t size = ::nghttp2_session_mem_send(session_, &data);
      if (size < 0) return close();
      if (size == 0) break;
      leaving_.append(view_of(data, size));
    }
    is_flushing_ = !leaving_.empty();
    if (!is_flushing_) return ::nghttp2_session_want_read(session_) == 0 ? hang_up() : void();
    transport_->write(asio::buffer(leaving_),
                      [self = shared_from_this()](ErrorCode error, std::size_t) {
                        error ? self->close() : self->flush();
                      });
  }

  Surroundings around_;
  std::shared_ptr<Transport> transport_;
  std::shared_ptr<Party> party_ = std::make_shared<Party>();
  nghttp2_session* session_ = nullptr;
  std::unordered_map<std::int32_t, Stream> streams_;
  std::size_t partial_bytes_ = 0;  // Of all streams.
  Bytes received_ = Bytes(kLeastRead, '\0');
  Bytes leaving_;
  bool is_flushing_ = false;
  Goodbye goodbye_ = Goodbye::kNone;
  Instant goodbye_step_by_ = kNever;  // If the client does not take its step by then.
};

GrpcConnection::GrpcConnection(std::shared_ptr<Transport> transport, Bytes host,
                               Surroundings around)
    : Entry(std::move(host)), around_(around), transport_(std::move(transport)) {
  static nghttp2_session_callbacks* const handlers = callbacks();
  nghttp2_option* option = nullptr;
  check(::nghttp2_option_new(&option) == 0, "there is memory for a connection");
  ::nghttp2_option_set_no_closed_streams(option, 1);
  // Each wait for a lock cancels a stream, so the usual limit of 33 a second is far too low.
  ::nghttp2_option_set_stream_reset_rate_limit(option, 1 << 20, 1 << 20);
  check(::nghttp2_session_server_new2(&session_, handlers, this, option) == 0,
        "there is memory for a connection");
  ::nghttp2_option_del(option);
  const std::array settings{
      nghttp2_settings_entry{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMostStreams},
      nghttp2_settings_entry{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kStreamWindow}};
  ::nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  ::nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kConnectionWindow);
  around_.roster.add(*this);
  set_deadline(Instant::min());  // So each sweep calls time_out().
}

nghttp2_session_callbacks* GrpcConnection::callbacks() {
  nghttp2_session_callbacks* all = nullptr;
  check(::nghttp2_session_callbacks_new(&all) == 0, "there is memory for a connection");
  ::nghttp2_session_callbacks_set_on_begin_headers_callback(all, [](auto, auto frame, void* self) {
    if (frame->headers.cat == NGHTTP2_HCAT_REQUEST) of(self).add_stream(frame->hd.stream_id);
    return 0;
  });
  ::nghttp2_session_callbacks_set_on_header_callback(
      all, [](auto, auto frame, auto name, auto size, auto value, auto length, auto, void* self) {
        return of(self).with_stream(frame->hd.stream_id, [&](Stream& stream) {
          stream.on_header(view_of(name, size), view_of(value, length));
        });
      });
  ::nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
      all, [](auto, auto, std::int32_t id, auto data, auto size, void* self) {
        return of(self).with_stream(id, [&](auto& stream) { stream.on_data(view_of(data, size)); });
      });
  ::nghttp2_session_callbacks_set_on_frame_recv_callback(all, [](auto, auto frame, void* self) {
    if (frame->hd.type == NGHTTP2_PING && (frame->hd.flags & NGHTTP2_FLAG_ACK) != 0)
      of(self).take_no_more_streams();
    const bool is_headers = frame->hd.type == NGHTTP2_HEADERS;
    if (!is_headers && frame->hd.type != NGHTTP2_DATA) return 0;
    return of(self).with_stream(frame->hd.stream_id, [&](Stream& stream) {
      if (is_headers && frame->headers.cat == NGHTTP2_HCAT_REQUEST) stream.on_head();
      if ((frame->hd.flags & NGHTTP2_FLAG_END_STREAM) != 0) stream.on_last_data();
    });
  });
  // The trailers end a call, even if its client has more to send.
  ::nghttp2_session_callbacks_set_on_frame_send_callback(all, [](auto session, auto frame, void*) {
    const nghttp2_frame_hd& sent = frame->hd;
    if (sent.type == NGHTTP2_HEADERS && (sent.flags & NGHTTP2_FLAG_END_STREAM) != 0 &&
        ::nghttp2_session_get_stream_remote_close(session, sent.stream_id) == 0) {
      ::nghttp2_submit_rst_stream(session, NGHTTP2_FLAG_NONE, sent.stream_id, NGHTTP2_NO_ERROR);
    }
    return 0;
  });
  ::nghttp2_session_callbacks_set_on_stream_close_callback(all,
                                                           [](auto, auto id, auto, void* self) {
                                                             of(self).remove_stream(id);
                                                             return 0;
                                                           });
  return all;
}

void GrpcConnection::Stream::on_data(ByteView data) {
  if (finished_) return;
  owner_.partial_bytes_ -= partial_.size();
  const bool continues = !partial_.empty();
  if (continues) data = partial_.append(data);
  while (!finished_ && data.size() >= kPrefixBytes) {
    const std::size_t size = boost::endian::load_big_u32(data_of(data) + 1);
    if (data.front() != 0) finish({RpcCode::kUnimplemented, "messages may not be compressed"});
    if (size > owner_.around_.settings.max_body_bytes) finish(owner_.around_.settings.too_large);
    if (finished_ || data.size() < kPrefixBytes + size) break;
    listener_->on_message(data.substr(kPrefixBytes, size));
    data.remove_prefix(kPrefixBytes + size);
  }
  if (owner_.partial_bytes_ + data.size() > kMostPartialBytes) {
    finish({RpcCode::kResourceExhausted, "too many of this connection's messages are incomplete"});
  }
  if (finished_) data = {};
  if (!continues || data.size() < partial_.size()) Bytes(data).swap(partial_);
  owner_.partial_bytes_ += partial_.size();
}

void GrpcConnection::Stream::resume() {
  owner_.flush_soon();
  if (std::exchange(has_responded_, true)) {
    return void(::nghttp2_session_resume_data(owner_.session_, id_));
  }
  const nghttp2_data_provider body{
      {.ptr = this}, [](auto, auto, auto frame, auto room, auto flags, auto source, void*) {
        return static_cast<Stream*>(source->ptr)->fill(frame, room, *flags);
      }};
  ::nghttp2_submit_response(owner_.session_, id_, fields().data(), finished_ ? 4 : 2,
                            finished_ ? nullptr : &body);
}

ssize_t GrpcConnection::Stream::fill(std::uint8_t* frame, std::size_t room, std::uint32_t& flags) {
  const std::size_t size = unsent_.copy(reinterpret_cast<char*>(frame), room, sent_);
  sent_ += size;
  if (sent_ < unsent_.size()) return static_cast<ssize_t>(size);
  Bytes().swap(unsent_);
  sent_ = 0;
  listener_->on_sent();
  if (!finished_) return size > 0 ? static_cast<ssize_t>(size) : ssize_t{NGHTTP2_ERR_DEFERRED};
  flags |= NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
  ::nghttp2_submit_trailer(owner_.session_, id_, fields().data() + 2, text_.empty() ? 1 : 2);
  return static_cast<ssize_t>(size);
}

}  // namespace

void serve_grpc(std::shared_ptr<Transport> transport, Bytes host, ByteView received,
                Surroundings around) {
  std::make_shared<GrpcConnection>(std::move(transport), std::move(host), around)->take(received);
}

}  // namespace tidelock::http
