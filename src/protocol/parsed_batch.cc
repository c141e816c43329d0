#include "protocol/parsed_batch.h"

#include <array>

#include "protocol/compact_batch.h"
#include "wire/codec.h"
#include "wire/nib.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kLongestShortBody = 4 * 10 + 8 + 3;  // Four varints, a secret and the tags.
constexpr std::size_t kUsualFraming = 22;                  // Of a plain Request.

// Writes the body of a renewal or a release from `room` on.
ByteView expand_body(wire::Cursor& in, unsigned head, compact::Last& last, char* room) {
  const bool renews = (head & compact::kFormBits) == compact::kRenewal;
  if (!renews && (head & compact::kFormBits) != compact::kRelease) in.fail();
  last.client = compact::after_step(last.client, in.varint());
  const std::uint64_t number = in.varint();
  const std::uint64_t acknowledged = (head & compact::kOverlaps) != 0 ? in.varint() : number - 1;
  last.token = compact::after_step(last.token, in.varint());

  wire::Nib out{room};
  out.varint(compact::kWriteTag);
  out.varint(last.client);
  out.varint(number);
  out.varint(acknowledged);
  out.varint(renews ? compact::kRenewTag : compact::kReleaseTag);
  out.varint(last.token);
  out.fixed(in.fixed());
  if (renews) out.varint(0);
  return {room, out.next};
}

}  // namespace

BatchEncoding encoding_of(ByteView batch) {
  const bool is_compact = batch.starts_with(compact::kMark) || is_in_doubt(batch);
  return is_compact ? BatchEncoding::kCompact : BatchEncoding::kPlain;
}

bool is_in_doubt(ByteView batch) { return batch.starts_with(compact::kMarkInDoubt); }

BatchHeader header_of(ByteView batch) {
  if (encoding_of(batch) == BatchEncoding::kCompact) batch.remove_prefix(compact::kMark.size());
  wire::Cursor in(batch);
  BatchHeader header;
  wire::get(in, header);
  return header;
}

// Flattened, since copying a request that was just stored field by field stalls the processor.
[[gnu::flatten]] void ParsedBatch::parse(ByteView batch) {
  requests_.clear();
  date_.reset();
  is_whole_ =
      encoding_of(batch) == BatchEncoding::kCompact ? parse_compact(batch) : parse_plain(batch);
  if (!is_whole_) requests_.clear();
}

bool ParsedBatch::parse_plain(ByteView batch) {
  wire::Cursor in(batch);
  wire::get(in, header_);
  while (in.ok() && in.rest().size() > kMaxBatchDate) wire::get(in, requests_.emplace_back());
  if (in.ok() && !in.rest().empty()) wire::get(in, date_.emplace());
  plain_bytes_ = batch.size();
  return in.ok() && in.rest().empty();
}

bool ParsedBatch::parse_compact(ByteView batch) {
  wire::Cursor in(batch.substr(compact::kMark.size()));
  wire::get(in, header_);
  wire::get(in, date_.emplace());
  if (date_ == WallTime{}) date_.reset();
  std::size_t plain_bytes = batch.size() - in.rest().size();
  if (!in.rest().empty()) bodies_.resize((compact::kMaxRequests + 1) * kLongestShortBody);

  char* room = bodies_.data();
  compact::Last last;
  std::array<std::uint8_t, compact::kMaxRequests> latest_of{};  // Each caller's latest request.
  std::size_t callers = 0;
  while (!in.rest().empty()) {
    const auto head = static_cast<std::uint8_t>(in.take(1).front());
    const std::size_t known = head & compact::kCallerBits;
    const std::size_t place = requests_.size();
    if (known > callers || place == compact::kMaxRequests) return false;
    Request& request = requests_.emplace_back();
    if (known == 0) {
      wire::get(in, request.caller.connection);
      last.credential = compact::after_step(last.credential, in.varint());
      request.caller.credential = {last.credential};
      wire::get(in, request.call);
    } else {
      const Request& before = requests_[latest_of[known - 1]];
      request.caller = before.caller;
      request.call =
          compact::turned_back(compact::after_step(compact::turned(before.call), in.varint()));
    }
    latest_of[known == 0 ? callers++ : known - 1] = static_cast<std::uint8_t>(place);
    if ((head & ~compact::kCallerBits) == compact::kWhole) {
      wire::get(in, request.body);
    } else {
      request.body = expand_body(in, head, last, room);
      room += request.body.size();
    }
    plain_bytes += kUsualFraming + request.body.size();
  }
  plain_bytes_ = plain_bytes;
  return in.ok();
}

}  // namespace tidelock::nopaxos
