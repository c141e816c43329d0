#include "leases/streams/streams.h"

#include <algorithm>

namespace tidelock::leases {
namespace {

constexpr std::size_t kPieceFraming = 20;  // Its lengths, its revision, and a record's length.
constexpr std::size_t kLargestRecord = kMaxName + kMaxValue + kMaxActor + kMaxReason + 38;
static_assert(kPieceFraming + 2 * kMaxName + kLargestRecord <= nopaxos::kPieceSize);
static_assert(2 * (kMaxPosition - kMaxName) <= kMaxReason,
              "a record with a token's position has no reason");
static_assert(1 + kPieceFraming + kMaxPosition + kLargestRecord <= nopaxos::kMaxOutputBody);

struct PieceView {  // Encodes as a Piece does.
  ByteView after;
  ByteView through;
  Revision newest;
  bool more = false;
  ByteView records;
};

void append_big_endian(Bytes& out, std::uint64_t number) {
  const std::uint64_t swapped = __builtin_bswap64(number);
  out.append(reinterpret_cast<const char*>(&swapped), sizeof swapped);
}

template <class T>
std::optional<T> decode_start(ByteView bytes) {
  wire::Cursor in(bytes);
  std::optional<T> value(std::in_place);
  wire::get(in, *value);
  if (!in.ok()) value.reset();
  return value;
}

Change::Kind kind_in(ByteView change) {
  wire::Cursor in(change);
  in.varint();  // Its revision.
  return static_cast<Change::Kind>(in.varint());
}

}  // namespace

std::optional<ChangeRecord> decode_change(ByteView record) {
  wire::Cursor in(record);
  ChangeRecord decoded;
  wire::get(in, decoded.change);
  if (!in.rest().empty()) {
    wire::get(in, decoded.limit);
    wire::get(in, decoded.who);
  }
  return in.ok() ? std::optional(decoded) : std::nullopt;
}

std::optional<Circumstances> circumstances_in(ByteView change) {
  const Change::Kind kind = kind_in(change);
  if (kind != Change::Kind::kExpired && kind != Change::Kind::kRevoked) return std::nullopt;
  const std::optional explained = decode_start<ExplainedChange>(change);
  return explained ? std::optional(explained->circumstances) : std::nullopt;
}

bool is_revoked_end(ByteView change) {
  const Change::Kind kind = kind_in(change);
  if (kind != Change::Kind::kExpired && kind != Change::Kind::kReleased) return false;
  const std::optional end = decode_start<RevokedEnd>(change);
  return end && end->revoked;
}

std::optional<HolderRecord> decode_holder(ByteView record) {
  return decode_start<HolderRecord>(record);
}

std::optional<Piece> decode_piece(ByteView padded) { return decode_start<Piece>(padded); }

Bytes position_of(Revision revision) {
  Bytes position;
  append_big_endian(position, revision.value);
  return position;
}

Revision revision_at(ByteView position) {
  return {__builtin_bswap64(wire::Cursor(position).fixed())};
}

void set_holders_position(Bytes& position, ByteView name, Token token) {
  position.assign(name).push_back('\0');
  append_big_endian(position, token.value);
}

PieceWriter::PieceWriter(const Shape& shape, ByteView after, Revision newest,
                         std::vector<Bytes>& out)
    : shape_(shape), newest_(newest), out_(out), after_(after), last_(after) {
  out_.clear();
  records_.reserve(shape_.size);
}

bool PieceWriter::fits(std::size_t bytes) const {
  return shape_.head.size() + kPieceFraming + after_.size() + records_.size() + bytes <=
         shape_.size;
}

bool PieceWriter::add(ByteView position, ByteView record) {
  if (!records_.empty() && !fits(position.size() + record.size())) {
    if (out_.size() + 1 >= shape_.pieces) return false;
    close(last_, true);
    out_.back().resize(std::max(out_.back().size(), shape_.size));
    after_ = last_;
    records_.clear();
  }
  std::array<char, 10> length;
  records_.append(length.data(), wire::write_varint(length.data(), record.size())).append(record);
  last_ = position;
  return true;
}

void PieceWriter::finish(ByteView through, bool more) {
  fits(through.size()) ? close(through, more) : stop();
}

void PieceWriter::close(ByteView through, bool more) {
  Bytes& piece = out_.emplace_back();
  piece.reserve(shape_.size + sizeof(nopaxos::Slot));  // The follower adds that.
  piece = shape_.head;
  wire::put(piece, PieceView{after_, through, newest_, more, records_});
}

}  // namespace tidelock::leases
