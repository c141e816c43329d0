#include "http/connection.h"

#include <fmt/core.h>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/chunk_encode.hpp>
#include <boost/beast/http/status.hpp>

#include "http/grpc_connection.h"
#include "http/request_reader.h"
#include "net/clock.h"

namespace tidelock::http {
namespace {

namespace beast = boost::beast;

constexpr std::size_t kReadBytes = 2 << 10;
constexpr std::size_t kMaxDrainedBytes = 1 << 20;
constexpr Duration kDrainTime = 1s;
constexpr Duration kUnusedAfter = 1s;

// It lives for as long as an operation on its transport, or the handler, holds it.
class Connection final : public Exchange,
                         public Roster::Entry,
                         public std::enable_shared_from_this<Connection> {
 public:
  Connection(Socket socket, Bytes host, Surroundings around)
      : Entry(std::move(host)), around_(around), transport_(std::move(socket)) {
    around_.roster.add(*this);
    ErrorCode error;
    const asio::ip::address address = transport_.socket().remote_endpoint(error).address();
    const auto keep = [this](const auto& bytes) { peer_.assign(bytes.begin(), bytes.end()); };
    if (!error)
      address.is_v4() ? keep(address.to_v4().to_bytes()) : keep(address.to_v6().to_bytes());
  }
  ~Connection() override { around_.roster.remove(*this); }

  void start(asio::ssl::context* tls) {
    allow(around_.settings.io_timeout);
    if (tls == nullptr) return begin_request();
    transport_.shake_hands(*tls, around_.handshakes, host(),
                           [self = shared_from_this()](ErrorCode error, std::size_t) {
                             if (!error) self->begin_request();
                           });
  }

  const Request& request() const override { return reader_->request(); }

  std::optional<std::string> header(std::string_view name) const override {
    return reader_->header(name);
  }

  void contain(absl::FunctionRef<void()> work) override try {
    work();
  } catch (const std::exception& error) {
    fail(error.what());
  } catch (...) {
    fail("an unknown exception");
  }

  bool reserve(std::shared_ptr<Party> party, Work work) override {
    return around_.roster.reserve(*this, std::move(party), work);
  }

  bool read_large_body(std::shared_ptr<Party> party) override {
    if (!around_.roster.large_bodies().make_room_for(*party)) return false;
    large_body_.emplace(around_.roster.large_bodies(), std::move(party), [this] {
      large_body_.reset();
      around_.roster.displace(*this);
    });
    reader_->set_max_body_bytes(around_.settings.max_large_body_bytes);
    transport_.allow_tls_bytes(reader_->max_bytes() * 4 / 3);
    allow(around_.settings.io_timeout);
    parse();
    return true;
  }

  bool is_draining() const override { return around_.roster.is_draining(); }

  bool was_displaced() const override { return !is_linked(); }

  bool hung_up() override { return transport_.hung_up(); }

  void respond(Response response) override {
    if (stage_ != Stage::kHandling) return;  // The request has failed meanwhile.
    send_whole(response, reader_->is_done() && reader_->wants_keep_alive() && !is_draining());
  }

  void begin_stream(Response start, Sent sent) override {
    if (stage_ != Stage::kHandling) return;
    may_stall_ = around_.settings.streams_may_stall;
    if (may_stall_) transport_.allow_stalls();
    const char* framing = is_chunked() ? "Transfer-Encoding: chunked\r\n\r\n" : "\r\n";
    send(head_of(start, /*keep_alive=*/false) + framing + framed(start.body), std::move(sent));
  }

  void stream(std::string_view piece, Sent sent) override { send(framed(piece), std::move(sent)); }

  void end_stream(std::string_view last) override {
    std::string text = framed(last);
    if (is_chunked()) text += beast::buffers_to_string(beast::http::make_chunk_last());
    send(std::move(text), [this] { finish(); });
  }

 private:
  enum class Stage : std::uint8_t { kNew, kIdle, kReading, kHandling, kAnswering, kClosing };

  void allow(Duration time) { set_deadline(net::now() + time); }

  void close() override {
    ErrorCode ignored;
    transport_.socket().close(ignored);
  }

  bool is_unused() const override {
    return stage_ == Stage::kIdle && net::now() >= idle_since_ + kUnusedAfter;
  }

  void time_out() override {
    const Instant now = net::now();
    if (stage_ < Stage::kHandling &&
        now < accepted_at_ + transport_.time_queued(now) + around_.settings.io_timeout)
      return;
    if (stage_ == Stage::kAnswering && may_stall_ && !is_draining()) return;
    // A write can take long though its reader never pauses, since Linux wakes a writer only once a
    // third of the socket's buffer is free.
    if (stage_ == Stage::kAnswering &&
        transport_.time_since_progress() < around_.settings.io_timeout)
      return;
    if (stage_ != Stage::kReading) return close();
    too_slow_ = true;
    ErrorCode ignored;
    transport_.socket().cancel(ignored);
  }

  void fail(std::string_view why) {
    if (stage_ >= Stage::kAnswering) return close();
    refuse(Status::kInternalError, fmt::format("the server failed on this request: {}", why));
  }

  void begin_request() {
    reader_.emplace(around_.settings.max_header_bytes, around_.settings.max_body_bytes);
    reader_->request().peer = peer_;
    transport_.allow_tls_bytes(reader_->max_bytes() * 4 / 3);
    parse();
  }

  void read() {
    transport_.read_some(unparsed_.prepare(kReadBytes),
                         [self = shared_from_this()](ErrorCode error, std::size_t bytes) {
                           self->unparsed_.commit(bytes);
                           if (self->too_slow_) return self->refuse_as_slow();
                           if (!error) self->parse();
                         });
  }

  // The preface of HTTP/2 begins with a method that HTTP/1.1 does not have.
  void parse() {
    if (around_.roster.is_closed()) return finish();
    constexpr ByteView kPreface = "PRI ";
    const ByteView text(static_cast<const char*>(unparsed_.data().data()), unparsed_.size());
    if (stage_ != Stage::kNew || !around_.settings.speaks_grpc ||
        !kPreface.starts_with(text.substr(0, kPreface.size()))) {
      return parse_request();
    }
    if (text.size() < kPreface.size()) return read();
    around_.roster.remove(*this);
    serve_grpc({shared_from_this(), &transport_}, host(), text, around_);
  }

  void parse_request() {
    contain([this] {
      if (const std::optional fault = reader_->read(unparsed_)) {
        return refuse(fault->status, fault->why);
      }
      if (reader_->has_begun() && std::exchange(stage_, Stage::kReading) == Stage::kIdle) {
        allow(around_.settings.io_timeout);
      }
      if (reader_->is_body_too_large()) return seek_room();
      if (reader_->is_done()) return dispatch();
      reader_->take_expectation() ? invite_body() : read();
    });
  }

  void seek_room() {
    stage_ = Stage::kHandling;
    set_deadline(kNever);
    if (!large_body_ && around_.handler.consider_large_body(shared_from_this())) return;
    refuse(Status::kContentTooLarge,
           fmt::format("the body may have at most {} bytes", reader_->max_body_bytes()));
  }

  void invite_body() {
    constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
    transport_.write(asio::buffer(kContinue),
                     [self = shared_from_this()](ErrorCode failed, std::size_t) {
                       if (!failed) self->read();
                     });
  }

  void dispatch() {
    stage_ = Stage::kHandling;
    set_deadline(kNever);
    const bool large_body = large_body_.has_value();
    large_body_.reset();
    around_.handler.handle(shared_from_this());
    reader_->free_headers();  // The answer may take hours.
    if (large_body) std::string().swap(reader_->request().body);
  }

  void refuse_as_slow() {
    refuse(Status::kRequestTimeout,
           fmt::format("the request did not arrive within {} s", around_.settings.io_timeout / 1s));
  }

  void refuse(Status status, std::string_view why) {
    send_whole(around_.handler.refusal(status, why), /*keep_alive=*/false);
  }

  [[nodiscard]] bool is_chunked() const { return !reader_->is_http_1_0(); }

  [[nodiscard]] std::string framed(std::string_view piece) const {
    if (!is_chunked() || piece.empty()) return std::string(piece);
    return beast::buffers_to_string(beast::http::make_chunk(asio::buffer(piece)));
  }

  // All but the body's framing. Every value in it is a literal, so none needs a check.
  [[nodiscard]] std::string head_of(const Response& response, bool keep_alive) const {
    constexpr std::size_t kUsualBytes = 192;
    std::string head;
    head.reserve(kUsualBytes + response.body.size());
    const auto add = [&](std::string_view name, std::string_view value) {
      head.append(name).append(": ").append(value).append("\r\n");
    };
    const bool is_old = reader_->is_http_1_0();
    head.append(is_old ? "HTTP/1.0 " : "HTTP/1.1 ")
        .append(std::to_string(static_cast<unsigned>(response.status)))
        .append(" ")
        .append(obsolete_reason(static_cast<beast::http::status>(response.status)))
        .append("\r\n");
    if (keep_alive == is_old) add("Connection", keep_alive ? "keep-alive" : "close");
    add("Content-Type", response.type);
    head += "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n";
    if (response.status == Status::kUnauthorized) add("WWW-Authenticate", "Bearer");
    for (const Headers* headers : {&around_.settings.headers, &response.headers}) {
      for (const auto& [name, value] : *headers) add(name, value);
    }
    return head;
  }

  void send_whole(const Response& response, bool keep_alive) {
    std::string text = head_of(response, keep_alive);
    text.append("Content-Length: ").append(std::to_string(response.body.size())).append("\r\n\r\n");
    if (request().method != "HEAD") text += response.body;
    around_.roster.mark_answering(*this);
    send(std::move(text), [this, keep_alive] {
      around_.roster.mark_served(*this);
      if (!keep_alive) return finish();
      stage_ = Stage::kIdle;
      idle_since_ = net::now();
      allow(around_.settings.idle_timeout);
      begin_request();
    });
  }

  void send(std::string text, Sent sent) {
    stage_ = Stage::kAnswering;
    unsent_ = std::move(text);
    allow(around_.settings.io_timeout);
    transport_.write(asio::buffer(unsent_), [self = shared_from_this(), sent = std::move(sent)](
                                                ErrorCode error, std::size_t) {
      self->set_deadline(kNever);
      error ? self->close() : self->contain(sent);
    });
  }

  // Closing a socket with unread input resets the connection, which could destroy the response.
  void finish() {
    stage_ = Stage::kClosing;
    ErrorCode ignored;
    transport_.socket().shutdown(Socket::shutdown_send, ignored);
    allow(kDrainTime);
    drain(0);
  }

  void drain(std::size_t drained) {
    transport_.socket().async_read_some(
        unparsed_.prepare(8 * kReadBytes),
        [self = shared_from_this(), drained](ErrorCode error, std::size_t bytes) {
          if (!error && drained < kMaxDrainedBytes) self->drain(drained + bytes);
        });
  }

  Surroundings around_;
  Transport transport_;
  beast::flat_buffer unparsed_;
  std::optional<RequestReader> reader_;
  Stage stage_ = Stage::kNew;
  Instant accepted_at_ = net::now();
  Instant idle_since_;
  bool too_slow_ = false;
  bool may_stall_ = false;
  std::optional<Budget::Place> large_body_;
  std::string peer_;
  std::string unsent_;
};

}  // namespace

void serve_connection(Socket socket, Bytes host, asio::ssl::context* tls, Surroundings around) {
  std::make_shared<Connection>(std::move(socket), std::move(host), around)->start(tls);
}

}  // namespace tidelock::http
