#include "nopaxos/packed_outputs.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "wire/nib.h"

namespace tidelock::nopaxos {

[[gnu::flatten]] void PackedOutputs::add(const Output& output) {
  constexpr std::size_t kMaxPart = 1320;
  constexpr std::size_t kMaxFraming = 40;
  check(output.body.size() <= kMaxOutputBody, "an output fits a datagram");
  const std::size_t needed = size_ + kMaxFraming + output.body.size();
  if (needed > bytes_.size()) bytes_.resize(std::max(needed, 2 * bytes_.size()));
  const std::size_t before =
      std::exchange(size_, wire::put_in_place(&bytes_[size_], output) - bytes_.data());
  if (size_ - (cuts_.empty() ? 0 : cuts_.back()) > kMaxPart) cuts_.push_back(before);
}

}  // namespace tidelock::nopaxos
