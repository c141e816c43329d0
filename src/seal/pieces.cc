#include "seal/pieces.h"

#include <functional>
#include <utility>

#include "base/check.h"

namespace tidelock::seal {

Datagrams seal_to_fit(ByteView plain, std::size_t room, Takes takes, Cut cut, Bytes& out,
                      absl::FunctionRef<void(Piece, ByteView)> seal) {
  std::size_t begin = out.size();
  if (plain.size() <= room || takes == Takes::kWhole) {
    seal(Piece::kWhole, plain);
    return {ByteView(out).substr(begin)};
  }
  check_le(plain.size(), 2 * room, "a message fits two datagrams");
  const std::size_t first = cut == Cut::kEvenly ? (plain.size() + 1) / 2 : room;
  absl::InlinedVector<std::size_t, 3> ends;
  const auto add = [&](Piece piece, ByteView bytes) {
    seal(piece, bytes);
    ends.push_back(out.size());
  };
  add(Piece::kFirst, plain.substr(0, first));
  add(Piece::kSecond, plain.substr(first));
  if (takes == Takes::kUnknown) add(Piece::kWhole, plain);

  Datagrams datagrams;
  for (const std::size_t end : ends) {
    datagrams.push_back(ByteView(out).substr(begin, end - begin));
    begin = end;
  }
  return datagrams;
}

bool Joiner::join(ByteView first, Piece piece, Bytes& plain) {
  places_.resize(count_);
  Place& place = places_[std::hash<ByteView>()(first) % count_];
  if (place.first != first || place.piece == piece) {
    place = {Bytes(first), piece, plain};
    return false;
  }
  plain.insert(piece == Piece::kFirst ? plain.size() : 0, std::exchange(place, {}).plain);
  return true;
}

}  // namespace tidelock::seal
