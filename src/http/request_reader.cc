#include "http/request_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/core.h>
#include <boost/url/parse.hpp>

#include <algorithm>
#include <limits>

namespace tidelock::http {
namespace {

std::string bearer_in(const std::string& authorization) {
  constexpr absl::string_view kScheme = "bearer ";
  if (!absl::StartsWithIgnoreCase(authorization, kScheme)) return {};
  return std::string(absl::StripAsciiWhitespace(authorization.substr(kScheme.size())));
}

// Some clients send a line ending after a body, and RFC 9112 asks servers to ignore it.
std::size_t leading_line_ends(const boost::beast::flat_buffer& input) {
  const std::string_view text(static_cast<const char*>(input.data().data()), input.size());
  return std::min(text.find_first_not_of("\r\n"), text.size());
}

}  // namespace

RequestReader::RequestReader(std::size_t max_header_bytes, std::size_t max_body_bytes)
    : max_header_bytes_(max_header_bytes), max_body_bytes_(max_body_bytes) {
  header_limit(max_header_bytes);
  body_limit(boost::none);  // Beast cannot go on once a body has passed its limit.
}

std::optional<RequestReader::Fault> RequestReader::read(boost::beast::flat_buffer& input) {
  for (Code error; !error && input.size() > 0 && !is_done() && !is_body_too_large();) {
    if (std::optional fault = read_some(input, error)) return fault;
  }
  return std::nullopt;
}

// Beast's own limit misses headers that come a line at a time, chunk extensions and trailers.
std::optional<RequestReader::Fault> RequestReader::read_some(boost::beast::flat_buffer& input,
                                                             Code& error) {
  using Reason = boost::beast::http::error;
  const bool in_head = !is_header_done();
  const std::size_t skipped = has_begun() ? 0 : leading_line_ends(input);
  const std::size_t used = skipped > 0 ? skipped : put(input.data(), error);
  input.consume(used);
  consumed_ += used;
  const std::size_t pending = error == Reason::need_more ? input.size() : 0;
  if (in_head && (error == Reason::header_limit || consumed_ + pending > max_header_bytes_)) {
    return Fault{Status::kHeadersTooLarge,
                 fmt::format("the URL and headers may have at most {} bytes", max_header_bytes_)};
  }
  // A recent Beast stops at these by itself, and at a chunk's line after 4 to 8 KiB.
  const bool is_long_line = error == Reason::bad_chunk_extension && input.size() >= 4 << 10;
  if (pending > max_header_bytes_ || error == Reason::header_limit || is_long_line) {
    return Fault{Status::kContentTooLarge,
                 fmt::format("a chunk's extensions, or the trailers, may have at most {} bytes",
                             max_header_bytes_)};
  }
  if (error && error != Reason::need_more) {
    return Fault{Status::kBadRequest, "this is not an HTTP/1.1 request: " + error.message()};
  }
  return in_head && is_header_done() ? interpret_head() : std::nullopt;
}

std::optional<RequestReader::Fault> RequestReader::interpret_head() {
  // Beast ignores a coding that it does not know, and would read the body as the next request.
  if (!absl::EqualsIgnoreCase(header("Transfer-Encoding").value_or("chunked"), "chunked")) {
    return Fault{Status::kBadRequest, "Transfer-Encoding may only be chunked"};
  }
  const auto url = target_.starts_with('/') ? boost::urls::parse_origin_form(target_)
                                            : boost::urls::parse_absolute_uri(target_);
  if (!url) {
    return Fault{Status::kBadRequest, "the URL is malformed; percent-encode its parameters"};
  }
  request_.path = url->path();
  for (const auto& parameter : url->encoded_params()) {
    if (parameter.key.empty()) continue;
    const auto added = request_.query.emplace(parameter.key.decode(), parameter.value.decode());
    if (std::ranges::count(parameter.value, '+') > 0) request_.with_bare_plus.insert(added->first);
  }
  request_.bearer = bearer_in(header("Authorization").value_or(""));
  announced_ = content_length().value_or(0);
  wants_keep_alive_ = keep_alive();  // Beast would let a trailer change this.
  expects_continue_ = !is_http_1_0_ && header("Expect").has_value();
  return std::nullopt;
}

bool RequestReader::is_body_too_large() const {
  return announced_ > max_body_bytes_ || consumed_ > max_bytes();
}

std::optional<std::string> RequestReader::header(std::string_view name) const {
  std::optional<std::string> joined;
  for (const auto& [key, value] : headers_) {
    if (!boost::beast::iequals(key, name)) continue;
    (joined ? joined->append(", ") : joined.emplace()).append(value);
  }
  return joined;
}

void RequestReader::on_request_impl(boost::beast::http::verb, Text method, Text target, int version,
                                    Code&) {
  request_.method = method;
  target_ = target;
  is_http_1_0_ = version == 10;
}

void RequestReader::on_field_impl(boost::beast::http::field, Text name, Text value, Code&) {
  if (!is_header_done()) headers_.emplace_back(name, value);
}

std::size_t RequestReader::on_body_impl(Text bytes, Code&) {
  request_.body.append(bytes.data(), bytes.size());
  return bytes.size();
}

void RequestReader::on_chunk_header_impl(std::uint64_t size, Text, Code&) {
  announced_ += std::min(size, std::numeric_limits<std::uint64_t>::max() - announced_);
}

}  // namespace tidelock::http
