#include "nopaxos/packed_outputs.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "wire/nib.h"

namespace tidelock::nopaxos {

[[gnu::flatten]] void PackedOutputs::add(const Output& output) {
  check(output.body.size() <= kMaxOutputBody, "an output fits a datagram");
  const std::size_t needed = size_ + kMaxOutputFraming + output.body.size();
  if (needed > bytes_.size()) bytes_.resize(std::max(needed, 2 * bytes_.size()));
  wire::Nib out{&bytes_[size_]};
  const std::size_t place = batch_ ? place_of(output) : 0;
  if (batch_) out.varint(place);
  place == 0 ? wire::put(out, output) : wire::put(out, output.body);
  const std::size_t before = std::exchange(size_, out.next - bytes_.data());
  const std::size_t begin = cuts_.empty() ? 0 : cuts_.back();
  if (before > begin && size_ - begin > (batch_ ? kMaxPlacedPart : kFullBatch)) {
    cuts_.push_back(before);
  }
}

// Answers come in the order of their requests. Any that does not is named in full.
std::size_t PackedOutputs::place_of(const Output& output) {
  if (output.call == CallId{}) return 0;
  for (std::size_t index = answered_; index < requests_.size(); ++index) {
    const Request& request = requests_[index];
    if (request.call == output.call && request.caller.connection == output.connection) {
      return answered_ = index + 1;
    }
  }
  return 0;
}

}  // namespace tidelock::nopaxos
