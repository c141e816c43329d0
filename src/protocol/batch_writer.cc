#include "protocol/batch_writer.h"

#include <algorithm>
#include <utility>

#include "wire/codec.h"
#include "wire/nib.h"

namespace tidelock::nopaxos {
namespace {

// Returns the bits of the head that tell how it has written `body`.
unsigned put_body(wire::Nib& out, ByteView body, compact::Last& last) {
  const auto put_whole = [&] {
    wire::put(out, body);
    return compact::kWhole;
  };
  wire::Cursor in(body);
  if (in.varint() != compact::kWriteTag) return put_whole();
  const std::uint64_t client = in.varint();
  const std::uint64_t number = in.varint();
  const std::uint64_t acknowledged = in.varint();
  const std::uint64_t operation = in.varint();
  const bool renews = operation == compact::kRenewTag;
  if (!renews && operation != compact::kReleaseTag) return put_whole();
  const std::uint64_t token = in.varint();
  const std::uint64_t secret = in.fixed();
  const bool has_ttl = renews && in.varint() != 0;
  if (has_ttl || !in.ok() || !in.rest().empty()) return put_whole();

  const bool overlaps = acknowledged != number - 1;
  out.varint(compact::step_between(std::exchange(last.client, client), client));
  out.varint(number);
  if (overlaps) out.varint(acknowledged);
  out.varint(compact::step_between(std::exchange(last.token, token), token));
  out.fixed(secret);
  return (renews ? compact::kRenewal : compact::kRelease) | (overlaps ? compact::kOverlaps : 0);
}

}  // namespace

void BatchWriter::begin(BatchEncoding encoding, const BatchHeader& header, WallTime date,
                        std::size_t room) {
  encoding_ = encoding;
  date_ = date;
  wire::Nib out{bytes_.data()};
  if (encoding == BatchEncoding::kCompact) out.bytes(compact::kMark);
  wire::put(out, header);
  if (encoding == BatchEncoding::kCompact) wire::put(out, date);
  plain_bytes_ = size_ = header_size_ = out.next - bytes_.data();
  limit_ = std::min(size_ + std::min(room, kMaxPackedRequests), kFullBatch);
  compacted_ = callers_ = 0;
  last_ = {};
  numbers_ = {};
}

bool BatchWriter::add(ByteView encoded) {
  if (encoding_ == BatchEncoding::kCompact) {
    if (!add_compact(encoded)) return false;
  } else {
    if (!fits(size_ + encoded.size())) return false;
    size_ += encoded.copy(&bytes_[size_], encoded.size());
  }
  plain_bytes_ += encoded.size();
  return true;
}

[[gnu::flatten]] bool BatchWriter::add_compact(ByteView encoded) {
  if (compacted_ == compact::kMaxRequests) return false;
  Request request;
  wire::Cursor in(encoded);
  wire::get(in, request);
  const auto& [caller, call, body] = request;

  std::uint8_t& number = numbers_[caller.connection.low % numbers_.size()];
  const bool is_known = number != 0 && known_[number].caller == caller;
  compact::Last last = last_;
  wire::Nib out{&bytes_[size_ + 1]};
  if (is_known) {
    out.varint(compact::step_between(compact::turned(known_[number].call), compact::turned(call)));
  } else {
    wire::put(out, caller.connection);
    out.varint(compact::step_between(last.credential, caller.credential.value));
    last.credential = caller.credential.value;
    wire::put(out, call);
  }
  const unsigned form = put_body(out, body, last);
  const std::size_t end = out.next - bytes_.data();
  if (!fits(end)) return false;

  bytes_[std::exchange(size_, end)] = static_cast<char>(form | (is_known ? number : 0U));
  last_ = last;
  askers_[compacted_++] = {caller.connection, call};
  if (is_known) {
    known_[number].call = call;
  } else if (++callers_ < known_.size()) {
    number = static_cast<std::uint8_t>(callers_);
    known_[number] = {caller, call};
  }
  return true;
}

ByteView BatchWriter::finish() {
  if (encoding_ == BatchEncoding::kCompact) return {bytes_.data(), size_};
  if (date_ != WallTime{}) size_ = wire::put_in_place(&bytes_[size_], date_) - bytes_.data();
  plain_bytes_ = size_;
  return {bytes_.data(), size_};
}

}  // namespace tidelock::nopaxos
