#include "monitor/visitor.h"

#include <absl/strings/match.h>
#include <openssl/err.h>
#include <poll.h>

#include <array>
#include <utility>

namespace tidelock::monitor {

Visitor::Visitor(net::Descriptor socket, ByteView host, SSL_CTX* tls, Instant now)
    : socket_(std::move(socket)),
      host_(host),
      arrived_at_(now),
      io_(::BIO_new_socket(socket_.get(), BIO_NOCLOSE)) {
  if (tls != nullptr) io_ = ::BIO_push(::BIO_new_ssl(tls, /*client=*/0), io_);
}

Visitor::~Visitor() { ::BIO_free_all(io_); }

short Visitor::awaited_events() const { return awaits_input_ ? POLLIN : POLLOUT; }

bool Visitor::read() {
  std::array<char, 4096> piece{};
  while (stage_ == Stage::kAsking) {
    ::ERR_clear_error();  // Or another visitor's error would be taken for ours.
    const int count = ::BIO_read(io_, piece.data(), piece.size());
    if (BIO* raw = ::BIO_next(io_); raw != nullptr && ::BIO_number_read(raw) > kMaxTlsBytes) {
      stage_ = Stage::kGone;
      break;
    }
    if (count <= 0) {
      pause_or_end();
      break;
    }
    for (int i = 0; i < count && stage_ == Stage::kAsking; ++i) {
      if (++received_ > kMaxRequestBytes) {
        stage_ = Stage::kGone;
      } else if (take(piece[i])) {
        awaits_input_ = false;
        stage_ = Stage::kAsked;
        return true;
      }
    }
  }
  return false;
}

bool Visitor::take(char byte) {
  line_ += byte;
  if (byte != '\n') return false;
  const std::string line = std::exchange(line_, {});
  const bool last = line == "\r\n";
  if (last || request_.empty() || absl::StartsWithIgnoreCase(line, "Authorization:")) {
    request_ += line;
  }
  return last;
}

void Visitor::respond(std::string response) {
  response_ = std::move(response);
  stage_ = Stage::kListening;
}

void Visitor::write() {
  if (stage_ != Stage::kListening) return;
  while (sent_ < response_.size()) {
    ::ERR_clear_error();
    const int count =
        ::BIO_write(io_, &response_[sent_], static_cast<int>(response_.size() - sent_));
    if (count <= 0) return pause_or_end();
    sent_ += count;
  }
  stage_ = Stage::kGone;
}

void Visitor::pause_or_end() {
  awaits_input_ = BIO_should_read(io_) != 0;
  if (BIO_should_retry(io_) == 0) stage_ = Stage::kGone;
}

}  // namespace tidelock::monitor
