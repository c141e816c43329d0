#pragma once

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/version.hpp>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "http/message.h"

namespace tidelock::http {

// Turns the bytes of one request into a Request, within limits on its size. Only the head supplies
// headers: trailers are checked for their syntax, and dropped.
class RequestReader final : private boost::beast::http::basic_parser</*isRequest=*/true> {
 public:
  struct Fault {
    Status status;
    std::string why;
  };

  RequestReader(std::size_t max_header_bytes, std::size_t max_body_bytes);

  // Consumes as much of `input` as belongs to this request. It pauses while is_body_too_large().
  [[nodiscard]] std::optional<Fault> read(boost::beast::flat_buffer& input);

  [[nodiscard]] bool has_begun() const { return got_some(); }  // Empty lines do not count.
  using basic_parser::is_done;

  [[nodiscard]] bool is_body_too_large() const;
  [[nodiscard]] std::size_t max_body_bytes() const { return max_body_bytes_; }
  [[nodiscard]] std::size_t max_bytes() const { return max_header_bytes_ + max_body_bytes_; }
  void set_max_body_bytes(std::size_t bytes) { max_body_bytes_ = bytes; }

  // True at most once: when the client waits for "100 Continue" before it sends the body.
  [[nodiscard]] bool take_expectation() { return std::exchange(expects_continue_, false); }

  // These describe as much of the request as has been read.
  [[nodiscard]] Request& request() { return request_; }
  [[nodiscard]] const Request& request() const { return request_; }
  [[nodiscard]] std::optional<std::string> header(std::string_view name) const;
  [[nodiscard]] bool is_http_1_0() const { return is_http_1_0_; }
  [[nodiscard]] bool wants_keep_alive() const { return wants_keep_alive_; }

  void free_headers() { decltype(headers_)().swap(headers_); }

 private:
  using Text = boost::beast::string_view;
  using Code = boost::beast::error_code;

  [[nodiscard]] std::optional<Fault> read_some(boost::beast::flat_buffer& input, Code& error);
  [[nodiscard]] std::optional<Fault> interpret_head();

  void on_request_impl(boost::beast::http::verb, Text method, Text target, int version,
                       Code&) override;
  void on_field_impl(boost::beast::http::field, Text name, Text value, Code&) override;
  std::size_t on_body_impl(Text bytes, Code&) override;
  void on_chunk_header_impl(std::uint64_t size, Text, Code&) override;
  std::size_t on_chunk_body_impl(std::uint64_t, Text bytes, Code& error) override {
    return on_body_impl(bytes, error);
  }
  void on_response_impl(int, Text, int, Code&) override {}
  void on_header_impl(Code&) override {}
  void on_body_init_impl(const boost::optional<std::uint64_t>&, Code&) override {}
  void on_finish_impl(Code&) override {}
#if BOOST_VERSION >= 109000  // Earlier ones give trailers to on_field_impl().
  void on_trailer_field_impl(boost::beast::http::field, Text, Text, Code&) override {}
#endif

  std::size_t max_header_bytes_;
  std::size_t max_body_bytes_;
  std::size_t consumed_ = 0;
  std::uint64_t announced_ = 0;  // The body's size, by Content-Length or by the chunks so far.
  std::string target_;
  std::vector<std::pair<std::string, std::string>> headers_;
  Request request_;
  bool is_http_1_0_ = false;
  bool wants_keep_alive_ = false;
  bool expects_continue_ = false;
};

}  // namespace tidelock::http
