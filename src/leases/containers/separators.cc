#include "leases/containers/separators.h"

#include <algorithm>
#include <bit>
#include <span>

#include "base/prefetch.h"

namespace tidelock::leases {

std::size_t common_prefix(ByteView one, ByteView other) {
  const std::size_t most = std::min(one.size(), other.size());
  for (std::size_t at = 0; at < most; at += 8) {
    const std::uint64_t differences = first_word(one.substr(at)) ^ first_word(other.substr(at));
    if (differences != 0) return std::min(most, at + std::countr_zero(differences) / 8U);
  }
  return most;
}

[[gnu::flatten]] std::size_t Separators::range_of(ByteView text) const {
  if (heads_.empty()) return 0;
  const ByteView prefix = prefix_;
  if (common_prefix(text, prefix) < prefix.size()) return text < prefix ? 0 : heads_.size();
  const Head head = head_of(text.substr(prefix.size()));
  std::size_t at = 0;
  for (std::size_t left = heads_.size(); left > 1; left -= left / 2) {
    at += left / 2 & -static_cast<std::size_t>(heads_[at + left / 2 - 1] < head);  // No branch.
  }
  at += static_cast<std::size_t>(heads_[at] < head);
  if (at == heads_.size() || heads_[at] != head) return at;
  const auto rest = std::span(texts_).subspan(at);
  return at + (std::ranges::upper_bound(rest, text, {}, &Text::view) - rest.begin());
}

void Separators::prefetch() const {
  for (std::size_t at = 0; at < heads_.size(); at += kCacheLine / sizeof(Head)) {
    prefetch_line(&heads_[at]);
  }
}

void Separators::insert(std::size_t at, ByteView text) {
  const auto offset = static_cast<std::ptrdiff_t>(at);
  heads_.insert(heads_.begin() + offset,
                head_of(text.substr(std::min(text.size(), prefix_.size()))));
  texts_.insert(texts_.begin() + offset, Text(text));
  follow_prefix();
}

void Separators::erase(std::size_t at) {
  heads_.erase(heads_.begin() + static_cast<std::ptrdiff_t>(at));
  texts_.erase(texts_.begin() + static_cast<std::ptrdiff_t>(at));
  if (!texts_.empty()) follow_prefix();
}

void Separators::follow_prefix() {
  const ByteView first = texts_.front();
  const ByteView prefix = first.substr(0, common_prefix(first, texts_.back()));
  if (prefix == prefix_.view()) return;
  prefix_.assign(prefix);
  for (std::size_t at = 0; at < texts_.size(); ++at) {
    heads_[at] = head_of(texts_[at].view().substr(prefix.size()));
  }
}

}  // namespace tidelock::leases
