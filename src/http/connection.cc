#include "http/connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/core.h>
#include <poll.h>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/chunk_encode.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/url/parse.hpp>

#include "net/clock.h"

namespace tidelock::http {
namespace {

namespace beast = boost::beast;
using Field = beast::http::field;

constexpr std::size_t kReadBytes = 2 << 10;
constexpr std::size_t kMaxDrainedBytes = 1 << 20;
constexpr Duration kDrainTime = 1s;

std::string bearer_in(const std::string& authorization) {
  constexpr absl::string_view kScheme = "bearer ";
  if (!absl::StartsWithIgnoreCase(authorization, kScheme)) return {};
  return std::string(absl::StripAsciiWhitespace(authorization.substr(kScheme.size())));
}

// It lives for as long as an operation on its transport, or the handler, holds it.
class Connection final : public Exchange,
                         public Roster::Seat,
                         public std::enable_shared_from_this<Connection> {
 public:
  Connection(Socket socket, Bytes host, Surroundings around)
      : Seat(std::move(host)), around_(around), transport_(std::move(socket)) {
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

  const Request& request() const override { return request_; }

  std::optional<std::string> header(std::string_view name) const override {
    std::optional<std::string> joined;
    for (auto [field, end] = parser_->get().equal_range(name); field != end; ++field) {
      (joined ? joined->append(", ") : joined.emplace()).append(field->value());
    }
    return joined;
  }

  bool reserve(std::shared_ptr<Party> party) override {
    return around_.roster.reserve(*this, std::move(party));
  }

  bool hung_up() override {
    if (around_.roster.is_draining()) return true;
    pollfd asked{transport_.socket().native_handle(), POLLRDHUP, 0};
    return !transport_.socket().is_open() || ::poll(&asked, 1, 0) > 0;
  }

  void respond(Response response) override {
    around_.roster.mark_served(*this);
    send_whole(response, parser_->keep_alive() && !around_.roster.is_draining());
  }

  void begin_stream(Response start, Sent sent) override {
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
  void allow(Duration time) { set_deadline(net::now() + time); }

  void close() override {
    ErrorCode ignored;
    transport_.socket().close(ignored);
  }

  void time_out() override {
    if (!mid_request_) return close();
    too_slow_ = true;
    ErrorCode ignored;
    transport_.socket().cancel(ignored);
  }

  [[nodiscard]] std::size_t max_request_bytes() const {
    return around_.settings.max_header_bytes + max_body_bytes();
  }
  [[nodiscard]] std::size_t max_body_bytes() const {
    return large_body_ ? around_.settings.max_large_body_bytes : around_.settings.max_body_bytes;
  }

  // Beast applies its limit as soon as it has the headers, so this looks at the bytes before it
  // does.
  void allow_large_body_if_due() {
    const std::string_view path = around_.settings.large_post;
    const std::string_view line(static_cast<const char*>(unparsed_.data().data()),
                                unparsed_.size());
    constexpr std::string_view kPost = "POST ";
    if (large_body_ || path.empty() || !line.starts_with(kPost) ||
        !line.substr(kPost.size()).starts_with(path))
      return;
    large_body_ = around_.roster.admit_large_body();
    lacks_room_ = large_body_ == nullptr;
    parser_->body_limit(max_body_bytes());
    transport_.allow_tls_bytes(max_request_bytes() * 4 / 3);
  }

  void begin_request() {
    parser_.emplace();
    parser_->header_limit(around_.settings.max_header_bytes);
    parser_->body_limit(around_.settings.max_body_bytes);
    large_body_.reset();
    lacks_room_ = false;
    parsed_ = 0;
    transport_.allow_tls_bytes(max_request_bytes() * 4 / 3);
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

  void parse() {
    if (unparsed_.size() > 0) {
      mid_request_ = true;
      if (std::exchange(idle_, false)) allow(around_.settings.io_timeout);
    }
    if (parsed_ == 0) allow_large_body_if_due();
    ErrorCode error;
    while (!error && !parser_->is_done() && unparsed_.size() > 0) {
      // Beast's limits miss headers that come a line at a time, and the framing of chunks.
      const bool in_body = parser_->is_header_done();
      const std::size_t used = parser_->put(unparsed_.data(), error);
      unparsed_.consume(used);
      parsed_ += used;
      const std::size_t size = parsed_ + (error ? unparsed_.size() : 0);
      if (in_body && size > max_request_bytes()) error = beast::http::error::body_limit;
      if (!in_body && size > around_.settings.max_header_bytes) {
        error = beast::http::error::header_limit;
      }
    }
    if (error && error != beast::http::error::need_more) return refuse_for(error);
    if (parser_->is_done()) return dispatch();
    if (!parser_->is_header_done() || parser_->get().erase(Field::expect) == 0) return read();
    constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
    transport_.write(asio::buffer(kContinue),
                     [self = shared_from_this()](ErrorCode failed, std::size_t) {
                       if (!failed) self->read();
                     });
  }

  void dispatch() {
    auto& message = parser_->get();
    // Beast ignores a coding that it does not know, and would read the body as the next request.
    if (!absl::EqualsIgnoreCase(header("Transfer-Encoding").value_or("chunked"), "chunked")) {
      return refuse(Status::kBadRequest, "Transfer-Encoding may only be chunked");
    }
    const auto url = message.target().starts_with('/')
                         ? boost::urls::parse_origin_form(message.target())
                         : boost::urls::parse_absolute_uri(message.target());
    if (!url) {
      return refuse(Status::kBadRequest, "the URL is malformed; percent-encode its parameters");
    }
    request_ = {.method = message.method_string(),
                .path = url->path(),
                .bearer = bearer_in(header("Authorization").value_or("")),
                .body = std::move(message.body()),
                .peer = peer_};
    for (const auto& parameter : url->encoded_params()) {
      if (!parameter.key.empty()) {
        request_.query.emplace(parameter.key.decode(), parameter.value.decode());
      }
    }
    mid_request_ = false;
    set_deadline(kNever);
    const std::shared_ptr<void> large_body = std::move(large_body_);
    around_.handler.handle(shared_from_this());
    message.clear();  // The next request gets the headers' memory while it is still in the cache.
    if (large_body) std::string().swap(request_.body);  // Its answer may take hours.
  }

  void refuse_as_slow() {
    refuse(Status::kRequestTimeout,
           fmt::format("the request did not arrive within {} s", around_.settings.io_timeout / 1s));
  }

  void refuse_for(ErrorCode error) {
    if (error == beast::http::error::header_limit) {
      refuse(Status::kHeadersTooLarge, fmt::format("the URL and headers may have at most {} bytes",
                                                   around_.settings.max_header_bytes));
    } else if (error == beast::http::error::body_limit && lacks_room_) {
      refuse(Status::kUnavailable, "too many large bodies are arriving; try again in a moment");
    } else if (error == beast::http::error::body_limit) {
      refuse(Status::kContentTooLarge,
             fmt::format("the body may have at most {} bytes", max_body_bytes()));
    } else {
      refuse(Status::kBadRequest, "this is not an HTTP/1.1 request: " + error.message());
    }
  }

  void refuse(Status status, std::string_view why) {
    mid_request_ = false;
    send_whole(around_.handler.refusal(status, why), /*keep_alive=*/false);
  }

  [[nodiscard]] bool is_chunked() const { return parser_->get().version() > 10; }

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
    const bool is_old = parser_->get().version() <= 10;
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
    if (parser_->get().method() != beast::http::verb::head) text += response.body;
    send(std::move(text), [this, keep_alive] {
      if (!keep_alive) return finish();
      idle_ = true;
      allow(around_.settings.idle_timeout);
      begin_request();
    });
  }

  void send(std::string text, Sent sent) {
    unsent_ = std::move(text);
    allow(around_.settings.io_timeout);
    transport_.write(asio::buffer(unsent_), [self = shared_from_this(), sent = std::move(sent)](
                                                ErrorCode error, std::size_t) {
      self->set_deadline(kNever);
      error ? self->close() : sent();
    });
  }

  // Closing a socket with unread input resets the connection, which could destroy the response.
  void finish() {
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
  std::optional<beast::http::request_parser<beast::http::string_body>> parser_;
  std::size_t parsed_ = 0;  // Bytes of this request.
  bool idle_ = false;       // Between two requests.
  bool mid_request_ = false;
  bool too_slow_ = false;
  std::shared_ptr<void> large_body_;
  bool lacks_room_ = false;  // For a large body.
  std::string peer_;
  Request request_;
  std::string unsent_;
};

}  // namespace

void serve_connection(Socket socket, Bytes host, asio::ssl::context* tls, Surroundings around) {
  std::make_shared<Connection>(std::move(socket), std::move(host), around)->start(tls);
}

}  // namespace tidelock::http
